package io.viewq.api.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.ByteProcessor;
import io.viewq.api.backend.Backend;
import io.viewq.api.connection.ClientConnection;
import io.viewq.api.connection.Drop;
import io.viewq.api.connection.Exchange;
import io.viewq.api.connection.Loop;
import io.viewq.api.connection.Port;
import io.viewq.cluster.security.Gate;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One HTTP connection. It serves one request at a time, so pipelined ones keep their order. */
public final class HttpConnection extends ClientConnection {
  private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII);
  private static final ByteBuf HEAD = Unpooled.wrappedBuffer("HEAD ".getBytes(US_ASCII));

  /** By default nginx gives up on a request after 60 s, and then takes its node for dead. */
  static final int LONGEST_WAIT_MILLIS = 55_000;

  private static final Response NO_MEMORY =
      Errors.of(
          ErrorCode.OVERLOADED,
          "The node has no memory left for large requests. Try again, here or elsewhere.");

  private static final Response IN_DOUBT =
      Errors.of(
          ErrorCode.OUTCOME_UNKNOWN,
          "The requests behind this claim ended its wait, and it may have taken a task. Retry the same ID.");

  private final Backend backend;
  private final HttpApi api;
  private final Runnable inviteBody;
  private final IntPredicate isWanted;

  /** Null between requests. */
  private @Nullable RequestReader reader;

  /** The request that is being served. */
  private @Nullable HttpRequest current;

  private int currentHeadBytes;
  private long currentArrivedMillis;

  /** Whether the latest request is a HEAD. That is known also of one that cannot be parsed. */
  private boolean isHead;

  /** That request, if it is a claim that may wait. */
  private @Nullable Exchange waiting;

  /** Whether it is a claim whose wait was ended. A refusal says nothing of the copy that waited. */
  private boolean mayBeApplied;

  /** Its response, if it is a long poll that this node answers by itself. */
  private HttpRoute.@Nullable LongPoll longPoll;

  /** Where the first request's token is checked; null from then on, and if there are no tokens. */
  private @Nullable Executor tokenChecks;

  /** It waits here and not in the executor's queue, which would keep it after a close. */
  private @Nullable Received awaitingCheck;

  private boolean hasRouted;
  private long consumedBytes;
  private @Nullable PipelinedHolders pipelined;

  public HttpConnection(
      SocketChannel channel,
      Loop loop,
      Gate gate,
      @Nullable Executor tokenChecks,
      Backend backend,
      HttpApi api) {
    super(channel, loop, Port.HTTP, gate);
    this.tokenChecks = tokenChecks;
    this.backend = backend;
    this.api = api;
    this.inviteBody = () -> output(CONTINUE.length).writeBytes(CONTINUE);
    this.isWanted = backend::mayAdmit;
  }

  /** Returns all that a client without TLS gets from a port that has it. */
  public static byte[] plainTextRefusal() {
    Response response =
        Errors.of(
            ErrorCode.INVALID_REQUEST, "This port takes only TLS. Use https://, not http://.");
    return ByteBufUtil.getBytes(
        Unpooled.wrappedBuffer(response.head(/* keepAlive= */ false), response.body()));
  }

  @Override
  protected boolean hasRoom() {
    return current == null;
  }

  @Override
  protected boolean isBehindLongWait() {
    return longPoll != null
        || (waiting != null
            && loop().clock().monotonicMillis() - currentArrivedMillis
                < waiting.request().waitMillis());
  }

  /** A claim is sent again without its wait, so it still gets a task that it has just taken. */
  @Override
  protected void endLongWait() {
    if (longPoll != null) {
      longPoll.response().complete(longPoll.atItsEnd());
    } else if (waiting != null) {
      cutShort(waiting);
      mayBeApplied = waiting.request().isWrite();
      excuseWait(currentArrivedMillis, waiting.request().waitMillis());
      currentArrivedMillis = loop().clock().monotonicMillis();
      submit(waiting.request().waitingAtMost(0));
    }
  }

  @Override
  protected boolean watchHoldersIn(ByteBuf input) {
    if (pipelined == null) {
      pipelined = new PipelinedHolders(loop().intake());
    }
    pipelined.watch(input, consumedBytes);
    return reader == null; // Otherwise a request's first line has left the input.
  }

  @Override
  protected boolean takeRequest(ByteBuf input) {
    long endBytes = consumedBytes + input.readableBytes();
    try {
      return readAndServe(input);
    } finally {
      consumedBytes = endBytes - input.readableBytes();
      endWatchesIfAnswered();
    }
  }

  private void endWatchesIfAnswered() {
    if (pipelined != null && current == null && reader == null) {
      pipelined.answeredUpTo(consumedBytes);
    }
  }

  private boolean readAndServe(ByteBuf input) {
    if (reader == null) {
      skipLineEnds(input);
      if (!input.isReadable()) {
        return false;
      }
      reader = new RequestReader(inviteBody, isWanted);
    }
    if (reader.heldBytes() == 0) { // The first line stays in the input until it is whole.
      isHead =
          input.readableBytes() >= HEAD.readableBytes()
              && ByteBufUtil.equals(input, input.readerIndex(), HEAD, 0, HEAD.readableBytes());
    }
    try {
      Received received = reader.read(input);
      if (received != null) {
        currentHeadBytes = reader.headBytes();
        reader = null;
        skipLineEnds(input);
        serve(received);
      }

      return received != null;
    } catch (InvalidRequestException e) {
      reader = null;
      // Where the next request begins is unknown, or behind a body that is not worth reading.
      finish(Drop.BROKEN_FRAMING);
      refuse(e);
      return true;
    }
  }

  @Override
  protected int partialRequestBytes() {
    return (reader == null ? 0 : reader.heldBytes())
        + (current == null ? 0 : currentHeadBytes)
        + (awaitingCheck == null ? 0 : awaitingCheck.body().length);
  }

  @Override
  protected void answer(Exchange exchange, Reply reply) {
    if (exchange.waits()) {
      excuseWait(currentArrivedMillis, exchange.request().waitMillis());
    }
    boolean isRefusal = reply.hasFailure() && reply.getPosition() == 0;
    respond(isRefusal && mayBeApplied ? IN_DOUBT : ReplyJson.responseTo(reply));
  }

  @Override
  protected List<Exchange> waitingClaims() {
    return waiting == null ? List.of() : List.of(waiting);
  }

  @Override
  protected boolean owesReplies() {
    return current != null && waiting == null && longPoll == null;
  }

  @Override
  protected boolean hasLongWait() {
    return waiting != null || longPoll != null;
  }

  @Override
  protected void explain(Drop reason) {
    if (reason == Drop.BUFFERS_FULL) {
      noteRefusal(reader == null ? current : reader.head());
    }
    forgetUnfinished();
    respond(reason == Drop.SLOW_REQUEST ? Errors.requestTimeout() : NO_MEMORY);
  }

  @Override
  protected void forgetUnfinished() {
    if (pipelined != null) {
      pipelined.refuseAll();
    }
    if (longPoll != null) {
      longPoll.response().cancel(/* mayInterruptIfRunning= */ false);
    }
    if (reader != null) {
      reader.forget();
    }
    reader = null;
    awaitingCheck = null;
    current = null;
  }

  /** Some clients end a body with a line end, which is no part of a request (RFC 9112, 2.2). */
  private static void skipLineEnds(ByteBuf input) {
    int start = input.forEachByte(ByteProcessor.FIND_NON_CRLF);
    input.readerIndex(start < 0 ? input.writerIndex() : start);
  }

  private void serve(Received received) {
    current = received.head();
    currentArrivedMillis = arrivedMillis();
    if (received.isDiscarded()) {
      loop().metrics().refused(Port.HTTP, ErrorCode.OVERLOADED);
      noteRefusal(current);
      respond(NO_MEMORY);
      return;
    }
    Executor elsewhere = tokenChecks;
    String token = elsewhere == null ? "" : HttpApi.tokenOf(received);
    if (elsewhere == null || token.isEmpty()) {
      route(received);
      return;
    }
    // A signature costs more than a request, and a stampede brings thousands.
    tokenChecks = null;
    awaitingCheck = received;
    String zone = HttpApi.zoneIfHolders(received.head());
    Runnable endWatch = zone == null ? () -> {} : loop().intake().watchUndecoded(zone);
    var _ =
        CompletableFuture.runAsync(() -> gate().expect(token), elsewhere)
            .whenComplete(
                (_, _) -> {
                  later(() -> route(requireNonNull(awaitingCheck)));
                  loop().execute(() -> endCheck(token, zone, endWatch));
                });
  }

  /** A holder that hung up during its token's check must send its command again. */
  private void endCheck(String token, @Nullable String zone, Runnable endWatch) {
    if (zone != null && !hasRouted) {
      try {
        var _ = gate().present(token);
        loop().intake().refused(zone);
      } catch (InvalidRequestException refusal) {
        if (Replies.asksForRetry(refusal.reply().getFailure().getCode())) {
          loop().intake().refused(zone);
        }
      }
    }
    endWatch.run();
  }

  private void route(Received received) {
    hasRouted = true;
    awaitingCheck = null;
    try {
      switch (api.route(received, gate(), loop().bulky())) {
        case HttpRoute.Call(Request request) -> permitAndSubmit(received, ValidRequest.of(request));
        case HttpRoute.Write(byte[] frame) -> permitAndSubmit(received, ValidRequest.of(frame));
        case HttpRoute.Done(Response response) -> respond(response);
        case HttpRoute.Pending(CompletableFuture<Response> future) -> respondOnceDone(future);
        case HttpRoute.LongPoll poll -> {
          longPoll = poll;
          respondOnceDone(poll.response());
        }
      }
    } catch (InvalidRequestException e) {
      refuse(e);
    }
  }

  private void respondOnceDone(CompletableFuture<Response> future) {
    var _ = future.thenAccept(response -> later(() -> respond(response)));
  }

  private void permitAndSubmit(Received received, ValidRequest request)
      throws InvalidRequestException {
    ValidRequest permitted = gate().permit(request.waitingAtMost(LONGEST_WAIT_MILLIS));
    api.checkPromotions(received.head(), permitted);
    submit(permitted);
  }

  private void submit(ValidRequest valid) {
    Exchange exchange = new Exchange(this, valid, currentArrivedMillis);
    waiting = exchange.waits() ? exchange : null;

    backend.submit(valid, loop().begin(exchange));
  }

  private void refuse(InvalidRequestException refusal) {
    Reply reply = refusal.reply();
    loop().metrics().refused(Port.HTTP, reply.getFailure().getCode());
    if (Replies.asksForRetry(reply.getFailure().getCode())) {
      noteRefusal(current);
    }
    respond(ReplyJson.responseTo(reply));
  }

  /** Takes the head of a request that must be sent again, and never reached the backend. */
  private void noteRefusal(@Nullable HttpRequest head) {
    String zone = head == null ? null : HttpApi.zoneIfHolders(head);
    if (zone != null) {
      loop().intake().refused(zone);
    }
  }

  private void respond(Response response) {
    HttpRequest request = current;
    current = null;
    waiting = null;

    mayBeApplied = false;
    longPoll = null;
    endWatchesIfAnswered();
    if (request != null && !HttpUtil.isKeepAlive(request)) {
      finish();
    }
    Response stamped = api.stamped(response, backend.mapVersion());
    byte[] head =
        (request == null ? stamped : OperationId.echo(request, stamped)).head(isServing());
    int bodyBytes = isHead ? 0 : response.body().length;
    output(head.length + bodyBytes).writeBytes(head).writeBytes(response.body(), 0, bodyBytes);
  }
}
