package io.viewq.node.peer;

import static io.viewq.group.detector.LinkMeter.BULKY_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.viewq.cluster.security.Tls;
import io.viewq.group.NodeId;
import io.viewq.group.detector.LinkMeter.Bulk;
import io.viewq.group.detector.LinkMeter.Reading;
import io.viewq.group.message.Flow;
import io.viewq.loop.Agenda;
import io.viewq.loop.IoLoop;
import io.viewq.loop.SocketWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frames to and from one peer, on one loop. A frame is a four-byte length and that many bytes; an
 * empty one shows that an idle link is alive. All that a pass sends leaves in one system call.
 */
public final class PeerLink {
  private static final Logger LOG = LoggerFactory.getLogger(PeerLink.class);

  private static final WriteBufferWaterMark ROOM = new WriteBufferWaterMark(2 << 20, 4 << 20);

  /** With this much unsent the link is closed, so that both ends know of the loss. */
  private static final long MAX_UNSENT_BYTES = 96 << 20;

  private static final int CHUNK_BYTES = 32 << 10;
  private static final int CHECK_MILLIS = 100;

  /** A peer sends something in every second check at least, whatever it is waiting for. */
  private static final int STUCK_MILLIS = 3 * CHECK_MILLIS;

  /** A link that has rested for so long is closed, since its peer may have vanished unnoticed. */
  private static final int MAX_REST_MILLIS = 60_000;

  // These signals may stand in the place of a frame's length.

  /** It is echoed in line with the frames, so its round trip covers every buffer on the way. */
  private static final int CALL = -1;

  private static final int ECHO = -2;

  // Only release 0.4.0 sends these two, with bytes that are skipped.
  static final int PADDING = -3;
  static final int STAMP = -4;

  private static final int PADDING_BYTES = 4 << 10;

  /** What a link reports, on its loop, and never from inside a call to the link. */
  public interface Listener {
    /**
     * Takes a frame, which is valid only during the call.
     *
     * @throws BadFrameException to close the link
     */
    void received(PeerLink link, ByteBuffer frame);

    /** Says that {@link #hasRoom} has become true again. */
    default void hasRoomAgain(PeerLink link) {}

    /**
     * Whether neither end waits for the other. The link then shows no sign of life, and expects
     * none, until the next frame.
     */
    default boolean mayRest() {
      return false;
    }

    /** Comes once, last. Any frames that were sent may have been lost. */
    void closed(PeerLink link);
  }

  private final IoLoop loop;
  private final Channel channel;
  private final SocketWriter writer;
  private final Hello theirs;
  private final Standing standingAtHello;
  private final PeerIdentity identity;
  private final PeerProcesses processes;
  private final Listener listener;
  private final Agenda.Item flush;

  // Made ahead: the first run of a lambda would cost every sender its compiled code.
  private final Runnable check = this::check;
  private final Runnable checkRest = this::checkRest;

  private long checkedMapVersion;
  // TLS keeps a closing channel active while it says goodbye, which the peer can hold up.
  private boolean isOutOfMap;
  private Future<?> checks;
  private boolean isResting;
  private boolean isAmidFrame;
  private boolean isAmidBulk;

  private boolean limitsResending;
  private boolean neverRests;
  private @Nullable ByteBuf chunk;
  private boolean sentSinceCheck;
  private long calls;
  private long echoes;
  private long checkedCall;
  private boolean mayHoldEcho;
  private volatile Reading reading = Reading.NONE;
  // Counts the check that sent that call, and is 0 once it has been echoed.
  private int checksAwaitingEcho;
  // Counted in checks and not read from a clock, so that this node's own pause closes nothing.
  private int silentMillis;

  PeerLink(PeerConnection connection, Listener listener) {
    this.loop = connection.loop;
    this.channel = connection.channel;
    this.writer = new SocketWriter(channel);
    this.theirs = connection.theirs;
    this.standingAtHello = connection.standing;
    this.identity = connection.identity;
    this.processes = connection.identity.processes();
    this.listener = listener;
    flush = loop.output().item(this::flush);
    checks = loop.atNextMultiple(CHECK_MILLIS, check);
    channel.config().setWriteBufferWaterMark(ROOM);
    setOption(TcpOptions.RTO_MIN_MICROS, TcpOptions.LEAST_RTO_MICROS);
    if (theirs.purpose() == Purpose.HEARTBEAT) {
      // Every ten seconds BBR allows only four packets in flight, which would look like a silence.
      setOption(TcpOptions.RENO_CONGESTION, TcpOptions.reno());
    }
    channel.pipeline().addLast(new Reader());
    var _ = channel.closeFuture().addListener(_ -> loop.execute(this::ended));
  }

  public NodeId peer() {
    return theirs.from();
  }

  /** Returns the size of the largest frame that the peer takes. */
  public int maxFrameBytes() {
    return theirs.purpose().maxFrameBytes;
  }

