package io.viewq.node.balance;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Writes a second in each of the last few periods, oldest first. */
record Load(List<Double> rates) {
  static final int PERIODS = 6;
  static final Load NONE = steady(0);

  static Load steady(double rate) {
    return new Load(Collections.nCopies(PERIODS, rate));
  }

  Load plus(Load other) {
    return new Load(
        IntStream.range(0, PERIODS).mapToObj(i -> rates.get(i) + other.rates.get(i)).toList());
  }

  /** Whether it was more than so many times the other in every period, so that no burst counts. */
  boolean alwaysExceeds(double times, Load other) {
    return IntStream.range(0, PERIODS).allMatch(i -> rates.get(i) > times * other.rates.get(i));
  }

  double mean() {
    return rates.stream().mapToDouble(rate -> rate).sum() / PERIODS;
  }
}
