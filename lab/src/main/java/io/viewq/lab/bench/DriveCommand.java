package io.viewq.lab.bench;

import io.viewq.admin.ExitCode;
import io.viewq.cli.Heap;
import io.viewq.lab.driver.Driver;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** {@code viewq drive}, which only a scenario starts. */
@Command(name = "drive", hidden = true, description = "Runs a share of a scenario's fleet.")
public final class DriveCommand implements Callable<Integer> {
  // Several drivers share a machine, and each page that one touches costs time.
  private static final double HEAP_SHARE = 1 / 3.0;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Heap.aimFor(HEAP_SHARE);
    loseAConnection();
    // Unlike System.out, this reports that the parent has gone.
    Driver.run(System.in, new FileOutputStream(FileDescriptor.out));
    return ExitCode.OK.number();
  }

  /**
   * A process's first broken connection discards the compiled code that reads sockets. Here
   * thousands of devices share that code, and the delay would count against a killed node.
   */
  private static void loseAConnection() throws IOException {
    try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        SocketChannel device = SocketChannel.open(port.getLocalSocketAddress())) {
      try (Socket node = port.accept()) {
        node.setSoLinger(true, 0);
      }
      device.read(ByteBuffer.allocate(1));
    } catch (SocketException _) {
      // This is the reset.
    }
  }
}
