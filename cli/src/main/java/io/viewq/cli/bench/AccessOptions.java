package io.viewq.cli.bench;

import java.util.Optional;
import picocli.CommandLine.Option;

/** The options that choose the interface and its connections. */
final class AccessOptions {
  private static final int MAX_DEFAULT_HTTP_CONNECTIONS = 4_096;
  private static final int CORES_PER_THREAD = 4;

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

  Access access(int devices) {
    if (connectionPerDevice && connections.isPresent()) {
      throw new IllegalArgumentException("give --connections or --connection-per-device, not both");
    }
    int shared = connections.orElse(http ? MAX_DEFAULT_HTTP_CONNECTIONS : threads);
    return new Access(http, connectionPerDevice ? devices : Math.min(shared, devices), threads);
  }
}
