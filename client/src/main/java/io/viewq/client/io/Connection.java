package io.viewq.client.io;

import io.viewq.client.io.Handshakes.Step;
import io.viewq.protocol.AddressBook;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection that carries frames, with or without TLS. It takes them from the start, and
 * never blocks. Whatever goes wrong in it, checked or not, ends it and spares the rest of its loop.
 */
public final class Connection {
  /** Hears from the connection on its loop, never from within {@link #send} or {@link #close}. */
  public interface Listener {
    /** The other end's machine has taken the connection. */
    default void onConnected() {}

    /** The other end sent bytes, or made room for more. */
    void onSignOfLife();

    /** The socket was full, and takes bytes again. */
    default void onRoom() {}

    /** More has arrived of a frame of that size, but not its end. */
    default void onPartOfFrame(int frameBytes) {}

    /** The bytes are valid only during the call. An exception closes the connection. */
    void onFrame(byte[] bytes, int offset, int length) throws IOException;

    void onLost(String cause);

    /** Comes in place of {@link #onLost} if the two ends do not accept each other's TLS. */
    void onTlsRefused(String cause);
  }

  /** A host's other addresses get a turn after this long. It doubles at each, for slow networks. */
  private static final long FIRST_PATIENCE_MILLIS = 500;

  /** Each lives until so many more have been sent, which covers a round trip of 300 ms. */
  private static final int MAX_PROBES = 2;

  private final EventLoop loop;
  private final Destination destination;
  private final @Nullable SSLContext trust;
  private final Listener listener;
  private final FrameReader reader = new FrameReader();
  private final FrameWriter writer = new FrameWriter();
  private @Nullable SocketChannel channel;
  // Younger sockets that race the channel to connect.
  private final List<SocketChannel> probes = new ArrayList<>(0);
  // Set once connected, and the keys of the handshake are made.
  private @Nullable TlsChannel tls;
  private long patienceMillis = FIRST_PATIENCE_MILLIS;
  // Set once connected.
  private @Nullable SelectionKey key;
  // Set while the handshake waits for its turn in this process.
  private @Nullable Runnable beginning;
  private final AtomicBoolean mayBegin = new AtomicBoolean(true);
  private long heldUpUntil;
  private boolean isRefused;
  private boolean awaited;
  private boolean flushDue = true;
  private boolean closed;
  private long sent;
  private long firstRefused = Long.MAX_VALUE;

  private Connection(
      EventLoop loop, Destination destination, @Nullable SSLContext trust, Listener listener) {
    this.destination = destination;
    this.trust = trust;
    this.loop = loop;
    this.listener = listener;
  }

  /** Begins to connect, in plain text if there is no {@code trust}. */
  public static Connection open(
      EventLoop loop, String host, int port, @Nullable SSLContext trust, Listener listener) {
    return open(loop, new Destination(loop, AddressBook.SHARED, host, port), trust, listener);
  }

  static Connection open(
      EventLoop loop, Destination destination, @Nullable SSLContext trust, Listener listener) {
    Connection connection = new Connection(loop, destination, trust, listener);
    destination.find(connection::connect);
    return connection;
  }

  /** Says that somebody waits for this connection, so its handshake goes ahead of spare ones. */
  public void hurry() {
    if (!awaited && beginning != null) {
      Handshakes.SHARED.execute(Step.BEGIN_AWAITED, beginning);
    }
    awaited = true;
  }

  /** Whether the handshake still waits for its turn in this process. */
  public boolean isInLine() {
    return beginning != null;
  }

  /** Whether the other end's machine has taken the connection. */
  public boolean isConnected() {
    return key != null;
  }

  /** Whether that machine has said that nothing listens on the port. */
  public boolean isRefused() {
    return key == null && isRefused;
  }

  /** Whether nothing has come from that machine, not even a refusal. */
  public boolean isUnanswered() {
    return key == null && !isRefused;
  }

  /** Tries to connect from one more socket, unless it is connected. The first to succeed stays. */
  public void probe() {
    InetAddress address = destination.address();
    if (closed || key != null || address == null) {
      return;
    }
    if (probes.size() == MAX_PROBES) {
      closeQuietly(probes.remove(0));
    }
    try {
      SocketChannel probe = SocketChannel.open();
      probes.add(probe);
      dial(probe, new InetSocketAddress(address, destination.port));
    } catch (IOException e) {
      // The network is still gone. It is the first socket's failure that ends the connection.
    }
  }

