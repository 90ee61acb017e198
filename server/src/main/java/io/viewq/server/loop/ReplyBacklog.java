package io.viewq.server.loop;

import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;

/**
 * Bounds the large replies that wait for the thread that sends them, since small requests can have
 * them built faster than they can be sent. Small ones are bounded by the requests in flight. Any
 * thread may call it.
 */
public final class ReplyBacklog {
  private static final int UNCOUNTED_BYTES = 16 << 10;

  /** A write has been applied by now, so "not applied" would be a lie. Its retry is replayed. */
  private static final Reply DROPPED =
      Replies.failure(
          ErrorCode.OUTCOME_UNKNOWN,
          "This node has too many large replies to send, and dropped this one. Retry with the same operation ID.");

  private final Budget budget;

  public ReplyBacklog(long limitBytes) {
    budget = new Budget(limitBytes);
  }

  /** Returns what to send: the reply, or an error if there is no room for it. */
  public Reply add(Reply reply) {
    int bytes = reply.getSerializedSize();
    return bytes <= UNCOUNTED_BYTES || budget.tryTake(bytes) ? reply : DROPPED;
  }

  /** Takes what {@link #add} returned, once the sending thread has it. */
  public void remove(Reply reply) {
    if (reply.getSerializedSize() > UNCOUNTED_BYTES) {
      budget.giveBack(reply.getSerializedSize());
    }
  }
}