  /** Whether the link is open and can take more bulk data. */
  public boolean hasRoom() {
    return channel.isWritable();
  }

  /** Says how frames are getting through. Only a data link finds that out. */
  public Flow flow() {
    if (checksAwaitingEcho <= 1) {
      return Flow.CLEAR;
    }
    return silentMillis > STUCK_MILLIS ? Flow.STUCK : Flow.BEHIND;
  }

  /** Whether a frame from the peer has begun to arrive, and is not yet whole. */
  public boolean isAmidFrame() {
    return isAmidFrame;
  }

  /**
   * Begins a frame, which leaves at the end of the pass unless the link has closed.
   *
   * @return where the caller must write exactly that many bytes, at once
   */
  public ByteBuf send(int bytes) {
    if (limitsResending && bytes > BULKY_BYTES && !neverRests) {
      neverRests = true;
      call();
    }
    return reserve(Integer.BYTES + bytes).writeInt(bytes);
  }

  /** Takes a data link's {@link #reading}, and sends the next probe. */
  void probe() {
    if (channel.isActive() && channel.config().isAutoRead()) {
      // The peer may be holding the echo of one.
      int unanswered = (int) Math.max(0, calls - echoes - 1);
      reading = TcpOptions.read(channel, unanswered, isAmidBulk ? Bulk.MESSAGE : Bulk.NONE);
      call();
      mayHoldEcho = true;
    } else {
      reading = Reading.NONE;
    }
  }

  /** For any thread. */
  Reading reading() {
    return reading;
  }

  private void call() {
    calls++;
    signal(CALL);
  }

  private void signal(int signal) {
    reserve(Integer.BYTES).writeInt(signal);
  }

  /**
   * One echo after each probe waits for the next frame or probe, since echoes that went alone, and
   * TCP's acknowledgements of them, would be half of a lightly loaded node's packets. If this end
   * stops probing, the peer's next call brings both echoes.
   */
  private void echo() {
    if (mayHoldEcho) {
      mayHoldEcho = false;
      chunkWithRoomFor(Integer.BYTES).writeInt(ECHO);
    } else {
      signal(ECHO);
    }
  }

  private ByteBuf reserve(int needed) {
    sentSinceCheck = true;
    endRest();
    flush.markDue();
    return chunkWithRoomFor(needed);
  }

  private ByteBuf chunkWithRoomFor(int needed) {
    if (chunk == null || chunk.writableBytes() < needed) {
      writeChunk();
      chunk = channel.alloc().directBuffer(Math.max(CHUNK_BYTES, needed));
    }
    return chunk;
  }

  public void close() {
    var _ = channel.close();
  }

  /**
   * Closes the link and drops what the peer has not got. The kernel would otherwise go on sending
   * that for minutes, and a request that was given up would arrive as if it were new.
   */
  public void abort() {
    setOption(ChannelOption.SO_LINGER, 0);
    close();
  }

  /**
   * Has the kernel drop the link once it has failed to deliver for as long as the link may be
   * silent. A process that is paused or dead cannot do that, and a peer whose end rests would take
   * what comes after a long cut for new.
   *
   * <p>The kernel also counts the time in which the receiver's window is closed, which bulk in a
   * slow tunnel causes for seconds. So a call goes ahead of the first bulk. Its echo says that the
   * peer will never rest, and so will notice a cut itself, and lifts the limit.
   */
  void limitResending() {
    limitsResending = true;
    setOption(EpollChannelOption.TCP_USER_TIMEOUT, theirs.purpose().silenceMillis);
  }

  private <T> void setOption(ChannelOption<T> option, T value) {
    try {
      channel.config().setOption(option, value);
    } catch (ChannelException e) {
      LOG.debug("the connection with {} has ended, or the kernel lacks {}", peer(), option, e);
    }
  }

  /**
   * Stops or resumes reading. TCP then holds the peer back, and its silence is not held against it.
   */
  void setReading(boolean isReading) {
    channel.config().setAutoRead(isReading);
  }

  /** Returns the highest level whose formats both ends know. */
  int level() {
    return Math.min(theirs.program().highestLevel(), identity.config().program().highestLevel());
  }

  long peerProcess() {
    return theirs.process();
  }

  private void writeChunk() {
    if (chunk != null) {
      ByteBuf full = chunk;
      chunk = null;
      var _ = channel.write(full, channel.voidPromise());
    }
  }

  private void releaseChunk() {
    if (chunk != null) {
      chunk.release();
      chunk = null;
    }
  }

  private void flush() {
    if (chunk != null && writer.trySend(chunk) != null) {
      chunk.clear();
      // A node has few links to neighbours, but may have a thousand others.
      if (!isData() && theirs.purpose() != Purpose.HEARTBEAT) {
        releaseChunk();
      }
      return;
    }
    writeChunk();
    channel.flush();
    if (channel.isActive() && channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
      closeBecause("it does not read what it is sent");
    }
  }

