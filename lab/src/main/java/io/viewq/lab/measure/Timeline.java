package io.viewq.lab.measure;

import io.viewq.lab.measure.Figures.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Intervals of 100 ms in wall-clock time, so that the timelines of several machines line up. */
public final class Timeline {
  private static final long INTERVAL_MILLIS = 100;

  private final NavigableMap<Long, Interval> intervals = new TreeMap<>();

  /** Merges the intervals that have the same start. */
  public static Timeline of(List<Interval> intervals) {
    Timeline timeline = new Timeline();
    intervals.forEach(timeline::add);
    return timeline;
  }

  /** Times are in milliseconds since 1970. */
  void record(long dueMillis, long answeredMillis, double waitMillis) {
    add(new Interval(startOf(dueMillis), 0, waitMillis));
    add(new Interval(startOf(answeredMillis), 1, 0));
  }

  private void add(Interval interval) {
    intervals.merge(
        interval.startMillis(),
        interval,
        (a, b) ->
            new Interval(
                a.startMillis(),
                a.operations() + b.operations(),
                Math.max(a.longestWaitMillis(), b.longestWaitMillis())));
  }

  public List<Interval> since(long fromMillis) {
    return List.copyOf(intervals.tailMap(fromMillis).values());
  }

  /** Returns the longest wait from each of the given times to the next, or to the end. */
  public List<Double> longestWaitsFrom(List<Long> startsMillis) {
    List<Double> waits = new ArrayList<>();
    for (int i = 0; i < startsMillis.size(); i++) {
      long end = i + 1 < startsMillis.size() ? startsMillis.get(i + 1) : Long.MAX_VALUE;
      waits.add(
          intervals.subMap(startsMillis.get(i), end).values().stream()
              .mapToDouble(Interval::longestWaitMillis)
              .max()
              .orElse(0));
    }
    return waits;
  }

  private static long startOf(long millis) {
    return millis - millis % INTERVAL_MILLIS;
  }
}
