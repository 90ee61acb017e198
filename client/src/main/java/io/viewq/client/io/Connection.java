package io.viewq.client.io;

import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/** One TCP connection that carries frames. It takes them from the start, and never blocks. */
public final class Connection {
  /** Hears from the connection on its loop, never from within {@link #send} or {@link #close}. */
  public interface Listener {
    /** The other end sent bytes, or made room for more. */
    void onSignOfLife();

    /** The bytes are valid only during the call. An exception closes the connection. */
    void onFrame(byte[] bytes, int offset, int length) throws IOException;

    void onLost(String cause);
  }

  private final EventLoop loop;
  private final Listener listener;
  private final FrameReader reader = new FrameReader();
  private final FrameWriter writer = new FrameWriter();
  private @Nullable SocketChannel channel;
  // Set once connected.
  private @Nullable SelectionKey key;
  private boolean flushDue = true;
  private boolean closed;

  private Connection(EventLoop loop, Listener listener) {
    this.loop = loop;
    this.listener = listener;
  }

  public static Connection open(EventLoop loop, String host, int port, Listener listener) {
    Connection connection = new Connection(loop, listener);
    Resolver.resolve(host, port, address -> loop.execute(() -> connection.connect(address)));
    return connection;
  }

  /** Queues a message for the end of the loop's turn. Callers bound the {@link #backlog}. */
  public void send(MessageLite message) {
    writer.add(message);
    if (!flushDue) {
      flushDue = true;
      loop.flushAtEndOfTurn(this);
    }
  }

  /** Returns the number of messages that the socket has not taken yet. */
  public int backlog() {
    return writer.backlog();
  }

  public void close() {
    closed = true;
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      // The socket is released all the same, and nothing that was sent counts until it is answered.
    }
  }

  private void connect(InetSocketAddress address) {
    if (closed) {
      return;
    }
    try {
      if (address.isUnresolved()) {
        throw new IOException("unknown host");
      }
      SocketChannel opened = SocketChannel.open();
      channel = opened;
      opened.configureBlocking(false);
      opened.setOption(StandardSocketOptions.TCP_NODELAY, true);
      SelectionKey registered = opened.register(loop.selector, SelectionKey.OP_CONNECT, this);
      if (opened.connect(address)) {
        onConnected(registered);
      }
    } catch (IOException e) {
      fail(e);
    }
  }

  void onReady(SelectionKey ready) {
    SocketChannel socket = (SocketChannel) ready.channel();
    int readiness = ready.readyOps();
    try {
      if ((readiness & SelectionKey.OP_CONNECT) != 0 && socket.finishConnect()) {
        onConnected(ready);
      }
      if ((readiness & SelectionKey.OP_WRITE) != 0) {
        listener.onSignOfLife();
        loop.flushAtEndOfTurn(this);
      }
      if ((readiness & SelectionKey.OP_READ) != 0) {
        read(socket);
      }
    } catch (IOException e) {
      fail(e);
    }
  }

  void flush() {
    if (closed || key == null) {
      return;
    }
    try {
      // While the socket is full, it is the selector that asks for the next flush.
      flushDue = !writer.writeTo((SocketChannel) key.channel(), loop.scratch);
      key.interestOps(SelectionKey.OP_READ | (flushDue ? SelectionKey.OP_WRITE : 0));
    } catch (IOException e) {
      fail(e);
    }
  }

  private void onConnected(SelectionKey connected) {
    key = connected;
    loop.flushAtEndOfTurn(this);
  }

  private void read(SocketChannel socket) throws IOException {
    int count = socket.read(ByteBuffer.wrap(loop.scratch));
    if (count < 0) {
      throw new IOException("closed by the other end");
    }
    if (count > 0) {
      listener.onSignOfLife();
      reader.accept(loop.scratch, count, listener);
    }
  }

  private void fail(IOException e) {
    if (!closed) {
      close();
      listener.onLost(e.getMessage() == null ? e.toString() : e.getMessage());
    }
  }
}
