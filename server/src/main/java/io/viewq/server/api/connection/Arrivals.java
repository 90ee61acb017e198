package io.viewq.server.api.connection;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The first steps of new connections on one thread. Each costs as much as many requests, and
 * thousands come together. So they get only a slice of each of the thread's passes, and the
 * connections that are further on get the rest.
 *
 * <p>It runs on that thread. {@link Seats} bounds it.
 */
final class Arrivals {
  private static final long SLICE_NANOS = MICROSECONDS.toNanos(500);

  private final EventExecutor thread;
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
  private boolean isDue;

  Arrivals(EventExecutor thread) {
    this.thread = thread;
  }

  void addFirst(Runnable step) {
    waiting.addFirst(step);
    continueInNextPass();
  }

  void addLast(Runnable step) {
    waiting.addLast(step);
    continueInNextPass();
  }

  void remove(Runnable step) {
    waiting.remove(step);
  }

  void takeAll() {
    while (!waiting.isEmpty()) {
      waiting.removeFirst().run();
    }
  }

  private void takeSlice() {
    isDue = false;
    long startNanos = System.nanoTime();
    while (!waiting.isEmpty() && System.nanoTime() - startNanos < SLICE_NANOS) {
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
