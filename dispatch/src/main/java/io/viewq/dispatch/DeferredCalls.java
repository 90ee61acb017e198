package io.viewq.dispatch;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** The calls that their entry had no room for, until they are sent again after a {@link Rest}. */
final class DeferredCalls {
  private final Queue<Call> calls = new ArrayDeque<>();

  /** A rest ends only at a tick, so the burst makes up for what it overran. */
  private final Rest rest = new Rest(Dispatcher.TICK_MILLIS);

  /**
   * Set by the first entry that defers a call, so that other senders cannot put it off for ever.
   */
  private long releaseMillis = Long.MAX_VALUE;

  void add(Call call) {
    calls.add(call);
  }

  /** Must hear of each entry in which any sender's operation was deferred. */
  void noteEntry(long beganMillis, long endedMillis) {
    rest.noteEntry(beganMillis, endedMillis);
    if (!calls.isEmpty()) {
      releaseMillis = Math.min(releaseMillis, rest.endMillis());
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
