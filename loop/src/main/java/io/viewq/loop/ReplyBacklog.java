package io.viewq.loop;

import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;

/**
 * Bounds the large replies that wait for the thread that sends them, since small requests can have
 * them built faster than they can be sent. Small ones take no more than their requests did. Any
 * thread may call it.
 */
public final class ReplyBacklog {
  private static final int UNCOUNTED_BYTES = 1 << 10;

  /** What the objects of one task or queue take of the heap, beside their text. */
  private static final int ENTRY_BYTES = 192;

  private static final int RETRY_AFTER_MILLIS = 100;

  /** A write has been applied by now, so "not applied" would be a lie. Its retry is replayed. */
  private static final Reply RESULT_DROPPED =
      Replies.failure(
          ErrorCode.OUTCOME_UNKNOWN,
          "This node has too many large replies to send, and dropped this one. Retry with the same operation ID.");

  private static final Reply READ_DROPPED =
      Replies.retryAfter(
          RETRY_AFTER_MILLIS,
          ErrorCode.OVERLOADED,
          "This node has too many large replies to send. Ask again soon, or ask for less.");

  private final SharedBudget budget;

  public ReplyBacklog(long limitBytes) {
    budget = new SharedBudget(limitBytes);
  }

  public static boolean isLarge(Reply reply) {
    return reply.getSerializedSize() > UNCOUNTED_BYTES;
  }

  public static boolean isLarge(byte[] result) {
    return result.length > UNCOUNTED_BYTES;
  }

  /** Returns the error that takes the place of a reply for which there is no memory. */
  public static Reply substituteFor(boolean mayChangeState) {
    return mayChangeState ? RESULT_DROPPED : READ_DROPPED;
  }

  public boolean hasRoomFor(int replyBytes) {
    return budget.hasRoomFor(replyBytes, 0);
  }

  /** Returns what to send: the reply, or its substitute if there is no room for it. */
  public Reply add(Reply reply, Reply substitute) {
    return !isLarge(reply) || budget.tryTake(decodedBytes(reply)) ? reply : substitute;
  }

  /** Takes what {@link #add} returned, once the sending thread has encoded or dropped it. */
  public void remove(Reply reply) {
    if (isLarge(reply)) {
      budget.giveBack(decodedBytes(reply));
    }
  }

  /** Returns whether there is room for a result in its stored form, and takes it. */
  public boolean tryAdd(byte[] result) {
    return !isLarge(result) || budget.tryTake(result.length);
  }

  public void remove(byte[] result) {
    if (isLarge(result)) {
      budget.giveBack(result.length);
    }
  }

  /** A list of 50,000 queues takes several times its encoded size. */
  private static long decodedBytes(Reply reply) {
    int entries =
        switch (reply.getKindCase()) {
          case ENQUEUED -> reply.getEnqueued().getTasksCount();
          case CLAIMS -> reply.getClaims().getTasksCount();
          case COMPLETED -> reply.getCompleted().getNext().getTasksCount();
          case SESSION_OPENED -> reply.getSessionOpened().getHeldCount();
          case WORKER -> reply.getWorker().getHeldCount();
          case QUEUES -> reply.getQueues().getQueuesCount();
          case TASKS -> reply.getTasks().getTasksCount();
          case FOUND -> reply.getFound().getQueuesCount() + reply.getFound().getTasksCount();
          case HISTORY -> reply.getHistory().getEventsCount();
          case EVENTS -> EncodedEvents.countIn(reply.getEvents());
          default -> 0;
        };
    return reply.getSerializedSize() + (long) ENTRY_BYTES * entries;
  }
}
