package io.viewq.admin.local;

import io.viewq.admin.ClusterException;
import io.viewq.cluster.config.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Chooses the addresses of local nodes. */
public final class Ports {
  private static final int SPACING = 10;
  // Below the usual ephemeral ranges, or an outgoing connection could take a stopped node's port.
  private static final int LOWEST = 5_000;
  private static final int HIGHEST = 16_000;
  private static final int TRIES = 50;

  private Ports() {}

  static List<Address> from(int first, int nodes) {
    return IntStream.range(0, nodes)
        .mapToObj(node -> new Address("127.0.0.1", first + node * SPACING))
        .toList();
  }

  /** Returns addresses on 127.0.0.1 whose ports are free now. */
  public static List<Address> free(int nodes) throws IOException {
    for (int i = 0; i < TRIES; i++) {
      int first = ThreadLocalRandom.current().nextInt(LOWEST, HIGHEST - nodes * SPACING);
      List<Address> ports = from(first, nodes);
      if (ports.stream().allMatch(Ports::isFree)) {
        return ports;
      }
    }
    throw new ClusterException("found no free ports between " + LOWEST + " and " + HIGHEST);
  }

  /** Whether a node could listen on all its ports. */
  static boolean isFree(Address node) {
    for (int port = node.port(); port <= node.peerPort(); port++) {
      try {
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      } catch (IOException _) {
        return false;
      }
    }
    return true;
  }
}
