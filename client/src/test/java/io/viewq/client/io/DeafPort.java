package io.viewq.client.io;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;

/** Drops callers like a machine that is off: the kernel does so once a backlog is full. */
public final class DeafPort implements AutoCloseable {
  private final ServerSocket full;
  private final List<Socket> callers = new ArrayList<>();

  public DeafPort(InetAddress address, int port) throws IOException {
    full = new ServerSocket(port, 1, address);
    try {
      while (true) {
        callers.add(new Socket());
        callers.getLast().connect(full.getLocalSocketAddress(), 100);
      }
    } catch (SocketTimeoutException _) {
      // That was the first to be ignored.
    }
  }

  public int port() {
    return full.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    full.close();
    for (Socket caller : callers) {
      caller.close();
    }
  }
}
