package io.viewq.server.api.connection;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Connections that are moving to one loop from their handshakes. Each costs as much as several
 * requests, with its token's first check, and thousands come together. So they get only a slice of
 * each pass of the loop, and connected devices the rest.
 *
 * <p>It runs on the loop. The limit on open files bounds it.
 */
final class Arrivals {
  private static final long SLICE_NANOS = MICROSECONDS.toNanos(500);

  private final EventExecutor thread;
  private final Queue<Runnable> waiting = new ArrayDeque<>();

  Arrivals(EventExecutor thread) {
    this.thread = thread;
  }

  void add(Runnable arrival) {
    if (waiting.isEmpty()) {
      continueInNextPass();
    }
    waiting.add(arrival);
  }

  private void takeSlice() {
    long startNanos = System.nanoTime();
    do {
      waiting.remove().run();
    } while (!waiting.isEmpty() && System.nanoTime() - startNanos < SLICE_NANOS);
    if (!waiting.isEmpty()) {
      continueInNextPass();
    }
  }

  /** A task would run in this pass, whereas a timer lets the sockets be read first. */
  private void continueInNextPass() {
    var _ = thread.schedule(this::takeSlice, 0, NANOSECONDS);
  }
}