  private void check() {
    checks = loop.atNextMultiple(CHECK_MILLIS, check);
    if (processes.isRival(theirs)) {
      close(); // It was opened while its node had no heartbeat link, or that was another's.
      return;
    }
    closeIfOutOfMap();
    if (listener.mayRest() && !isAmidFrame && !neverRests) {
      isResting = true;
      checks.cancel(false);
      silentMillis = MAX_REST_MILLIS;
      checks = loop.repeat(MAX_REST_MILLIS, checkRest);
      return;
    }
    silentMillis += channel.config().isAutoRead() ? CHECK_MILLIS : 0;
    if (silentMillis > theirs.purpose().silenceMillis) {
      abort();
    } else if (isData() && checksAwaitingEcho++ == 0) {
      call();
      checkedCall = calls;
    } else if (!sentSinceCheck) {
      send(0);
    }
    sentSinceCheck = false;
  }

  /** A new map can remove the peer, or after a recovery give its name to another node. */
  private void closeIfOutOfMap() {
    long version = identity.map().get().version();
    if (version == checkedMapVersion) {
      return;
    }
    checkedMapVersion = version;
    try {
      identity.requireRightToKeepLink(theirs, standingAtHello);
    } catch (BadFrameException e) {
      LOG.info("closing the {} connection with {}: {}", theirs.purpose(), peer(), e.getMessage());
      flush(); // It may hold the map that tells the peer why.
      close();
      isOutOfMap = true;
    }
  }

  private boolean isData() {
    return theirs.purpose() == Purpose.DATA;
  }

  /** A peer that still shows signs of life is waiting for what was sent before the rest began. */
  private void checkRest() {
    if (silentMillis > 0) {
      close();
    }
    silentMillis = MAX_REST_MILLIS;
  }

  private void endRest() {
    if (isResting) {
      isResting = false;
      silentMillis = 0;
      checks.cancel(false);
      checks = loop.atNextMultiple(CHECK_MILLIS, check);
    }
  }

  private void closeBecause(@Nullable String why) {
    LOG.warn("closing the {} connection with {}: {}", theirs.purpose(), peer(), why);
    close();
  }

  private void ended() {
    isResting = false; // Or a late frame would start the checks again.
    checks.cancel(false);
    releaseChunk();
    listener.closed(this);
  }

  private final class Reader extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      silentMillis = 0;
      if (theirs.purpose() != Purpose.DIRECTORY) {
        closeIfOutOfMap(); // A directory link lasts until the next check, to pass the map on.
      }
      if (isOutOfMap) {
        in.skipBytes(in.readableBytes());
      }
      while (channel.isActive() && in.readableBytes() >= Integer.BYTES) {
        int bytes = in.getInt(in.readerIndex());
        if (isSignal(bytes)) {
          int bodyBytes = bytes == STAMP ? Long.BYTES : bytes == PADDING ? PADDING_BYTES : 0;
          if (in.readableBytes() < Integer.BYTES + bodyBytes) {
            return;
          }
          onSignal(in.readInt());
          in.skipBytes(bodyBytes);
          continue;
        }
        if (bytes < 0 || bytes > maxFrameBytes()) {
          throw new BadFrameException("it sent a frame of " + bytes + " bytes");
        }
        int start = in.readerIndex() + Integer.BYTES;
        isAmidFrame = in.writerIndex() - start < bytes;
        isAmidBulk = isAmidFrame && bytes > BULKY_BYTES;
        if (isAmidFrame) {
          endRest(); // The peer expects signs of life from the moment that it began to send.
          return;
        }
        in.readerIndex(start + bytes);
        if (bytes > 0) {
          endRest();
          listener.received(PeerLink.this, in.nioBuffer(start, bytes));
        }
      }
    }

    private boolean isSignal(int length) {
      return length <= CALL
          && (isData() ? length >= STAMP : theirs.purpose() == Purpose.RELAY && length >= ECHO);
    }

    private void onSignal(int signal) {
      switch (signal) {
        case CALL -> {
          neverRests = true;
          echo();
        }
        case ECHO -> {
          if (++echoes >= checkedCall) {
            checksAwaitingEcho = 0;
          }
          if (limitsResending) {
            limitsResending = false;
            setOption(EpollChannelOption.TCP_USER_TIMEOUT, 0);
          }
        }
        default -> {}
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
      // A decoder that has passed no message on asks for more, even when reading has been stopped.
      if (channel.config().isAutoRead()) {
        super.channelReadComplete(context);
      }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (hasRoom()) {
        loop.execute(() -> listener.hasRoomAgain(PeerLink.this));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      switch (cause) {
        case BadFrameException bad -> closeBecause(bad.getMessage());
        case IOException _, ChannelException _ -> close();
        case DecoderException _ when Tls.isFailure(cause) -> closeBecause(Tls.describe(cause));
        default -> loop.fail(cause);
      }
    }
  }
}
