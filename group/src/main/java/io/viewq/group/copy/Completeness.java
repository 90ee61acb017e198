package io.viewq.group.copy;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;

/** Tells when a copy last held all that a serving replica called stable. Times are monotonic. */
final class Completeness {
  /** The goals that are kept are this part of the lag apart, which is then its precision. */
  private static final int SPACING_SHARE = 32;

  private static final int MOST_GOALS = 256;

  private record Pending(long index, long asOfMillis) {}

  private final Deque<Pending> pending = new ArrayDeque<>();
  private OptionalLong completeAtMillis;

  Completeness(OptionalLong completeAtMillis) {
    this.completeAtMillis = completeAtMillis;
  }

  OptionalLong completeAtMillis() {
    return completeAtMillis;
  }

  /** Notes that the entries up to the index were all at that time. */
  void expect(long index, long asOfMillis) {
    // An earlier goal that is no nearer would tell nothing more.
    pending.removeIf(goal -> goal.index >= index && goal.asOfMillis <= asOfMillis);
    Pending last = pending.peekLast();
    long lagMillis = last == null ? 0 : asOfMillis - pending.element().asOfMillis;
    if (last == null
        || (asOfMillis - last.asOfMillis > lagMillis / SPACING_SHARE
            && pending.size() < MOST_GOALS)) {
      pending.add(new Pending(index, asOfMillis));
    }
  }

  void reached(long index) {
    while (!pending.isEmpty() && pending.element().index <= index) {
      long asOfMillis = pending.remove().asOfMillis;
      completeAtMillis = OptionalLong.of(Math.max(asOfMillis, completeAtMillis.orElse(asOfMillis)));
    }
  }

  /** Indexes mean nothing across two histories. */
  void forgetGoals() {
    pending.clear();
  }
}
