package io.viewq.lab.measure;

import io.viewq.lab.link.Operation.Verb;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/**
 * What a {@link Measurement} found.
 *
 * @param operations those answered in the measured period
 * @param emptyClaims of those, the claims that found no task
 * @param replays of those, the ones answered from a stored result
 * @param waits of the operations that were due in the period, whenever they were answered
 */
public record Figures(
    double seconds,
    long operations,
    double operationsPerSecond,
    long emptyClaims,
    long replays,
    Waits waits,
    Map<Verb, Waits> waitsByVerb,
    List<Interval> timeline) {

  /** Percentiles of waits, to three significant digits. */
  public record Waits(
      long count, double p50Millis, double p99Millis, double p999Millis, double longestMillis) {
    private static final int SIGNIFICANT_DIGITS = 3;

    public static Histogram histogram() {
      return new Histogram(SIGNIFICANT_DIGITS);
    }

    public static Waits of(Histogram micros) {
      return new Waits(
          micros.getTotalCount(),
          micros.getValueAtPercentile(50) / 1e3,
          micros.getValueAtPercentile(99) / 1e3,
          micros.getValueAtPercentile(99.9) / 1e3,
          micros.getMaxValue() / 1e3);
    }
  }

  /** The operations answered in an interval, and the longest wait of those due in it. */
  public record Interval(long startMillis, long operations, double longestWaitMillis) {}
}
