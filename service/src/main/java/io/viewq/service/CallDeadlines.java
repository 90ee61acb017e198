package io.viewq.service;

import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.state.validation.ValidRequest;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.LongConsumer;

/**
 * Answers a node's overdue calls where their dispatcher has not. A dispatcher knows more of a
 * call's fate, and so gets a moment to answer first. But a full or stalled disk may block its
 * thread. Any thread may call this.
 */
public final class CallDeadlines {
  /** How often the host calls {@link #sweep}, on a thread that no disk can block. */
  public static final int PERIOD_MILLIS = 100;

  /** With the period, this ends before a node that passed the request on gives up. */
  private static final long GRACE_MILLIS = 350;

  private static final String HELD_UP = "This node's replica of the zone's group is held up. ";

  /** For a call that its dispatcher has not seen in time, and will never send. */
  static final Reply UNSEEN =
      Replies.retryAfter(200, ErrorCode.OVERLOADED, HELD_UP + "Ask again, or another node.");

  private static final Reply MAY_BE_APPLIED =
      Replies.failure(
          ErrorCode.OUTCOME_UNKNOWN,
          HELD_UP + "The request may yet be applied. Retry the same ID on another node.");

  /** For the calls that no client's thread has read. */
  private final CallList others = new CallList((_, _, _) -> {});

  private final Set<CallList> lists = new CopyOnWriteArraySet<>();

  static Reply refusalOfTaken(ValidRequest request) {
    return request.mayChangeState() ? MAY_BE_APPLIED : UNSEEN;
  }

  /** Takes a call that has just been offered, before its dispatcher can see it. */
  public void watch(Call call) {
    CallList list = call.list == null ? others : call.list;
    call.list = list;
    if (!list.isSwept) {
      lists.add(list);
      list.isSwept = true;
    }
    list.addOffered(call);
  }

  /** Tells {@code heldUp} for how long each call that it answers has been with its replica. */
  public void sweep(long nowMillis, LongConsumer heldUp) {
    for (CallList list : lists) {
      for (Call call : list.owedAndOverdueAt(nowMillis - GRACE_MILLIS)) {
        if (call.answerHeldUp()) {
          heldUp.accept(nowMillis - call.offeredMillis());
        }
      }
    }
  }
}
