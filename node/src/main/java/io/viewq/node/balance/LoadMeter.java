package io.viewq.node.balance;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Turns readings of one group's position, which rises by one for each write, into its load. */
final class LoadMeter {
  private final Deque<Double> rates = new ArrayDeque<>();
  private long lastPeriod = Long.MIN_VALUE;
  private long lastMillis;
  private long lastPosition;

  /** A period without a reading begins the count anew, and so does a position that falls. */
  void read(long period, long nowMillis, long position) {
    if (period != lastPeriod + 1 || nowMillis <= lastMillis || position < lastPosition) {
      rates.clear();
    } else {
      rates.add((position - lastPosition) * 1e3 / (nowMillis - lastMillis));
    }
    if (rates.size() > Load.PERIODS) {
      rates.remove();
    }
    lastPeriod = period;
    lastMillis = nowMillis;
    lastPosition = position;
  }

  double lastRate() {
    return rates.isEmpty() ? 0 : rates.getLast();
  }

  /** Returns the load up to that period, if it is known for long enough. */
  Optional<Load> loadUpTo(long period) {
    return lastPeriod == period && rates.size() == Load.PERIODS
        ? Optional.of(new Load(List.copyOf(rates)))
        : Optional.empty();
  }
}
