package io.viewq.client.io;

import io.viewq.protocol.Framing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/**
 * TLS over a socket that never blocks. It works in its loop's buffers, and keeps only leftovers.
 */
final class TlsChannel implements WritableByteChannel {
  private static final List<String> PROTOCOLS = Arrays.asList("TLSv1.3", "TLSv1.2");
  private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

  /** Takes decrypted bytes, which are valid only during the call. */
  interface Sink {
    void accept(byte[] bytes, int count) throws IOException;
  }

  private final EventLoop loop;
  private final SocketChannel socket;
  private final SSLEngine engine;
  private final Runnable resume;
  private ByteBuffer undecrypted = NOTHING;
  private ByteBuffer unsent = NOTHING;
  private boolean established;
  private boolean computing;

  /** Runs {@code resume} on the loop whenever a step of the handshake has been computed. */
  TlsChannel(EventLoop loop, SocketChannel socket, SSLEngine engine, Runnable resume) {
    this.loop = loop;
    this.socket = socket;
    this.engine = engine;
    this.resume = resume;
  }

  /**
   * Returns an engine that accepts only that host's certificate. This makes keys, so it is slow.
   */
  static SSLEngine newEngine(SSLContext context, String host, int port) throws SSLException {
    SSLEngine engine = context.createSSLEngine(host.replace("[", "").replace("]", ""), port);
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    parameters.setProtocols(
        Arrays.stream(engine.getSupportedProtocols())
            .filter(PROTOCOLS::contains)
            .toArray(String[]::new));
    engine.setSSLParameters(parameters);
    engine.beginHandshake();
    return engine;
  }

  /** Whether the node has proved itself. Nothing that was written leaves before that. */
  boolean isEstablished() {
    return established;
  }

  /** Whether another thread has the engine. Until it resumes, call nothing else. */
  boolean isComputing() {
    return computing;
  }

  boolean hasUnsent() {
    return unsent.hasRemaining();
  }

  /** Reads the socket once, and decrypts every record that is whole. Returns whether bytes came. */
  boolean read(Sink sink) throws IOException {
    ByteBuffer records = ByteBuffer.wrap(loop.cipherInput).put(undecrypted.duplicate());
    int count = socket.read(records);
    records.flip();
    while (handshake() && records.hasRemaining()) {
      ByteBuffer plain = ByteBuffer.wrap(loop.scratch);
      Status status = note(engine.unwrap(records, plain));
      if (plain.position() > 0) {
        sink.accept(loop.scratch, plain.position());
      }
      if (status == Status.BUFFER_UNDERFLOW) {
        break;
      }
    }
    undecrypted = copyOf(records);
    // It is all that such a node says, and too short for the engine to object to.
    if (!established
        && undecrypted.remaining() == Integer.BYTES
        && undecrypted.getInt(0) == Framing.PREAMBLE) {
      throw new SSLException("the node does not use TLS");
    }
    if (count < 0 && !computing) {
      throw closedByOtherEnd();
    }
    return count > 0;
  }

  /** Sends what is left over and what the handshake has to say. Returns whether data may follow. */
  boolean flush() throws IOException {
    if (hasUnsent()) {
      socket.write(unsent);
      unsent = hasUnsent() ? unsent : NOTHING;
    }
    return handshake() && established && !hasUnsent();
  }

  /** Encrypts and sends until the socket is full. Call it only after {@link #flush} has agreed. */
  @Override
  public int write(ByteBuffer plain) throws IOException {
    int start = plain.position();
    while (plain.hasRemaining() && !hasUnsent()) {
      send(plain);
    }
    return plain.position() - start;
  }

  @Override
  public boolean isOpen() {
    return socket.isOpen();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  /** Takes the steps that need no input. Returns false if one has gone to another thread. */
  private boolean handshake() throws IOException {
    while (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
      send(ByteBuffer.allocate(0));
    }
    if (engine.getHandshakeStatus() == HandshakeStatus.NEED_TASK) {
      computing = true;
      Handshakes.SHARED.execute(Handshakes.Step.CONTINUE, this::compute);
    }
    return !computing;
  }

  /** A failure in here, such as an untrusted certificate, is thrown by the engine's next call. */
  private void compute() {
    for (Runnable task = engine.getDelegatedTask();
        task != null;
        task = engine.getDelegatedTask()) {
      task.run();
    }
    loop.execute(
        () -> {
          computing = false;
          resume.run();
        });
  }

  private void send(ByteBuffer plain) throws IOException {
    ByteBuffer records = ByteBuffer.wrap(loop.cipherOutput);
    int recordBytes = engine.getSession().getPacketBufferSize();
    do {
      SSLEngineResult result = engine.wrap(plain, records);
      note(result);
      if (plain.hasRemaining() && result.bytesProduced() == 0) {
        throw new SSLException("the other end began a second handshake");
      }
    } while (plain.hasRemaining() && records.remaining() >= recordBytes);
    records.flip();
    if (!hasUnsent()) {
      socket.write(records);
    }
    if (records.hasRemaining()) {
      unsent =
          ByteBuffer.allocate(unsent.remaining() + records.remaining())
              .put(unsent.duplicate())
              .put(records)
              .flip();
    }
  }

  private Status note(SSLEngineResult result) throws IOException {
    if (result.getStatus() == Status.CLOSED) {
      throw closedByOtherEnd();
    }
    if (result.getStatus() == Status.BUFFER_OVERFLOW) {
      throw new SSLException("a record is larger than TLS allows");
    }
    established |= result.getHandshakeStatus() == HandshakeStatus.FINISHED;
    return result.getStatus();
  }

  /** Made in place, the first of these would discard the compiled code that reads all sockets. */
  private static IOException closedByOtherEnd() {
    return new IOException("closed by the other end");
  }

  private static ByteBuffer copyOf(ByteBuffer bytes) {
    return bytes.hasRemaining()
        ? ByteBuffer.allocate(bytes.remaining()).put(bytes).flip()
        : NOTHING;
  }
}