  /** Returns the address that was tried last, if any was. */
  public @Nullable InetAddress address() {
    return destination.address();
  }

  /** Returns how many addresses the host has. Each may be another node's. */
  public int addressCount() {
    return destination.addressCount();
  }

  /** Has later connections to the host try its other addresses first. */
  public void shunAddress() {
    destination.shun();
  }

  /** Returns the time up to which any delay was this process's or the network's, not the node's. */
  public long heldUpUntil() {
    return isInLine() ? loop.polledAt() : heldUpUntil;
  }

  /** Returns the number of the last message that was sent, counting from 1. */
  public long lastSent() {
    return sent;
  }

  /** Notes that the node has taken neither that message nor any after it. */
  public void markRefusedFrom(long message) {
    firstRefused = Math.min(firstRefused, message);
  }

  /** Whether the node may have taken, or may yet take, that message. */
  public boolean mayDeliver(long message) {
    boolean hasWritten = key != null && (trust == null || (tls != null && tls.isEstablished()));
    return !closed || (hasWritten && message < firstRefused);
  }

  /** Queues a message for the end of the loop's turn. Callers bound the {@link #backlog}. */
  public void send(Frame frame) {
    writer.add(frame);
    sent++;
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
    mayBegin.set(false);
    reader.stop();
    closeSocket();
  }

  /** Closes it, and drops what the kernel has yet to deliver, which could else take minutes. */
  public void reset() {
    try {
      if (channel != null) {
        channel.setOption(StandardSocketOptions.SO_LINGER, 0);
      }
    } catch (IOException e) {
      // It is closed already, and so delivers nothing more.
    }
    close();
  }

  private void closeSocket() {
    if (channel != null) {
      closeQuietly(channel);
    }
    probes.forEach(Connection::closeQuietly);
    probes.clear();
  }

  private static void closeQuietly(SocketChannel socket) {
    try {
      socket.close();
    } catch (IOException e) {
      // The socket is released all the same, and nothing that was sent counts until it is answered.
    }
  }

  private void joinLine(Runnable begin) {
    beginning = begin;
    Handshakes.SHARED.execute(awaited ? Step.BEGIN_AWAITED : Step.BEGIN_SPARE, begin);
  }

  private void leaveLine() {
    beginning = null;
    heldUpUntil = EventLoop.now();
  }

  private void prepareTls(SSLContext context, SocketChannel socket) {
    // One that was hurried is in the line twice.
    if (!mayBegin.getAndSet(false)) {
      return;
    }
    try {
      SSLEngine engine = TlsChannel.newEngine(context, destination.host, destination.port);
      loop.execute(
          () -> {
            leaveLine();
            tls = new TlsChannel(loop, socket, engine, () -> resume(socket));
            loop.flushAtEndOfTurn(this);
          });
    } catch (SSLException | RuntimeException e) {
      loop.execute(() -> fail(new SSLException(e)));
    }
  }

  private void connect() {
    if (closed) {
      return;
    }
    try {
      closeSocket();
      InetSocketAddress address = destination.next();
      SocketChannel opened = SocketChannel.open();
      channel = opened;
      dial(opened, address);
      watch(opened);
    } catch (UnsupportedAddressTypeException e) {
      failOrMoveOn(new IOException("an IPv6 address, and this JVM has only IPv4", e));
    } catch (IOException | RuntimeException e) {
      failOrMoveOn(e);
    }
  }

  private void dial(SocketChannel socket, InetSocketAddress address) throws IOException {
    socket.configureBlocking(false);
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    SelectionKey registered = socket.register(loop.selector, SelectionKey.OP_CONNECT, this);
    if (socket.connect(address)) {
      onConnected(registered);
    }
  }

  /** The address may be one of several, or one that its node has left, and then nothing answers. */
  private void watch(SocketChannel opened) {
    loop.schedule(
        EventLoop.now() + patienceMillis,
        () -> {
          if (isConnecting(opened)) {
            destination.afterLookUp(() -> leaveIfPossible(opened));
            watch(opened);
          }
        });
  }

