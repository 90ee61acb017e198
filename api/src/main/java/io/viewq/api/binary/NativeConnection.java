package io.viewq.api.binary;

import static io.viewq.state.validation.InvalidRequestException.invalid;
import static io.viewq.state.validation.InvalidRequestException.tooLarge;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.socket.SocketChannel;
import io.viewq.api.backend.Backend;
import io.viewq.api.backend.WrongCluster;
import io.viewq.api.connection.BulkyRequests;
import io.viewq.api.connection.ClientConnection;
import io.viewq.api.connection.Drop;
import io.viewq.api.connection.Exchange;
import io.viewq.api.connection.Loop;
import io.viewq.api.connection.Port;
import io.viewq.cluster.security.Gate;
import io.viewq.cluster.security.TokenGrant;
import io.viewq.protocol.Framing;
import io.viewq.protocol.Limits;
import io.viewq.protocol.Replies;
import io.viewq.protocol.WireWriter;
import io.viewq.protocol.wire.Authenticate;
import io.viewq.protocol.wire.DescribeCluster;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.state.tasks.StoredResult;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.RequestParser;
import io.viewq.state.validation.ValidRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One connection of the native protocol, with many requests in flight. */
public final class NativeConnection extends ClientConnection {
  private static final int BYTES_IN_FLIGHT = 4 * Limits.REQUEST_BYTES;
  private static final int RETRY_AFTER_MILLIS = 1_000;

  /** The {@code id} of a failure that concerns the connection, or a frame without a legible id. */
  private static final long NO_REQUEST = 0;

  /** A token and the map, and then the request for which the client has come. */
  private static final int OPENING_STEPS = 3;

  private static final int THROTTLED_RETRY_AFTER_MILLIS = 100;
  private static final Reply THROTTLED =
      Replies.retryAfter(
          THROTTLED_RETRY_AFTER_MILLIS,
          ErrorCode.OVERLOADED,
          "The session sends more than its group gets through. Pause, and retry the same ID.");

  private static final Reply NO_MEMORY =
      overloaded("The node has no memory left for large requests. Try again.");

  private static final Reply NO_TIME = overloaded(BulkyRequests.REFUSAL);

  private static final Reply TOO_SLOW =
      Replies.failure(
          ErrorCode.TOO_LARGE,
          "The link is too slow for a request of this size. Send fewer tasks at once.");

  private final Backend backend;

  /**
   * These take no room from other requests, or they could keep out the very enqueue or {@code
   * abandon} that would end their wait.
   */
  private final WaitingClaims waiting = new WaitingClaims();

  private final Throttles throttles;
  private final Watchers watchers;
  private final Descriptions descriptions;
  private final long number;

  private int requestsInFlight;
  private long bytesInFlight;
  private boolean greeted;
  private int openingStepsLeft = OPENING_STEPS;
  private long bytesToSkip;

  /** All connections of the loop have the same throttles and watchers. */
  public NativeConnection(
      SocketChannel channel,
      Loop loop,
      Gate gate,
      Throttles throttles,
      Watchers watchers,
      Descriptions descriptions,
      Backend backend) {
    super(channel, loop, Port.NATIVE, gate);
    this.throttles = throttles;
    this.watchers = watchers;
    this.descriptions = descriptions;
    this.number = throttles.enrol();
    this.backend = backend;
  }

  /** Returns all that a client without TLS gets from a port that has it. */
  public static byte[] plainTextRefusal() {
    Reply refusal =
        Replies.failure(
            ErrorCode.UNAUTHENTICATED,
            "This cluster needs TLS and a token. Give the client its ca.pem and a token.");
    ReplyFrame frame = new ReplyFrame(NO_REQUEST, 0, refusal);
    ByteBuf bytes = Unpooled.buffer(Integer.BYTES + frame.size()).writeInt(Framing.PREAMBLE);
    frame.writeTo(bytes);
    return ByteBufUtil.getBytes(bytes);
  }

