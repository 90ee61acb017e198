package io.viewq.api.connection;

import static java.util.Objects.requireNonNull;

import io.viewq.group.Invariant;
import io.viewq.loop.ReplyBacklog;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.service.Caller;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One request in flight, which carries its reply back to its connection's thread. */
public final class Exchange implements Caller {
  private static final int OVERHEAD_BYTES = 512;

  private final ClientConnection connection;
  private final Request request;
  private final Verb verb;
  private final Bearer bearer;
  private final long startNanos = System.nanoTime();
  private final long waitedMillis;
  private final OptionalLong arrivedMillis;
  private volatile boolean abandoned;

  // Both reach the loop's thread through Loop.post.
  private @Nullable Reply reply;
  @Nullable Exchange link;

  /** Whether the connection has answered by itself, so that the real reply is dropped. */
  boolean isCutShort;

  /** Takes when the request arrived, by the monotonic clock. */
  public Exchange(ClientConnection connection, Request request, long arrivedMillis) {
    this.connection = connection;
    this.request = request;
    this.verb = Verb.of(request);
    this.bearer = connection.gate().bearer().orElse(Bearer.getDefaultInstance());
    InputDate input = connection.inputDate();
    // A pause too short to be noticed is long enough for a client to give up and open another.
    boolean isBare = Requests.isBareOpening(request);
    this.waitedMillis =
        Math.max(input.waitedMillis(arrivedMillis), isBare ? input.silentMillis() : 0);
    this.arrivedMillis =
        isBare
            ? OptionalLong.of(Math.min(arrivedMillis, input.lastByteMillis()))
            : OptionalLong.empty();
    this.abandoned = isBare && input.hasHungUp();
  }

  @Override
  public void reply(Reply reply) {
    Invariant.check(this.reply == null, "A request got a second reply");
    this.reply = connection.loop().backlog().add(reply, ReplyBacklog.substituteFor(request));
    connection.loop().post(this);
  }

  @Override
  public boolean isGone() {
    return abandoned || connection.isUnreachable();
  }

  @Override
  public long waitedMillis() {
    return waitedMillis;
  }

  @Override
  public OptionalLong arrivedMillis() {
    return arrivedMillis;
  }

  @Override
  public boolean hasRoomFor(int replyBytes) {
    Loop loop = connection.loop();
    return loop.backlog().hasRoomFor(replyBytes) && loop.buffers().hasRoomFor(replyBytes, 0);
  }

  public void abandon() {
    abandoned = true;
  }

  public Request request() {
    return request;
  }

  /** Whether it is a claim that may wait, and so stay in flight for a long time. */
  public boolean waits() {
    return verb == Verb.WAITING_CLAIM || verb == Verb.WAITING_READ_EVENTS;
  }

  ClientConnection connection() {
    return connection;
  }

  /** Returns the token that the request came with. The connection's may change. */
  public Bearer bearer() {
    return bearer;
  }

  /** Returns about how much it holds from its reply until that is taken. */
  long heapBytes() {
    return OVERHEAD_BYTES
        + Requests.decodedBytes(request)
        + (long) requireNonNull(reply).getSerializedSize();
  }

  Verb verb() {
    return verb;
  }

  public long startNanos() {
    return startNanos;
  }

  /** Hands the reply over, once, and lets go of it: an exchange may be kept for long. */
  Reply takeReply() {
    Reply taken = requireNonNull(reply);
    reply = Reply.getDefaultInstance();
    connection.loop().backlog().remove(taken);
    return taken;
  }
}
