package io.viewq.lab.check;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;

/**
 * What this run has seen of the tasks in one series of {@link TaskNumber}s, in a few bits each.
 * Threads may use it at once for different tasks.
 */
final class Series {
  private final boolean inherited;
  private final NumberSet enqueued = new NumberSet();
  private final NumberSet finished = new NumberSet();
  private final NumberSet updated = new NumberSet();
  private final List<NumberSet> requeuedByAttempt = new CopyOnWriteArrayList<>();
  private final AtomicLong issued;
  private final LongAdder finishedCount = new LongAdder();

  private Series(boolean inherited, long issued) {
    this.inherited = inherited;
    this.issued = new AtomicLong(issued);
  }

  static Series fresh() {
    return new Series(/* inherited= */ false, 0);
  }

  /** Returns the series of an earlier run, which may have done anything to its tasks. */
  static Series inherited(long tasks) {
    return new Series(/* inherited= */ true, tasks);
  }

  boolean isInherited() {
    return inherited;
  }

  /** Returns the first index of a new batch. */
  long issue(int count) {
    return issued.getAndAdd(count);
  }

  void enqueued(long firstIndex, int count) {
    for (int i = 0; i < count; i++) {
      enqueued.add(firstIndex + i);
    }
  }

  boolean wasIssued(long index) {
    return index < issued.get();
  }

  long unfinished() {
    long finishedSoFar = finishedCount.sum();
    return issued.get() - finishedSoFar;
  }

  /** Draws a task that is known to have been enqueued, and not known to have finished. */
  OptionalLong draw(RandomGenerator random) {
    long end = inherited ? issued.get() : enqueued.nextAbsent(0);
    long oldest = finished.nextAbsent(0);
    if (oldest >= end) {
      return OptionalLong.empty();
    }
    long index = finished.nextAbsent(random.nextLong(oldest, end));
    return OptionalLong.of(index < end ? index : oldest);
  }

  void finished(long index) {
    if (finished.add(index)) {
      finishedCount.increment();
    }
  }

  boolean isFinished(long index) {
    return finished.contains(index);
  }

  void updated(long index) {
    updated.add(index);
  }

  boolean isUpdated(long index) {
    return updated.contains(index);
  }

  void requeued(long index, int attempt) {
    // Threads that race here may add a set too many, which does no harm while it is empty.
    while (requeuedByAttempt.size() < attempt) {
      requeuedByAttempt.add(new NumberSet());
    }
    requeuedByAttempt.get(attempt - 1).add(index);
  }

  /** Whether a claim may give the task out as that attempt. */
  boolean isNextAttempt(long index, int attempt) {
    int last = requeuedByAttempt.size();
    while (last > 0 && !requeuedByAttempt.get(last - 1).contains(index)) {
      last--;
    }
    return attempt == last + 1 || (inherited && last == 0 && attempt > 1);
  }
}