  @Override
  protected boolean hasRoom() {
    return requestsInFlight < loop().limits().requestsInFlight() && bytesInFlight < BYTES_IN_FLIGHT;
  }

  @Override
  protected boolean takeRequest(ByteBuf input) {
    if (bytesToSkip > 0) {
      return skip(input);
    }
    if (input.readableBytes() < Integer.BYTES) {
      return false;
    }
    if (!greeted) {
      greet(input.readInt());
      return true;
    }
    long length = input.getUnsignedInt(input.readerIndex());
    int needed = length > Frames.MAX_BYTES ? Frames.ID_BYTES : (int) length;
    if (input.readableBytes() < Integer.BYTES + needed) {
      return false;
    }
    if (!backend.mayAdmit(needed) && refuseUnfinished(input, Drop.BUFFERS_FULL)) {
      return true;
    }
    byte[] frame = ByteBufUtil.getBytes(input, input.readerIndex() + Integer.BYTES, needed);
    input.skipBytes(Integer.BYTES + needed);
    bytesToSkip = length - needed;
    try {
      if (bytesToSkip > 0) {
        throw tooLarge(
            "The frame has %s bytes, and a request may have %s. Split it."
                .formatted(length, Limits.REQUEST_BYTES));
      }
      if (mayDecode(frame)) {
        ValidRequest valid = check(frame);
        if (valid != null
            && !(hasLittleOldInput() && valid.isWrite() && Frames.abandon(input, valid.id()))) {
          serve(valid);
        }
      } else {
        noteRefusal(frame);
        refuse(Frames.idOf(frame), NO_TIME);
      }
    } catch (InvalidRequestException e) {
      refuse(Frames.idOf(frame), e.reply());
    }
    return true;
  }

  @Override
  protected int partialRequestBytes() {
    return Long.signum(bytesToSkip);
  }

  @Override
  protected boolean refuseUnfinished(ByteBuf input, Drop reason) {
    if (!greeted || bytesToSkip > 0 || input.readableBytes() < Integer.BYTES + Frames.ID_BYTES) {
      return false;
    }
    long id =
        Frames.idOf(
            ByteBufUtil.getBytes(input, input.readerIndex() + Integer.BYTES, Frames.ID_BYTES));
    if (id == NO_REQUEST) {
      return false;
    }
    bytesToSkip = input.readUnsignedInt();
    if (reason == Drop.BUFFERS_FULL) {
      int known =
          (int) Math.min(Math.min(bytesToSkip, input.readableBytes()), Frames.ENVELOPE_BYTES);
      noteRefusal(ByteBufUtil.getBytes(input, input.readerIndex(), known));
    }
    skip(input);
    refuse(id, reason == Drop.SLOW_REQUEST ? TOO_SLOW : NO_MEMORY);
    return true;
  }

  @Override
  protected void answer(Exchange exchange, byte[] result) {
    settle(exchange, Reply.getDefaultInstance());
    WireWriter out = loop().replyWriter();
    StoredResult.writeReply(result, out);
    write(exchange.request().id(), sequencerOf(exchange), out);
  }

  @Override
  protected void answer(Exchange exchange, Reply reply) {
    settle(exchange, reply);
    write(exchange.request().id(), sequencerOf(exchange), reply);
    if (reply.getFailure().getCode() == ErrorCode.UNAUTHENTICATED) {
      gate().noteRefusalOf(exchange.bearer());
      finish(Drop.UNAUTHENTICATED);
    }
  }

  @Override
  protected List<Exchange> waitingClaims() {
    return waiting.all();
  }

  @Override
  protected boolean owesReplies() {
    return requestsInFlight > 0;
  }

  @Override
  protected boolean hasLongWait() {
    return waiting.size() > 0;
  }

  @Override
  protected boolean isOpening() {
    return openingStepsLeft > 0;
  }

