package io.viewq.storage.store;

import java.util.concurrent.locks.LockSupport;

/** Paces the snapshots that a node sends, all together, by pausing the threads that read them. */
final class Throttle {
  private static final double NANOS_PER_SECOND = 1e9;

  private final long bytesPerSecond;
  private long freeAtNanos = System.nanoTime();

  Throttle(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Waits until the bytes of earlier calls have had their time. */
  void pass(int bytes) {
    LockSupport.parkNanos(book(bytes) - System.nanoTime());
  }

  private synchronized long book(int bytes) {
    long turnNanos = Math.max(freeAtNanos, System.nanoTime());
    freeAtNanos = turnNanos + (long) (bytes * NANOS_PER_SECOND / bytesPerSecond);
    return turnNanos;
  }
}