  private void leaveIfPossible(SocketChannel opened) {
    if (isConnecting(opened) && destination.hasOther()) {
      patienceMillis *= 2;
      connect();
    }
  }

  private boolean isConnecting(SocketChannel socket) {
    return !closed && key == null && socket.equals(channel);
  }

  /** Nothing has been sent before there is a key, so another address can take the same frames. */
  private void failOrMoveOn(Exception e) {
    destination.giveUp();
    isRefused |= e instanceof ConnectException;
    if (key == null && destination.hasOther()) {
      connect();
    } else {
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
        listener.onRoom();
        loop.flushAtEndOfTurn(this);
      }
      if ((readiness & SelectionKey.OP_READ) != 0) {
        read(socket);
      }
    } catch (IOException | RuntimeException e) {
      failOrMoveOn(e);
    }
  }

  void flush() {
    if (closed || key == null || isInLine()) {
      return;
    }
    try {
      // While the socket is full, it is the selector that asks for the next flush.
      if (tls == null) {
        flushDue = !writer.writeTo((SocketChannel) key.channel(), loop.scratch);
        key.interestOps(SelectionKey.OP_READ | (flushDue ? SelectionKey.OP_WRITE : 0));
      } else {
        key.interestOps(flushThrough(tls));
      }
    } catch (IOException | RuntimeException e) {
      fail(e);
    }
  }

  /** Returns what to wait for next. During the handshake, each read asks for the next flush. */
  private int flushThrough(TlsChannel secured) throws IOException {
    flushDue =
        secured.isComputing()
            || !secured.flush()
            || !writer.writeTo(secured, loop.scratch)
            || secured.hasUnsent();
    return secured.isComputing()
        ? 0
        : SelectionKey.OP_READ | (secured.hasUnsent() ? SelectionKey.OP_WRITE : 0);
  }

  private void resume(SocketChannel socket) {
    try {
      if (!closed) {
        read(socket);
      }
    } catch (IOException | RuntimeException e) {
      fail(e);
    }
  }

  private void onConnected(SelectionKey connected) {
    SocketChannel socket = (SocketChannel) connected.channel();
    if (!probes.remove(socket)) {
      channel = null;
    }
    closeSocket(); // Those that have lost the race.
    channel = socket;
    key = connected;
    heldUpUntil = EventLoop.now();
    if (trust == null) {
      loop.flushAtEndOfTurn(this);
    } else {
      // Keys cost ten times as much as a dial, and in an outage most dials are refused.
      connected.interestOps(0);
      joinLine(() -> prepareTls(trust, socket));
    }
    loop.schedule(loop.polledAt(), this::announceConnection);
  }

  private void announceConnection() {
    if (!closed) {
      listener.onConnected();
    }
  }

  private void read(SocketChannel socket) throws IOException {
    if (tls != null) {
      if (tls.read(this::received)) {
        reader.noteHiddenBytes(listener);
      }
      if (flushDue || tls.isComputing() || tls.hasUnsent()) {
        loop.flushAtEndOfTurn(this);
      }
      return;
    }
    int count = socket.read(ByteBuffer.wrap(loop.scratch));
    if (count < 0) {
      throw new IOException("closed by the other end");
    }
    received(loop.scratch, count);
  }

  private void received(byte[] bytes, int count) throws IOException {
    if (count > 0 && !closed) {
      destination.reached();
      listener.onSignOfLife();
      reader.accept(bytes, count, listener);
    }
  }

  private void fail(Exception e) {
    if (closed) {
      return;
    }
    destination.giveUp();
    close();
    // What the application's trust manager throws comes out of the handshake as it is.
    boolean isOfTls =
        e instanceof SSLException || (e instanceof RuntimeException && tls != null && key != null);
    if (isOfTls && (tls == null || !tls.isEstablished())) {
      listener.onTlsRefused(describe(rootOf(e)));
    } else {
      listener.onLost(describe(e));
    }
  }

  private static Throwable rootOf(Throwable failure) {
    return failure.getCause() == null ? failure : rootOf(failure.getCause());
  }

  private static String describe(Throwable failure) {
    return failure.getMessage() == null ? failure.toString() : failure.getMessage();
  }
}
