package io.viewq.api.connection;

import static java.util.Objects.requireNonNull;

import io.viewq.group.Invariant;
import io.viewq.loop.ReplyBacklog;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.Reply;
import io.viewq.service.Call;
import io.viewq.state.validation.ValidRequest;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The call of a client's connection, which carries its reply back to that connection's thread. */
public final class Exchange extends Call {
  private final ClientConnection connection;
  private final Bearer bearer;
  private final long startNanos = System.nanoTime();
  private final long waitedMillis;
  private final OptionalLong arrivedMillis;
  private volatile boolean abandoned;

  // One of them reaches the loop's thread, through Loop.post.
  private @Nullable Reply reply;
  private byte @Nullable [] result;
  private boolean isPosted;

  /** Whether the connection has answered by itself, so that the real reply is dropped. */
  boolean isCutShort;

  /** Takes when the request arrived, by the monotonic clock. */
  public Exchange(ClientConnection connection, ValidRequest request, long arrivedMillis) {
    super(request);
    this.connection = connection;
    this.bearer = connection.gate().bearer().orElse(Bearer.getDefaultInstance());
    InputDate input = connection.inputDate();
    // A pause too short to be noticed is long enough for a client to give up and open another.
    boolean isBare = request.isBareOpening();
    this.waitedMillis =
        Math.max(input.waitedMillis(arrivedMillis), isBare ? input.silentMillis() : 0);
    this.arrivedMillis =
        isBare
            ? OptionalLong.of(Math.min(arrivedMillis, input.lastByteMillis()))
            : OptionalLong.empty();
    if (isBare && input.hasHungUp()) {
      abandoned = true;
    }
  }

  @Override
  protected void send(Reply given) {
    reply = connection.loop().backlog().add(given, substitute());
    post();
  }

  @Override
  protected void sendStored(byte[] given) {
    if (connection.loop().backlog().tryAdd(given)) {
      result = given;
    } else {
      reply = substitute();
    }
    post();
  }

  @Override
  protected boolean hasLeft() {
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

  ClientConnection connection() {
    return connection;
  }

  /** Returns the token that the request came with. The connection's may change. */
  public Bearer bearer() {
    return bearer;
  }

  Verb verb() {
    return Verb.of(request());
  }

  public long startNanos() {
    return startNanos;
  }

  /** Returns the error that takes the place of a reply for which there is no memory. */
  Reply substitute() {
    return ReplyBacklog.substituteFor(request().mayChangeState());
  }

  /**
   * Hands the answer over if it is a stored result, and lets go of it: an exchange may be kept for
   * long. Otherwise {@link #takeReply} has it.
   */
  byte @Nullable [] takeResult() {
    unlist();
    byte[] taken = result;
    if (taken != null) {
      result = null;
      connection.loop().backlog().remove(taken);
    }
    return taken;
  }

  Reply takeReply() {
    Reply taken = requireNonNull(reply);
    reply = null;
    connection.loop().backlog().remove(taken);
    return taken;
  }

  private void post() {
    Invariant.check(!isPosted, "A request got a second reply");
    isPosted = true;
    connection.loop().post(this);
  }
}
