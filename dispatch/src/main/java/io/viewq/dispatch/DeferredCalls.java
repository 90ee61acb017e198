package io.viewq.dispatch;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The calls that their entry had no room for, until they are sent again after a {@link Rest}.
 *
 * <p>A call that waits for a job costs next to nothing to defer, so it earns no rest. But only
 * timer messages carry a job on, and a sequencer that lags sends none. Copies at the network's pace
 * would keep it behind for ever, so they are slowed while a timer message is overdue.
 */
final class DeferredCalls {
  /** A sequencer that only rests sends its next timer message sooner than this. */
  private static final long TIMER_OVERDUE_MILLIS = 2 * Rest.LONGEST_MILLIS;

  private final Queue<Call> calls = new ArrayDeque<>();

  /** A rest ends only at a tick, so the burst makes up for what it overran. */
  private final Rest rest = new Rest(Dispatcher.TICK_MILLIS);

  /**
   * Set by the first entry that defers a call, so that other senders cannot put it off for ever.
   */
  private long releaseMillis = Long.MAX_VALUE;

  /** When a call was first deferred while the next timer message was due. */
  private long timerAwaitedSinceMillis = Long.MAX_VALUE;

  void add(Call call) {
    calls.add(call);
  }

  /** Must hear of each entry in which any sender's operation was deferred. */
  void noteEntry(long beganMillis, long endedMillis, boolean isTimerDue) {
    rest.noteEntry(beganMillis, endedMillis);
    timerAwaitedSinceMillis =
        isTimerDue ? Math.min(timerAwaitedSinceMillis, endedMillis) : Long.MAX_VALUE;
    if (!calls.isEmpty()) {
      boolean isTimerOverdue = timerAwaitedSinceMillis <= endedMillis - TIMER_OVERDUE_MILLIS;
      long restEndMillis = isTimerOverdue ? endedMillis + Rest.LONGEST_MILLIS : rest.endMillis();
      releaseMillis = Math.min(releaseMillis, restEndMillis);
    }
  }

  /** Must hear of each entry that ran timers. */
  void noteTimer() {
    timerAwaitedSinceMillis = Long.MAX_VALUE;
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
