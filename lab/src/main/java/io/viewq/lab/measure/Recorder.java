package io.viewq.lab.measure;

import io.viewq.lab.link.Operation.Verb;
import io.viewq.lab.measure.Figures.Interval;
import io.viewq.lab.measure.Figures.Waits;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Folds a fleet's samples into a timeline, and into the watches that are open. Thread-safe. */
public final class Recorder implements Consumer<Sample> {
  private final long originNanos = System.nanoTime();
  private final long originMillis = System.currentTimeMillis();
  private final Timeline timeline = new Timeline();
  private final NavigableMap<Long, Histogram> claimMicrosByMinute = new TreeMap<>();
  private final List<Watch> watches = new ArrayList<>();
  private long answered;

  /** Gathers the waits of the operations that are unanswered at any time while it runs. */
  public final class Watch {
    private final Predicate<Sample> filter;
    private final Histogram micros = Waits.histogram();
    private final long startNanos = System.nanoTime();
    private volatile long endNanos = Long.MAX_VALUE;
    private volatile @Nullable Sample slowest;

    private Watch(Predicate<Sample> filter) {
      this.filter = filter;
    }

    /** Takes no operation that is due after the returned time, but still awaits earlier ones. */
    public long stop() {
      endNanos = System.nanoTime();
      return endNanos;
    }

    /** Call this once all that was due before the stop has been answered. */
    public Waits close() {
      synchronized (Recorder.this) {
        watches.remove(this);
        return Waits.of(micros);
      }
    }

    public Optional<Sample> slowest() {
      return Optional.ofNullable(slowest);
    }

    private void record(Sample sample) {
      if (sample.answeredNanos() >= startNanos
          && sample.dueNanos() < endNanos
          && filter.test(sample)) {
        micros.recordValue(sample.waitMicros());
        if (slowest == null || sample.waitMicros() > slowest.waitMicros()) {
          slowest = sample;
        }
      }
    }
  }

  public synchronized Watch watch(Predicate<Sample> filter) {
    watches.add(new Watch(filter));
    return watches.getLast();
  }

  @Override
  public synchronized void accept(Sample sample) {
    answered++;
    long waitMicros = sample.waitMicros();
    long dueMillis = wallMillis(sample.dueNanos());
    timeline.record(dueMillis, wallMillis(sample.answeredNanos()), waitMicros / 1e3);
    if (sample.verb() == Verb.CLAIM) {
      claimMicrosByMinute
          .computeIfAbsent(dueMillis - dueMillis % Minute.MILLIS, _ -> Waits.histogram())
          .recordValue(waitMicros);
    }
    for (Watch watch : watches) {
      watch.record(sample);
    }
  }

  public synchronized long answered() {
    return answered;
  }

  public synchronized List<Interval> timelineSince(long wallMillis) {
    return timeline.since(wallMillis);
  }

  /** Leaves out the minute that was under way at that time. */
  public synchronized List<Minute> minutesSince(long wallMillis) {
    return claimMicrosByMinute.tailMap(wallMillis).entrySet().stream()
        .map(minute -> Minute.of(minute.getKey(), minute.getValue()))
        .toList();
  }

  private long wallMillis(long nanos) {
    return originMillis + (nanos - originNanos) / 1_000_000;
  }
}
