package io.viewq.node.relay;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewq.api.backend.RoutingRefusals;
import io.viewq.group.Group;
import io.viewq.group.detector.Waits;
import io.viewq.node.peer.BadFrameException;
import io.viewq.node.peer.RelayLinks.End;
import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.WireWriter;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.service.holders.HolderWaits.Scope;
import io.viewq.state.tasks.StoredResult;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/** What a relay link carries: a one-byte kind, an id that the asking node chose, and the rest. */
sealed interface RelayFrame {
  int LONGEST_HEAD_BYTES = 2 + Integer.BYTES + 3 * Long.BYTES;
  long UNSTAMPED = Long.MIN_VALUE;

  /**
   * Passes a request on.
   *
   * @param group the one to give it to. Around a split, two maps may name different ones
   * @param insists whether the replica should take it even though it is not serving
   * @param waitedMillis see {@link io.viewq.service.Caller#waitedMillis}
   * @param stampMillis that of the {@link Stamp} which it answers, or {@link #UNSTAMPED}
   */
  record Ask(
      long id,
      int group,
      boolean insists,
      long waitedMillis,
      long stampMillis,
      ValidRequest request)
      implements RelayFrame {}

  /**
   * Has the request passed on once more, with this reading of the replica's clock. Its time on the
   * link is then known to be no more than has gone by since.
   */
  record Stamp(long id, long millis) implements RelayFrame {}

  /** Says that the caller of a waiting claim has left. */
  record Cancel(long id) implements RelayFrame {}

  /** Carries a reply back, with the number of the group's sequencer, or 0. */
  record Answer(long id, int sequencer, Reply reply) implements RelayFrame {}

  /** Says that the request was given to no replica, so that another node may be tried. */
  record Decline(long id) implements RelayFrame {}

  /** Says for how long the asking node's clients have waited, and whether it will say so again. */
  record Waiting(Waits waits, boolean isLast) implements RelayFrame {
    @Override
    public long id() {
      return 0;
    }
  }

  /**
   * Goes either way on a link of a {@link WaitTree}, which carries nothing else.
   *
   * @param echoMillis a time by the receiver's clock at which it had not yet been sent, or {@link
   *     #UNSTAMPED} in the first
   * @param isLast whether the sender has found a better parent
   */
  record TreeReport(Scope scope, long sentMillis, long echoMillis, boolean isLast, Waits waits)
      implements RelayFrame {
    @Override
    public long id() {
      return 0;
    }
  }

  long id();

  default void sendOn(End link) {
    switch (this) {
      case Ask(
              _,
              int group,
              boolean insists,
              long waitedMillis,
              long stampMillis,
              ValidRequest request) ->
          link.send(
              head(1)
                  .putInt(group)
                  .put((byte) (insists ? 1 : 0))
                  .putLong(waitedMillis)
                  .putLong(stampMillis)
                  .flip(),
              request.frame());
      case Cancel _ -> link.send(head(2).flip(), new byte[0]);
      case Answer(_, int sequencer, Reply reply) -> {
        ByteBuffer head = head(3).putInt(sequencer).flip();
        boolean fits = reply.getSerializedSize() <= link.maxFrameBytes() - head.remaining();
        link.send(head, EncodedEvents.toWire(fits ? reply : RoutingRefusals.REPLY_TOO_LARGE));
      }
      case Decline _ -> link.send(head(4).flip(), new byte[0]);
      case Stamp(_, long millis) -> link.send(head(5).putLong(millis).flip(), new byte[0]);
      case Waiting(Waits waits, boolean isLast) ->
          link.send(head(6).put((byte) (isLast ? 1 : 0)).flip(), bytesOf(waits));
      case TreeReport report ->
          link.send(
              head(report.scope == Scope.CLUSTER ? 7 : 8)
                  .putLong(report.sentMillis)
                  .putLong(report.echoMillis)
                  .put((byte) (report.isLast ? 1 : 0))
                  .flip(),
              bytesOf(report.waits));
    }
  }

  /** Sends an {@link Answer} that has a stored result, which must be small and no refusal. */
  static void sendResult(End link, long id, int sequencer, byte[] result) {
    WireWriter out = new WireWriter();
    StoredResult.writeReply(result, out);
    link.send(head(3, id).putInt(sequencer).flip(), out.toByteArray());
  }

  static RelayFrame decode(ByteBuffer frame) {
    try {
      byte kind = frame.get();
      long id = frame.getLong();
      return switch (kind) {
        case 1 ->
            new Ask(
                id,
                frame.getInt(),
                frame.get() != 0,
                Math.clamp(frame.getLong(), 0, Integer.MAX_VALUE),
                frame.getLong(),
                decodeRequest(frame));
        case 2 -> new Cancel(id);
        case 3 -> new Answer(id, frame.getInt(), Reply.parseFrom(frame));
        case 4 -> new Decline(id);
        case 5 -> new Stamp(id, frame.getLong());
        case 6 -> {
          boolean isLast = frame.get() != 0;
          yield new Waiting(Waits.readFrom(frame), isLast);
        }
        case 7, 8 ->
            new TreeReport(
                kind == 7 ? Scope.CLUSTER : Scope.SITE,
                frame.getLong(),
                frame.getLong(),
                frame.get() != 0,
                Waits.readFrom(frame));
        default -> throw new BadFrameException("it sent a frame of the unknown kind " + kind);
      };
    } catch (BufferUnderflowException | InvalidProtocolBufferException e) {
      throw new BadFrameException("it sent a malformed frame", e);
    }
  }

  /** Validates again: one bad request in a group's log would stop every replica, at every start. */
  private static ValidRequest decodeRequest(ByteBuffer frame) {
    if (frame.remaining() > Group.MAX_MESSAGE_BYTES) {
      throw new BadFrameException("it passed on a request of " + frame.remaining() + " bytes");
    }
    byte[] bytes = new byte[frame.remaining()];
    frame.get(bytes);
    try {
      ValidRequest request = ValidRequest.of(bytes);
      if (request.kind() == Request.KindCase.DESCRIBE_CLUSTER
          || request.kind() == Request.KindCase.ABANDON) {
        throw new BadFrameException("it passed on a request that is for no group");
      }
      return request;
    } catch (InvalidRequestException e) {
      throw new BadFrameException("it passed on an invalid request", e);
    }
  }

  private static byte[] bytesOf(Waits waits) {
    return waits.writeTo(ByteBuffer.allocate(waits.bytes())).array();
  }

  private ByteBuffer head(int kind) {
    return head(kind, id());
  }

  private static ByteBuffer head(int kind, long id) {
    return ByteBuffer.allocate(LONGEST_HEAD_BYTES).put((byte) kind).putLong(id);
  }
}
