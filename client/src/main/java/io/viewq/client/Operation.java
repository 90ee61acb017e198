package io.viewq.client;

import io.viewq.client.engine.Engine;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import java.util.function.Function;

/**
 * A call that changes a zone. It is applied once, however often it is sent or started. After an
 * {@link OutcomeUnknownException} or a cancelled future, a further run never applies it: it gives
 * the original result, or fails as {@code OPERATION_ABORTED}.
 */
public final class Operation<T> extends Call<T> {
  private static final Reply LOST_SINCE =
      Replies.failure(
          ErrorCode.STALE_TOKEN,
          "The lease was extended, but the claim has ended since. Stop work on the task.");

  Operation(Engine engine, NumberedOnce request, Function<Reply, T> result) {
    super(engine, request, Operation::unlessExtendedAndLost, result);
  }

  // A device extends its lease in order to know that it may move.
  private static Reply unlessExtendedAndLost(Reply reply) {
    if (reply.hasChanged() && reply.getRevokedCount() > 0) {
      throw ViewqException.of(LOST_SINCE.toBuilder().addAllRevoked(reply.getRevokedList()).build());
    }
    return reply;
  }

  /**
   * Takes it out of its session's order, like a waiting claim: it waits for no other operation, and
   * holds none up while it is refused. Call this before it is started.
   */
  public Operation<T> unordered() {
    fate().leaveOrder();
    return this;
  }

  /** Whether a node has refused a copy as {@code OVERLOADED}, which the client then retries. */
  public boolean wasTurnedAway() {
    return fate().wasTurnedAway();
  }

  /**
   * Returns the operation's ID, also before it is sent. An application that saves it first can ask
   * {@link Zone#resolve} what happened, even after its own restart.
   */
  public OperationId id() {
    return OperationId.of(request().getWrite());
  }
}
