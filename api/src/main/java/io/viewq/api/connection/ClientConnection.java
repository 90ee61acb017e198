package io.viewq.api.connection;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.viewq.cluster.security.Gate;
import io.viewq.cluster.security.Tls;
import io.viewq.group.Invariant;
import io.viewq.loop.SharedBudget;
import io.viewq.protocol.Payloads;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.Reply;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.tasks.StoredResult;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The flow control of one client connection; a subclass speaks its protocol. It is the last handler
 * of its pipeline, takes and gives plain bytes, and runs on its loop's thread.
 *
 * <p>Bytes stay undecoded until there is room for their request, and the socket is not read while
 * any wait so, except for a few behind a long wait. Epoll reports a client's departure even then.
 * An idle connection holds no buffer and no timer.
 */
public abstract class ClientConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  /** A batch of replies is sent once it is this large, and no request is taken behind as much. */
  private static final int BATCH_BYTES = 64 << 10;

  /** Each connection may hold this much uncounted, so small requests pass when buffers are full. */
  private static final int UNCOUNTED_BYTES = 4 << 10;

  private static final int SWEEPS_OF_LINGERING = 3;

  /** The claim may have taken a task just before, so this must not say that it was not applied. */
  private static final Reply REVOKED =
      Replies.because(
          FailureCause.TOKEN_REVOKED,
          Replies.failure(ErrorCode.UNAUTHENTICATED, RevokedTokens.MESSAGE));

  /** For a claim, which may have taken a task. */
  private static final Reply REVOKED_MEANWHILE =
      Replies.failure(
          ErrorCode.OUTCOME_UNKNOWN,
          "The token was revoked while the request waited, which ended the wait. Retry with"
              + " another token, and a claim with the same operation ID.");

  private enum Phase {
    SERVING,
    /** Takes no more requests, and lingers once its replies are sent. */
    FINISHING,
    /** Discards input for a while: closing on unread bytes would reset the last reply away. */
    LINGERING,
    /** Takes no more requests, and closes once its replies are sent. */
    LEAVING
  }

  private final SocketChannel channel;
  private final Loop loop;
  private final Port port;
  private final Gate gate;
  private final ConnectionSlots.Seat seat;
  private final @Nullable TlsRecords records;
  private final ReplyBuffer outbox;
  private final InputDate inputDate;
  private final LoopDelay loopDelay;
  private ByteBuf input = Unpooled.EMPTY_BUFFER;
  private Phase phase = Phase.SERVING;
  private long countedBytes;
  private int sweepsOfLingering = SWEEPS_OF_LINGERING;
  private int sweepsAwaitingInput;
  private int sweepsAwaitingReader;

  /** How many of the {@link #sweepsAwaitingInput} found that more had come. */
  private int sweepsWithInput;

  private boolean isPaused;

  /** Whether the socket is read on, though input waits for room. */
  private boolean isReadingAhead;

  private boolean hasTakenRequest;
  private boolean hasNewInput;
  private boolean hasNewReplies;
  private boolean isStranger;
  private boolean closed;

  /** Set once no reply can reach the client any more, which may be before it is closed. */
  private volatile boolean unreachable;

  protected ClientConnection(SocketChannel channel, Loop loop, Port port, Gate gate) {
    this.channel = channel;
    this.loop = loop;
    this.port = port;
    this.gate = gate;
    this.isStranger = gate.isStranger();
    this.seat = ConnectionSlots.of(channel);
    this.records = channel.pipeline().get(TlsRecords.class);
    this.outbox = new ReplyBuffer(channel, this::readerProgressed);
    this.inputDate = new InputDate(channel, loop.unread(), loop.clock());
    this.loopDelay = new LoopDelay(loop.intake());
  }

  /** Whether another request may be in flight. */
  protected abstract boolean hasRoom();

  /** Consumes input, up to the end of one request. Returns false if that needs more bytes. */
  protected abstract boolean takeRequest(ByteBuf input);

  /**
   * Returns the memory held for a request, beside the input. It is 0 only if none is partly
   * consumed.
   */
  protected abstract int partialRequestBytes();

  /** Writes the reply to an exchange. */
  protected abstract void answer(Exchange exchange, Reply reply);

  /** The same for a write's result as it is stored, which is no refusal. */
  protected void answer(Exchange exchange, byte[] result) {
    answer(exchange, StoredResult.decode(result));
  }

  /** Returns the claims that are waiting, in a collection that answering them does not change. */
  protected abstract List<Exchange> waitingClaims();

  /** Whether a reply is due soon. That of a waiting claim is not. */
  protected abstract boolean owesReplies();

  /** Whether a request waits for something to happen, as a claim may. */
  protected abstract boolean hasLongWait();

  /** Tells the client that its unfinished request is dropped, as too slow or for lack of memory. */
  protected abstract void explain(Drop reason);

  /**
   * Refuses the unfinished request, as too slow or for lack of memory, and skips the rest of it, if
   * the protocol can do that and keep the connection.
   */
  protected boolean refuseUnfinished(ByteBuf input, Drop reason) {
    return false;
  }

  /** Whether the client may be waiting for an answer before it sends its first real request. */
  protected boolean isOpening() {
    return false;
  }

  /** Whether the input that has no room is behind a request that may wait for long. */
  protected boolean isBehindLongWait() {
    return false;
  }

  /**
   * Has the holders' commands in input that has no room counted as waiting, until each is answered.
   * Returns false if the protocol cannot tell them from other requests.
   */
  protected boolean watchHoldersIn(ByteBuf input) {
    return false;
  }

  /** Has that request answered as if its time were up. */
  protected void endLongWait() {}

  /** Frees what is held for an unfinished request, once the connection has closed. */
  protected void forgetUnfinished() {}

  /** Asks the client to move to another node and hang up, if the protocol has a way to. */
  protected void askToMove() {}

  protected final Loop loop() {
    return loop;
  }

  protected final Gate gate() {
    return gate;
  }

  /** Returns when the request that is being taken arrived, by the monotonic clock. */
  protected final long arrivedMillis() {
    return inputDate.arrivedMillis();
  }

  /** Whether the input gathered while the node stood still, and is short enough to look through. */
  protected final boolean hasLittleOldInput() {
    return inputDate.isFromPause() && input.readableBytes() <= UNCOUNTED_BYTES;
  }

  /** See {@link InputDate#excuseWait}. */
  protected final void excuseWait(long beganMillis, long waitMillis) {
    inputDate.excuseWait(beganMillis, waitMillis);
  }

  /** Returns a buffer with an array and room for so many bytes, to be sent with its batch. */
  protected final ByteBuf output(int bytes) {
    return outbox.reserve(bytes);
  }

  /** Writes the reply to the request that is being taken, to leave at the end of this read. */
  protected final void answerAtOnce(Exchange exchange, Reply reply) {
    write(exchange, affordable(exchange, reply));
  }

  /** Gives a waiting request up, and drops its reply. */
  protected final void cutShort(Exchange waiting) {
    waiting.abandon();
    waiting.isCutShort = true;
  }

  /** Takes no more requests, and ends the connection once its replies are sent. */
  protected final void finish() {
    if (phase == Phase.SERVING) {
      phase = Phase.FINISHING;
    }
  }

  protected final void finish(Drop reason) {
    loop.metrics().dropped(reason);
    finish();
  }

  protected final boolean isServing() {
    return phase == Phase.SERVING;
  }

  /** Runs a step on the connection's thread, later, and sends what it wrote. For any thread. */
  protected final void later(Runnable step) {
    loop.execute(
        () -> {
          guarded(step);
          proceed();
        });
  }

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    seat.closeWith(() -> loop.execute(this::giveWay));
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    take((ByteBuf) message);
  }

  @Override
  public final void channelReadComplete(ChannelHandlerContext context) {
    hasNewInput = true; // Also if it was only a part of a TLS record.
    inputDate.noteEndOfRead();
    loopDelay.noteRead(isUnfinished(), loop.clock().monotonicMillis());
    proceed();
  }

  @Override
  public final void handlerRemoved(ChannelHandlerContext context) {
    end();
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause);
  }

  /**
   * Serves a channel that closed before it had a connection. Its client is gone, so only a holder's
   * commands get any further.
   */
  final void takeLastInput(List<ByteBuf> last) {
    unreachable = true;
    last.forEach(bytes -> guarded(() -> take(bytes.retainedSlice())));
    last.forEach(ByteBuf::release);
    end();
  }

  final InputDate inputDate() {
    return inputDate;
  }

  /** Nobody can tell what waits in a socket, so anything but a stranger's may be a holder's. */
  final boolean keepsHoldersWaiting() {
    return isServing() && !closed && isBackedUp() && !isReadingAhead && !gate.isStranger();
  }

  final boolean isUnreachable() {
    return unreachable;
  }

  /** Writes a reply. Returns true for the first since {@link #proceed}, which is then due. */
  final boolean deliver(Exchange exchange) {
    byte[] result = exchange.takeResult();
    if (result == null) {
      writeUnlessCutShort(exchange, exchange.takeReply());
    } else if (exchange.request().withoutPayloads()
        || StoredResult.mayBeRefusal(result)
        || !isAffordable(result.length)) {
      writeUnlessCutShort(exchange, StoredResult.decode(result));
    } else if (!exchange.isCutShort) {
      write(exchange, result);
    }
    boolean first = !hasNewReplies;
    hasNewReplies = true;
    return first;
  }

  /** Ends what a token that is no longer good has gained: waits, and a seat that is safe. */
  final void reviewTokens() {
    gate.review();
    noteStranger();
    List<Exchange> revoked =
        waitingClaims().stream().filter(claim -> gate.isRevoked(claim.bearer())).toList();
    for (Exchange claim : revoked) {
      cutShort(claim);
      write(claim, claim.request().isWrite() ? REVOKED_MEANWHILE : REVOKED);
    }
    if (!revoked.isEmpty()) {
      proceed();
    }
  }

  /** Sends the replies that have been written, and takes no request. */
  final void send() {
    guarded(
        () -> {
          outbox.send();
          countMemory();
        });
  }

  /** Does all that can be done now: takes requests, sends replies, and closes if it is time. */
  final void proceed() {
    hasNewReplies = false;
    guarded(ClientConnection::advance, this);
  }

  private void advance() {
    takeRequests();
    if (!hasPartialRequest()) {
      inputDate.noteEmptied();
    }
    noteStranger();
    outbox.send();
    countMemory();
    seat.noteActivity(/* isBusy= */ owesReplies() || hasLongWait() || hasDeadline());
    closeIfDone();
    if (!closed && hasDeadline()) {
      loop.watch(this);
    }
  }

  final boolean hasDeadline() {
    return awaitsInput() || outbox.blockedBytes() > 0;
  }

  final void checkDeadlines() {
    sweepsWithInput = (sweepsAwaitingInput == 0 ? 0 : sweepsWithInput) + (hasNewInput ? 1 : 0);
    hasNewInput = false;
    sweepsAwaitingInput = awaitsInput() ? sweepsAwaitingInput + 1 : 0;
    sweepsAwaitingReader = outbox.blockedBytes() > 0 ? sweepsAwaitingReader + 1 : 0;
    if (sweepsAwaitingReader > Loop.SWEEPS_OF_PATIENCE
        && !outbox.hasMovedWithin(loop.limits().patience())) {
      drop(Drop.NOT_READING);
    } else if (phase == Phase.LINGERING && sweepsAwaitingInput > sweepsOfLingering) {
      close();
    } else if (sweepsAwaitingInput > Loop.SWEEPS_OF_PATIENCE) {
      // A request that kept coming would fail again. One whose link was away may not.
      if (2 * sweepsWithInput > sweepsAwaitingInput) {
        guarded(() -> refuseUnfinished(input, Drop.SLOW_REQUEST));
      }
      dropPartialRequest(Drop.SLOW_REQUEST);
    }
  }

  final boolean isNative() {
    return port == Port.NATIVE;
  }

  /** Asks the client to move, after a delay, and completes once it has gone. For any thread. */
  final CompletableFuture<@Nullable Void> seeOff(long delayNanos) {
    CompletableFuture<@Nullable Void> gone = new CompletableFuture<>();
    var _ = channel.closeFuture().addListener(_ -> gone.complete(null));
    var _ = channel.eventLoop().schedule(() -> later(this::askToMove), delayNanos, NANOSECONDS);
    return gone;
  }

  final void leave() {
    phase = Phase.LEAVING;
    proceed();
  }

  final void close() {
    closed = true;
    unreachable = true;
    var _ = channel.close();
  }

  private void writeUnlessCutShort(Exchange exchange, Reply reply) {
    if (!exchange.isCutShort) {
      boolean isLean = exchange.request().withoutPayloads();
      write(exchange, affordable(exchange, isLean ? Payloads.leftOutOf(reply) : reply));
    }
  }

  private void write(Exchange exchange, Reply reply) {
    loop.metrics().answered(port, exchange, reply.getFailure().getCode());
    guarded(
        () -> {
          answer(exchange, reply);
          sendFullBatch();
        });
  }

  /**
   * It makes no lambda, since that is a call into the JVM wherever the code is not yet optimised.
   */
  private void write(Exchange exchange, byte[] result) {
    loop.metrics().answered(port, exchange, ErrorCode.ERROR_CODE_UNSPECIFIED);
    try {
      if (!closed) {
        answer(exchange, result);
        sendFullBatch();
      }
    } catch (RuntimeException | Error e) {
      fail(e);
    }
  }

  private void sendFullBatch() {
    if (outbox.batchBytes() >= BATCH_BYTES) {
      send();
    }
  }

  private void take(ByteBuf bytes) {
    // This makes the requests that wait seem younger, which only a wait's own time excuses.
    if (!isReadingAhead || isBehindLongWait()) {
      inputDate.noteRead();
    }
    input = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(channel.alloc(), input, bytes);
    // What gathered in a pause is taken when the read ends, since its end may call its start off.
    if (unreachable || !hasLittleOldInput()) {
      takeRequests();
    }
  }

  private void end() {
    if (isBackedUp() && !gate.isStranger() && !watchHoldersIn(input)) {
      loop.intake().refused(null);
    } else if (isUnfinished()) {
      loopDelay.noteHangUp(loop.clock().monotonicMillis());
    }
    close();
    discardInput();
    forgetUnfinished();
    outbox.discard();
    loop.buffers().giveBack(countedBytes);
    loop.forget(this);
  }

  private void takeRequests() {
    while (isServing() && !closed && input.isReadable() && !isFull() && takeRequest(input)) {
      sweepsAwaitingInput = 0;
      if (!isOpening()) {
        loopDelay.noteRequest();
        hasTakenRequest = true;
      }
      if (outbox.batchBytes() >= BATCH_BYTES) {
        outbox.send();
      }
      loop.catchUp();
    }
    if (isServing() && input.isReadable()) {
      compactInput();
    } else {
      discardInput();
    }
    isReadingAhead = isBackedUp() && isBehindLongWait() && !gate.isStranger() && watchBacklog();
    boolean isBackedUp = isBackedUp() && !isReadingAhead;
    boolean wasBackedUp = isPaused;
    if (isBackedUp != isPaused) {
      isPaused = isBackedUp;
      channel.config().setAutoRead(!isBackedUp);
    }
    if (isBackedUp) {
      inputDate.noteLeftUnread();
    } else if (wasBackedUp) {
      loop.progress().tookAll(this);
    }
    if (keepsHoldersWaiting()) {
      loop.progress().leftUnread(this);
    }
  }

  /** What stays in the socket may be any holder's, so no wait may keep it there. */
  private boolean watchBacklog() {
    if (input.readableBytes() > BATCH_BYTES) {
      endLongWait();
      return false;
    }
    return watchHoldersIn(input);
  }

  private boolean isBackedUp() {
    return input.isReadable() && isFull();
  }

  private boolean isUnfinished() {
    return isOpening() || isReceiving();
  }

  private boolean awaitsInput() {
    return phase == Phase.LINGERING || isReceiving();
  }

  private boolean isReceiving() {
    return isServing() && !isFull() && hasPartialRequest();
  }

  private boolean isFull() {
    return !hasRoom() || outbox.blockedBytes() >= BATCH_BYTES;
  }

  private boolean hasPartialRequest() {
    return input.isReadable() || partialRequestBytes() > 0 || partialRecordBytes() > 0;
  }

  private int partialRecordBytes() {
    return records == null ? 0 : records.unfinishedBytes();
  }

  private void noteStranger() {
    if (isStranger != gate.isStranger()) {
      isStranger = !isStranger;
      seat.setStranger(isStranger);
      seat.setOwner(isStranger ? null : gate.bearer().map(Bearer::getName).orElse(null));
    }
    if (isStranger && hasTakenRequest) {
      seat.setAnswered(!owesReplies());
    }
  }

  /**
   * Closes the socket itself, since the farewell of TLS would wait for a client that never reads.
   */
  private void giveWay() {
    if (channel.isOpen()) {
      var _ = channel.pipeline().firstContext().close();
      Drop ofClient = owesReplies() ? Drop.TOO_MANY_CONNECTIONS : Drop.IDLE_WHEN_FULL;
      drop(isStranger ? Drop.NO_TOKEN_WHEN_FULL : ofClient);
    }
  }

  /** A buffer that has grown for one large request must not stay so large for the next. */
  private void compactInput() {
    if (input.capacity() > BATCH_BYTES && input.capacity() > 4L * input.readableBytes()) {
      ByteBuf rest = input.copy();
      input.release();
      input = rest;
    } else {
      input.discardSomeReadBytes();
    }
  }

  private void discardInput() {
    input.release();
    input = Unpooled.EMPTY_BUFFER;
  }

  /** Returns the reply, or an error if the node could not hold it until the client reads it. */
  private Reply affordable(Exchange exchange, Reply reply) {
    return isAffordable(reply.getSerializedSize()) ? reply : exchange.substitute();
  }

  private boolean isAffordable(int replyBytes) {
    return replyBytes < BATCH_BYTES
        || loop.buffers().hasRoomFor(outbox.blockedBytes() + replyBytes, countedBytes);
  }

  private void countMemory() {
    SharedBudget buffers = loop.buffers();
    long held = input.capacity() + (long) partialRequestBytes() + outbox.blockedBytes();
    // A part of a record cannot be refused by itself, and only a stranger may be hung up on for it.
    held += isStranger ? partialRecordBytes() : 0;
    long growth = Math.max(0, held - UNCOUNTED_BYTES) - countedBytes;
    if (growth == 0) {
      return;
    }
    boolean wasUsedUp = buffers.isUsedUp();
    countedBytes += growth;
    buffers.take(growth);
    if (growth < 0) {
      return;
    }
    if (isReceiving() && !buffers.hasRoomFor(countedBytes, countedBytes)) {
      shedPartialRequest();
    } else if (!isReceiving() && wasUsedUp) {
      drop(Drop.BUFFERS_FULL);
    }
  }

  private void shedPartialRequest() {
    if (refuseUnfinished(input, Drop.BUFFERS_FULL)) {
      proceed();
    } else {
      dropPartialRequest(Drop.BUFFERS_FULL);
    }
  }

  private void closeIfDone() {
    if (isServing() || owesReplies() || outbox.blockedBytes() > 0) {
      return;
    }
    if (phase == Phase.LEAVING) {
      close();
    } else if (phase == Phase.FINISHING) {
      phase = Phase.LINGERING;
      unreachable = true;
      sweepsAwaitingInput = 0;
      var _ = channel.shutdownOutput();
    }
  }

  private void readerProgressed() {
    // This may be inside a write, which is no place to start another.
    later(() -> sweepsAwaitingReader = 0);
  }

  private void dropPartialRequest(Drop reason) {
    if (reason == Drop.BUFFERS_FULL) {
      // Many clients look for an answer only when they have sent all, which may take long.
      sweepsOfLingering = Loop.SWEEPS_OF_PATIENCE;
    }
    finish(reason);
    guarded(() -> explain(reason));
    proceed();
  }

  private void drop(Drop reason) {
    if (!gate.isStranger()) {
      loop.intake().refused(null); // A holder's command may be in the socket.
    }
    loop.metrics().dropped(reason);
    close();
  }

  /** Runs a step unless the connection is closed. Its failure must not touch other connections. */
  private void guarded(Runnable step) {
    guarded(Runnable::run, step);
  }

  private <T> void guarded(Consumer<T> step, T subject) {
    if (closed) {
      return;
    }
    try {
      step.accept(subject);
    } catch (RuntimeException | Error e) {
      fail(e);
    }
  }

  private void fail(Throwable cause) {
    if (cause instanceof IOException || Tls.isFailure(cause)) {
      close();
    } else if (cause instanceof Invariant.Violation) {
      // Netty would only log it, and the node must stop.
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, cause);
      drop(Drop.INTERNAL_ERROR);
    } else {
      LOG.error("Closing the connection from {}", channel.remoteAddress(), cause);
      drop(Drop.INTERNAL_ERROR);
    }
  }
}
