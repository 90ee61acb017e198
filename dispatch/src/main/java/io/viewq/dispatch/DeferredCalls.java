package io.viewq.dispatch;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The calls that their entry had no room for, until they are sent again.
 *
 * <p>Their messages are tiny and their work is not, so no window of bytes holds them back. Sent
 * again at once, they would go at this replica's full speed, and any slower replica would fall
 * behind for as long as they took, with all its clients. So such entries get half of the time.
 */
final class DeferredCalls {
  /** A stall of this replica must not keep its calls waiting as long again. */
  private static final long LONGEST_REST_MILLIS = 250;

  private final Queue<Call> calls = new ArrayDeque<>();
  private long restUntilMillis = Long.MIN_VALUE;

  /**
   * Set by the first entry that defers a call, so that other senders cannot put it off for ever.
   */
  private long releaseMillis = Long.MAX_VALUE;

  void add(Call call) {
    calls.add(call);
  }

  /** Must hear of each entry in which any sender's operation was deferred. */
  void noteEntry(long beganMillis, long endedMillis) {
    // A rest ends only at a tick, so what it overran is made up for.
    long fromMillis = Math.max(restUntilMillis, beganMillis - Dispatcher.TICK_MILLIS);
    restUntilMillis =
        Math.min(fromMillis + 2 * (endedMillis - beganMillis), endedMillis + LONGEST_REST_MILLIS);
    if (!calls.isEmpty()) {
      releaseMillis = Math.min(releaseMillis, restUntilMillis);
    }
  }

  void releaseIfRested(long nowMillis, Consumer<Call> send) {
    if (nowMillis >= releaseMillis) {
      releaseMillis = Long.MAX_VALUE;
      while (!calls.isEmpty()) {
        send.accept(calls.remove());
      }
    }
  }
}
