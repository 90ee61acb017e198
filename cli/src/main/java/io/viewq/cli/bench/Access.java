package io.viewq.cli.bench;

import com.sun.management.UnixOperatingSystemMXBean;
import io.viewq.fleet.link.Connector;
import io.viewq.fleet.link.Credentials;
import io.viewq.fleet.link.HttpConnector;
import io.viewq.fleet.link.NativeConnector;
import io.viewq.server.config.Address;
import java.lang.management.ManagementFactory;
import java.util.List;

/**
 * How the fleet reaches the cluster.
 *
 * @param connections HTTP connections, or Java clients, over which the devices are dealt
 */
record Access(boolean http, int connections, int threads) {
  private static final int SPARE_FILES = 500;
  // One to the zone's sequencer, and a standby.
  private static final int SOCKETS_PER_CLIENT = 2;

  Access {
    if (connections < 1 || threads < 1) {
      throw new IllegalArgumentException("--connections and --threads must be at least 1");
    }
    long sockets = (long) connections * (http ? 1 : SOCKETS_PER_CLIENT);
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        && sockets + SPARE_FILES > system.getMaxFileDescriptorCount()) {
      throw new IllegalArgumentException(
          ("that takes %d sockets, but a process may open only %d files. Raise 'ulimit -Hn', or"
                  + " split the fleet over several benches on one cluster")
              .formatted(sockets, system.getMaxFileDescriptorCount()));
    }
  }

  Connector connect(List<Address> nodes, Credentials credentials, int devices) {
    return http
        ? new HttpConnector(nodes, credentials, connections, threads)
        : new NativeConnector(nodes, credentials, devices, connections, threads);
  }
}
