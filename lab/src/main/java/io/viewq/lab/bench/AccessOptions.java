package io.viewq.lab.bench;

import io.viewq.lab.link.Access;
import io.viewq.lab.load.Workload;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options that choose the interface and its connections. */
final class AccessOptions {
  private static final int MAX_DEFAULT_HTTP_CONNECTIONS = 4_096;
  private static final int CORES_PER_THREAD = 4;
  // One to the zone's sequencer, and a standby.
  private static final int SOCKETS_PER_CLIENT = 2;

  @Option(names = "--http", description = "Use HTTP, not the Java client.")
  private boolean http;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description =
          "Java clients, or HTTP connections, that the devices share. Default: a client for each"
              + " thread, or a connection for each device up to "
              + MAX_DEFAULT_HTTP_CONNECTIONS
              + ".")
  private Optional<Integer> connections = Optional.empty();

  @Option(
      names = "--connection-per-device",
      description = "Give each device its own Java client or HTTP connection.")
  private boolean connectionPerDevice;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "The driver's I/O threads (default: one for every four cores).")
  private int threads = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_THREAD);

  /** Returns the access for a fleet that runs in this process. */
  Access access(int devices) {
    Access access = access(devices, http ? MAX_DEFAULT_HTTP_CONNECTIONS : threads);
    long sockets = (long) access.connections() * (http ? 1 : SOCKETS_PER_CLIENT);
    if (sockets > Access.socketsPerProcess()) {
      throw new IllegalArgumentException(
          ("that takes %d sockets, but this process may open only %d. Raise 'ulimit -Hn', or use"
                  + " --scenario, which spreads a fleet over several processes")
              .formatted(sockets, Access.socketsPerProcess()));
    }
    return access;
  }

  /**
   * Gives each device its own connection. But a failover can take every Java client to one node, so
   * on this machine there are no more clients than a process can hold sockets.
   */
  Access spreadAccess(Workload workload, boolean nodesAreLocal) {
    int devices = workload.devices();
    boolean limited = nodesAreLocal && !http;
    Access access =
        access(devices, limited ? Math.clamp(Access.socketsPerProcess(), 1, devices) : devices);
    if (http && access.connections() < devices && workload.profile().isWarehouse()) {
      throw new IllegalArgumentException(
          "a long poll takes up its HTTP connection, so the warehouse's devices cannot share them");
    }
    return access;
  }

  private Access access(int devices, int byDefault) {
    if (connectionPerDevice && connections.isPresent()) {
      throw new IllegalArgumentException("give --connections or --connection-per-device, not both");
    }
    int shared = connections.orElse(byDefault);
    return new Access(http, connectionPerDevice ? devices : Math.min(shared, devices), threads);
  }
}
