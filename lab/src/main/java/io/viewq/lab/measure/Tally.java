package io.viewq.lab.measure;

import io.viewq.lab.link.Operation.Verb;
import io.viewq.lab.measure.Figures.Interval;
import io.viewq.lab.measure.Figures.Waits;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** One thread's share of a measurement. Its lock is contended only when the figures are read. */
final class Tally {
  private static final long INTERVAL_MILLIS = 100;
  private static final long INTERVAL_NANOS = INTERVAL_MILLIS * 1_000_000;

  private final long startNanos;
  private final long lengthNanos;
  private final Map<Verb, Histogram> waitMicros = new EnumMap<>(Verb.class);
  private final long[] answeredByInterval;
  private final long[] longestMicrosByInterval;
  private long emptyClaims;
  private long replays;

  Tally(long startNanos, Duration length) {
    this.startNanos = startNanos;
    lengthNanos = length.toNanos();
    answeredByInterval = new long[Math.toIntExact(Math.ceilDiv(lengthNanos, INTERVAL_NANOS))];
    longestMicrosByInterval = new long[answeredByInterval.length];
  }

  synchronized void record(Sample sample) {
    int due = intervalOf(sample.dueNanos());
    if (due >= 0) {
      long micros = sample.waitMicros();
      histogram(sample.verb()).recordValue(micros);
      longestMicrosByInterval[due] = Math.max(longestMicrosByInterval[due], micros);
    }
    int answered = intervalOf(sample.answeredNanos());
    if (answered >= 0) {
      answeredByInterval[answered]++;
      if (sample.empty()) {
        emptyClaims++;
      }
      if (sample.replayed()) {
        replays++;
      }
    }
  }

  synchronized void addTo(Tally total) {
    waitMicros.forEach((verb, histogram) -> total.histogram(verb).add(histogram));
    for (int i = 0; i < answeredByInterval.length; i++) {
      total.answeredByInterval[i] += answeredByInterval[i];
      total.longestMicrosByInterval[i] =
          Math.max(total.longestMicrosByInterval[i], longestMicrosByInterval[i]);
    }
    total.emptyClaims += emptyClaims;
    total.replays += replays;
  }

  synchronized Figures figures() {
    Histogram all = Waits.histogram();
    Map<Verb, Waits> byVerb = new EnumMap<>(Verb.class);
    waitMicros.forEach(
        (verb, histogram) -> {
          all.add(histogram);
          byVerb.put(verb, Waits.of(histogram));
        });
    long operations = Arrays.stream(answeredByInterval).sum();
    double seconds = lengthNanos / 1e9;
    List<Interval> timeline =
        IntStream.range(0, answeredByInterval.length).mapToObj(this::interval).toList();
    return new Figures(
        seconds,
        operations,
        operations / seconds,
        emptyClaims,
        replays,
        Waits.of(all),
        byVerb,
        timeline);
  }

  private Interval interval(int i) {
    return new Interval(
        i * INTERVAL_MILLIS, answeredByInterval[i], longestMicrosByInterval[i] / 1e3);
  }

  private Histogram histogram(Verb verb) {
    return waitMicros.computeIfAbsent(verb, _ -> Waits.histogram());
  }

  /** Returns -1 outside the measured period. */
  private int intervalOf(long nanos) {
    long elapsed = nanos - startNanos;
    return elapsed >= 0 && elapsed < lengthNanos ? (int) (elapsed / INTERVAL_NANOS) : -1;
  }
}
