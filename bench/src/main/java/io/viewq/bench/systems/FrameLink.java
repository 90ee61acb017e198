package io.viewq.bench.systems;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Frames between {@link JGroupsServer} and a client. Those that are queued share a write. */
final class FrameLink implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;

  interface Handler {
    void accept(byte[] frame) throws Exception;
  }

  private final Socket socket;
  // Bounded by the sessions, each of which has one request in flight.
  private final BlockingQueue<byte[]> outgoing = new LinkedBlockingQueue<>();
  private final Thread writer;

  FrameLink(Socket socket, Handler handler) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    writer = Thread.ofPlatform().daemon().start(this::write);
    Thread.ofPlatform().daemon().start(() -> read(handler));
  }

  void send(byte[] frame) {
    outgoing.add(frame);
  }

  @Override
  public void close() throws IOException {
    writer.interrupt();
    socket.close();
  }

  private void read(Handler handler) {
    try (var in =
        new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES))) {
      while (true) {
        byte[] frame = new byte[in.readUnsignedShort()];
        in.readFully(frame);
        handler.accept(frame);
      }
    } catch (Exception _) {
      // The link has ended, and its requests will time out.
    }
  }

  private void write() {
    try (var out =
        new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES))) {
      while (true) {
        for (byte[] frame = outgoing.take(); frame != null; frame = outgoing.poll()) {
          out.writeShort(frame.length);
          out.write(frame);
        }
        out.flush();
      }
    } catch (IOException | InterruptedException _) {
      // Likewise.
    }
  }
}