  @Override
  protected void explain(Drop reason) {
    if (reason == Drop.BUFFERS_FULL && !gate().isStranger()) {
      loop().intake().refused(null);
    }
    if (greeted) {
      refuse(
          NO_REQUEST,
          reason == Drop.SLOW_REQUEST
              ? invalid("The rest of a frame did not arrive in time. Connect again.").reply()
              : NO_MEMORY);
    }
  }

  @Override
  protected void askToMove() {
    if (greeted && isServing()) {
      write(NO_REQUEST, 0, Reply.newBuilder().setLeaving(true).build());
    }
  }

  @Override
  protected void forgetUnfinished() {
    watchers.forget(this);
  }

  void tellOfDoubt(int node) {
    later(
        () -> {
          if (isServing()) {
            write(NO_REQUEST, 0, Reply.newBuilder().setDoubted(node).build());
          }
        });
  }

  /** Answers with this node's preamble in any case, so that a client can tell what is wrong. */
  private void greet(int preamble) {
    output(Integer.BYTES).writeInt(Framing.PREAMBLE);
    greeted = true;
    if (preamble != Framing.PREAMBLE) {
      finish(Drop.BROKEN_FRAMING);
    }
  }

  private boolean skip(ByteBuf input) {
    int skipped = (int) Math.min(bytesToSkip, input.readableBytes());
    input.skipBytes(skipped);
    bytesToSkip -= skipped;
    return bytesToSkip == 0;
  }

  /** A refusal needs the request's id. */
  private boolean mayDecode(byte[] frame) {
    return frame.length <= BulkyRequests.SMALL_BYTES
        || loop().bulky().admit(Frames.envelopeOf(frame))
        || Frames.idOf(frame) == NO_REQUEST;
  }

  /** Takes the start of a frame that is refused for load, undecoded. */
  private void noteRefusal(byte[] frame) {
    BulkyRequests.Envelope envelope = Frames.envelopeOf(frame);
    if (envelope.isHolders() && !gate().isStranger()) {
      loop().intake().refused(envelope.zone().isEmpty() ? null : envelope.zone());
    }
  }

  /** Returns null if it has refused the request. A stranger's is refused unchecked. */
  private @Nullable ValidRequest check(byte[] frame) throws InvalidRequestException {
    ValidRequest write = gate().isStranger() ? null : ValidRequest.ofUsualWrite(frame);
    if (write != null) {
      openingStepsLeft = 0;
      return write;
    }
    Request request = RequestParser.parse(frame);
    openingStepsLeft = request.getZone().isEmpty() ? Math.max(0, openingStepsLeft - 1) : 0;
    try {
      var _ = request.hasAuthenticate() ? authenticate(request.getAuthenticate()) : gate().grant();
      return ValidRequest.of(request);
    } catch (InvalidRequestException e) {
      loop().intake().answered(request, e.reply());
      refuse(request.getId(), e.reply());
      return null;
    }
  }

  private void serve(ValidRequest valid) {
    try {
      switch (valid.kind()) {
        case AUTHENTICATE -> write(valid.id(), 0, Reply.getDefaultInstance());
        case ABANDON -> abandon(valid.request().getAbandon().getId());
        case DESCRIBE_CLUSTER -> describe(valid);
        default -> submit(new Exchange(this, gate().permit(valid), arrivedMillis()));
      }
    } catch (InvalidRequestException e) {
      loop().intake().answered(valid.request(), e.reply());
      refuse(valid.id(), e.reply());
    }
  }

  private void describe(ValidRequest valid) {
    DescribeCluster question = valid.request().getDescribeCluster();
    if (question.getWatchedNode() > 0) {
      watchers.add(this, question.getWatchedNode());
    }
    answerAtOnce(track(new Exchange(this, valid, arrivedMillis())), descriptions.answer(question));
  }

  private void submit(Exchange exchange) throws InvalidRequestException {
    ValidRequest request = exchange.request();
    if (exchange.waits()) {
      startWaiting(exchange);
    } else if (isThrottled(exchange)) {
      if (request.isHolders()) {
        loop().intake().refused(request.zone());
      }
      refuse(request.id(), THROTTLED);
    } else {
      backend.submit(request, loop().begin(track(exchange)));
    }
  }

