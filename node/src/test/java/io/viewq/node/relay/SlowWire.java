package io.viewq.node.relay;

import io.viewq.cluster.config.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Carries connections to a node's peer port, steadily and slowly in both directions. */
final class SlowWire implements AutoCloseable {
  static final int BYTES_PER_SECOND = 200_000;

  private static final int STEP_MILLIS = 10;

  private final ServerSocket entrance;

  SlowWire(Address from, Address to) throws IOException {
    entrance = new ServerSocket(from.peerPort(), 0, InetAddress.ofLiteral(from.host()));
    Thread.ofPlatform().daemon().start(() -> accept(to));
  }

  private void accept(Address to) {
    try {
      while (true) {
        Socket near = entrance.accept();
        Socket far = new Socket(InetAddress.ofLiteral(to.host()), to.peerPort());
        Thread.ofPlatform().daemon().start(() -> carry(near, far));
        Thread.ofPlatform().daemon().start(() -> carry(far, near));
      }
    } catch (IOException _) {
      // It has been closed.
    }
  }

  private static void carry(Socket from, Socket to) {
    byte[] step = new byte[BYTES_PER_SECOND * STEP_MILLIS / 1_000];
    try (from;
        to) {
      for (int bytes; (bytes = from.getInputStream().read(step)) > 0; ) {
        to.getOutputStream().write(step, 0, bytes);
        Thread.sleep(STEP_MILLIS);
      }
    } catch (IOException | InterruptedException _) {
      // Both ends are closed, as a link's would be.
    }
  }

  @Override
  public void close() throws IOException {
    entrance.close();
  }
}
