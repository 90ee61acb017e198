package io.viewq.client;

import io.viewq.protocol.Framing;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Speaks the native protocol's framing on loopback, and leaves all answers to a script. */
final class FakeNode {
  /** A request as it arrived, and the way to answer it. */
  record Received(FakeNode node, Socket socket, Request request) {
    Write write() {
      return request.getWrite();
    }

    void answer(Reply.Builder reply) {
      send(socket, frameOf(reply));
    }

    /** Answers as over a slow link, and holds up whatever else the connection would carry. */
    void trickle(Reply.Builder reply, int pieces, Duration pause) throws InterruptedException {
      byte[] frame = frameOf(reply);
      int step = Math.ceilDiv(frame.length, pieces);
      synchronized (socket) {
        for (int at = 0; at < frame.length; at += step) {
          send(socket, Arrays.copyOfRange(frame, at, Math.min(frame.length, at + step)));
          Thread.sleep(pause);
        }
      }
    }

    private byte[] frameOf(Reply.Builder reply) {
      byte[] body = reply.setId(request.getId()).build().toByteArray();
      return ByteBuffer.allocate(4 + body.length).putInt(body.length).put(body).array();
    }

    void refuse(ErrorCode code) {
      answer(Replies.failure(code, code.name()).toBuilder());
    }

    /** Like a real node, it takes no connections from then on. */
    void askToMove() {
      close(node.listener);
      sendUnasked(Reply.newBuilder().setLeaving(true));
    }

    void sendUnasked(Reply.Builder notice) {
      new Received(node, socket, Request.getDefaultInstance()).answer(notice);
    }

    void hangUp() {
      close(socket);
    }
  }

  final int number;
  volatile boolean silent;
  // How many more connections it turns away for their token.
  final AtomicInteger refusals = new AtomicInteger();
  // How many more pings it answers. Those that it ignores are counted off too.
  final AtomicInteger pongsLeft = new AtomicInteger(Integer.MAX_VALUE);
  volatile int preamble = Framing.PREAMBLE;
  // If not, its new connections take requests, but never look established to a client.
  volatile boolean greets = true;
  private volatile boolean isKilled;
  private final ServerSocket listener;
  private final Consumer<Received> script;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final Set<Socket> forgotten = ConcurrentHashMap.newKeySet();

  FakeNode(int number, Consumer<Received> script) {
    this(number, 0, script);
  }

  FakeNode(int number, int nativePort, Consumer<Received> script) {
    this.number = number;
    this.script = script;
    try {
      listener = new ServerSocket(nativePort, 1_000, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Thread.startVirtualThread(this::accept);
  }

  int httpPort() {
    return listener.getLocalPort() - Framing.PORT_OFFSET;
  }

  String address() {
    return "127.0.0.1:" + httpPort();
  }

  int connections() {
    return sockets.size();
  }

  /** Ignores the present connections from now on, as if their client had a new address. */
  void forgetConnections() {
    forgotten.addAll(sockets);
  }

  void kill() {
    isKilled = true;
    close(listener);
    hangUpAll();
  }

  void hangUpAll() {
    sockets.forEach(FakeNode::close);
  }

  private void accept() {
    try {
      while (true) {
        Socket socket = listener.accept();
        sockets.add(socket);
        Thread.startVirtualThread(() -> serve(socket));
      }
    } catch (IOException killed) {
      // That is how a node ends.
    }
  }

  private void serve(Socket socket) {
    try (socket;
        var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()))) {
      socket.setTcpNoDelay(true);
      if (greets) {
        send(socket, ByteBuffer.allocate(4).putInt(preamble).array());
      }
      boolean greeted = in.readInt() == Framing.PREAMBLE;
      while (greeted && !isKilled) {
        Request request = Request.parseFrom(in.readNBytes(in.readInt()));
        if (!forgotten.contains(socket)) {
          script.accept(new Received(this, socket, request));
        }
      }
    } catch (IOException closed) {
      // That is how a connection ends.
    } finally {
      sockets.remove(socket);
    }
  }

  private static void send(Socket socket, byte[] bytes) {
    try {
      synchronized (socket) {
        socket.getOutputStream().write(bytes);
      }
    } catch (IOException e) {
      close(socket);
    }
  }

  private static void close(Closeable socket) {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