  private TokenGrant authenticate(Authenticate request) throws InvalidRequestException {
    String objection =
        WrongCluster.objectionTo(request.getClusterId(), backend.clusterMap().getClusterId());
    if (objection != null) {
      throw new InvalidRequestException(ErrorCode.UNAUTHENTICATED, objection);
    }
    return gate().present(request.getToken());
  }

  private boolean isThrottled(Exchange exchange) {
    return !throttles.isEmpty()
        && isThrottleable(exchange)
        && !throttles.admit(senderOf(exchange), exchange.startNanos());
  }

  private void report(Exchange exchange, Reply reply) {
    if ((reply.hasFailure() || !throttles.isEmpty()) && isThrottleable(exchange)) {
      throttles.answered(senderOf(exchange), reply, exchange.startNanos(), System.nanoTime());
    }
  }

  private Throttles.Sender senderOf(Exchange exchange) {
    return Throttles.Sender.of(number, exchange.request());
  }

  /**
   * Refusing a write that names its predecessor would waste all those behind it. Its sender has to
   * hold them back after any refusal, and so cannot flood.
   */
  private static boolean isThrottleable(Exchange exchange) {
    ValidRequest request = exchange.request();
    return request.isWrite() && request.after() == 0 && !exchange.waits();
  }

  /** Gives back the room that an exchange took on this connection. */
  private void settle(Exchange exchange, Reply reply) {
    ValidRequest request = exchange.request();
    if (!exchange.waits()) {
      requestsInFlight--;
      bytesInFlight -= request.size();
      report(exchange, reply);
    } else if (exchange.equals(waiting.get(request.id()))) {
      waiting.remove(request.id());
    }
  }

  private int sequencerOf(Exchange answered) {
    return answered.request().zone().isEmpty() ? 0 : backend.sequencerOf(answered);
  }

  private Exchange track(Exchange exchange) {
    requestsInFlight++;
    bytesInFlight += exchange.request().size();
    return exchange;
  }

  private void startWaiting(Exchange exchange) throws InvalidRequestException {
    long id = exchange.request().id();
    if (waiting.get(id) != null) {
      throw invalid("Another claim is waiting under this `id`. Give each request its own.");
    }
    if (waiting.size() >= loop().limits().waitingClaims()) {
      refuse(id, overloaded("Too many claims wait on this connection. Open another."));
      return;
    }
    waiting.put(id, exchange);
    backend.submit(exchange.request(), loop().begin(exchange));
  }

  private void abandon(long id) {
    Exchange claim = waiting.remove(id);
    if (claim != null) {
      claim.abandon();
    }
  }

  private void refuse(long id, Reply failure) {
    loop().metrics().refused(Port.NATIVE, failure.getFailure().getCode());
    write(id, 0, failure);
    if (failure.getFailure().getCode() == ErrorCode.UNAUTHENTICATED) {
      finish(Drop.UNAUTHENTICATED);
    }
  }

  private void write(long id, int sequencer, Reply reply) {
    ByteString pong = descriptions.encodingOf(reply);
    if (pong != null) {
      write(id, sequencer, loop().replyWriter().encoded(pong));
    } else {
      ReplyFrame frame = new ReplyFrame(id, sequencer, reply);
      frame.writeTo(output(frame.size()));
    }
  }

  private void write(long id, int sequencer, WireWriter reply) {
    reply
        .numberUnlessZero(Reply.ID_FIELD_NUMBER, id)
        .numberUnlessZero(Reply.SEQUENCER_FIELD_NUMBER, sequencer);
    int size = reply.size();
    output(Integer.BYTES + size).writeInt(size).writeBytes(reply.array(), 0, size);
  }

  private static Reply overloaded(String message) {
    return Replies.retryAfter(RETRY_AFTER_MILLIS, ErrorCode.OVERLOADED, message);
  }
}
