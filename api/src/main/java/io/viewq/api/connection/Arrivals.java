package io.viewq.api.connection;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.RejectedExecutionException;

/**
 * The first steps of new connections on one thread. Each costs as much as many requests, and
 * thousands come together. So they get only a slice of each of the thread's passes, and the
 * connections that are further on get the rest.
 *
 * <p>It runs on that thread. {@link Seats} bounds it.
 */
final class Arrivals {
  private static final long SLICE_NANOS = MICROSECONDS.toNanos(500);

  private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(500);
  private static final long OVERDUE_SLICE_NANOS = MILLISECONDS.toNanos(20);

  /** A pass reads at most 4,096 sockets at first, and twice as many after each that was full. */
  private static final int PASSES_OVER_ALL_SOCKETS = 8;

  private final EventExecutor thread;
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
  private boolean isDue;
  private long busySinceNanos;

  Arrivals(EventExecutor thread) {
    this.thread = thread;
  }

  void addFirst(Runnable step) {
    noteArrival();
    waiting.addFirst(step);
    continueInNextPass();
  }

  void addLast(Runnable step) {
    noteArrival();
    waiting.addLast(step);
    continueInNextPass();
  }

  private void noteArrival() {
    if (waiting.isEmpty()) {
      busySinceNanos = System.nanoTime();
    }
  }

  /** Whether these clients have by now waited longer than those that are further on. */
  boolean isOverdue() {
    return !waiting.isEmpty() && System.nanoTime() - busySinceNanos >= OVERDUE_NANOS;
  }

  void remove(Runnable step) {
    waiting.remove(step);
  }

  void takeAll() {
    while (!waiting.isEmpty()) {
      waiting.removeFirst().run();
    }
  }

  /**
   * Runs a step once the connections that were accepted so far have been read. It takes their way,
   * first as a task and then in turn, so that it stays behind them. For any thread.
   */
  void onceAllIsRead(Runnable step) {
    try {
      thread.execute(() -> addLast(() -> afterPasses(PASSES_OVER_ALL_SOCKETS, step)));
    } catch (RejectedExecutionException _) {
      // The thread has ended, and reads nothing any more.
    }
  }

  private void afterPasses(int count, Runnable step) {
    var _ = thread.schedule(count == 1 ? step : () -> afterPasses(count - 1, step), 0, NANOSECONDS);
  }

  private void takeSlice() {
    isDue = false;
    long startNanos = System.nanoTime();
    long sliceNanos = isOverdue() ? OVERDUE_SLICE_NANOS : SLICE_NANOS;
    while (!waiting.isEmpty() && System.nanoTime() - startNanos < sliceNanos) {
      waiting.removeFirst().run();
    }
    continueInNextPass();
  }

  /** A task would run in this pass, whereas a timer lets the sockets be read first. */
  private void continueInNextPass() {
    if (!isDue && !waiting.isEmpty()) {
      isDue = true;
      var _ = thread.schedule(this::takeSlice, 0, NANOSECONDS);
    }
  }
}
