package io.viewq.lab.link;

import com.sun.management.UnixOperatingSystemMXBean;
import io.viewq.admin.connect.Credentials;
import io.viewq.cluster.config.Address;
import java.lang.management.ManagementFactory;
import java.util.List;

/**
 * How a fleet reaches its cluster.
 *
 * @param connections HTTP connections, or Java clients, over which the devices are dealt
 */
public record Access(boolean http, int connections, int threads) {
  // A node keeps an eighth of its files from clients; this leaves some seats for tools besides.
  private static final double SHARE_FOR_SOCKETS = 0.85;

  public Access {
    if (connections < 1 || threads < 1) {
      throw new IllegalArgumentException("there must be at least one connection and one thread");
    }
  }

  /** Returns how many sockets a driver or a node on this machine can spare for devices. */
  public static long socketsPerProcess() {
    var system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    return (long) ((double) system.getMaxFileDescriptorCount() * SHARE_FOR_SOCKETS);
  }

  public Connector connect(List<Address> nodes, Credentials credentials, int devices) {
    return http
        ? new HttpConnector(nodes, credentials, connections, threads)
        : new NativeConnector(nodes, credentials, devices, connections, threads);
  }
}
