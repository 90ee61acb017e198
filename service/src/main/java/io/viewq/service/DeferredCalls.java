package io.viewq.service;

import static java.util.Comparator.comparingLong;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The calls that were ordered and not decided, until they are sent again. One that its entry had no
 * room for goes after a {@link TimeShare}.
 *
 * <p>One that waits for a job costs next to nothing to defer, so it earns no rest, and its copies
 * would crowd out the job's own entries. It is parked until the job ends. It still tries again,
 * ever more seldom, since a claim may get past a recall before that ends.
 */
final class DeferredCalls {
  /** The pause begins at a millisecond, and doubles up to about a quarter of a second. */
  private static final int MOST_DOUBLINGS = 8;

  /** Each copy goes through the log whole, so the largest calls pause for four seconds. */
  private static final int BYTES_PER_MILLI = 1 << 10;

  private record Parked(Call call, long untilMillis) {}

  private final Predicate<Call> awaitsJob;
  private final Queue<Call> resting = new ArrayDeque<>();
  private final Queue<Parked> parked = new PriorityQueue<>(comparingLong(Parked::untilMillis));

  /** A rest ends only at a tick, so the burst makes up for what it overran. */
  private final TimeShare rest = new TimeShare(Dispatcher.TICK_MILLIS);

  /**
   * Set by the first entry that defers a call, so that other senders cannot put it off for ever.
   */
  private long releaseMillis = Long.MAX_VALUE;

  DeferredCalls(Predicate<Call> awaitsJob) {
    this.awaitsJob = awaitsJob;
  }

  /** A claim has got further if it has cancelled recalled tasks in its way, and needs no job. */
  void add(Call call, boolean hasGotFurther, long nowMillis) {
    if (!hasGotFurther && awaitsJob.test(call)) {
      long pauseMillis = 1L << Math.min(call.countWaitForJob(), MOST_DOUBLINGS);
      pauseMillis = Math.max(pauseMillis, call.request().size() / BYTES_PER_MILLI);
      parked.add(new Parked(call, nowMillis + pauseMillis));
    } else {
      resting.add(call);
    }
  }

  /** Must hear of each entry in which any sender's operation was deferred. */
  void noteEntry(long beganMillis, long endedMillis) {
    rest.noteEntry(beganMillis, endedMillis);
    planRelease();
  }

  /** Must hear of each entry that ran timers, since those end jobs. */
  void noteTimer() {
    parked.removeIf(it -> !awaitsJob.test(it.call()) && resting.add(it.call()));
    planRelease();
  }

  void removeIf(Predicate<Call> matches, Consumer<Call> removed) {
    List<Call> found = new ArrayList<>();
    parked.removeIf(it -> matches.test(it.call()) && found.add(it.call()));
    resting.removeIf(call -> matches.test(call) && found.add(call));
    found.forEach(removed);
  }

  private void planRelease() {
    if (!resting.isEmpty()) {
      releaseMillis = Math.min(releaseMillis, rest.endMillis());
    }
  }

  void releaseIfRested(long nowMillis, Consumer<Call> send) {
    while (!parked.isEmpty() && nowMillis >= parked.element().untilMillis()) {
      send.accept(parked.remove().call());
    }
    if (nowMillis >= releaseMillis) {
      releaseMillis = Long.MAX_VALUE;
      while (!resting.isEmpty()) {
        send.accept(resting.remove());
      }
    }
  }
}
