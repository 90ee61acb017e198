package io.viewq.storage.store;

import java.util.concurrent.locks.LockSupport;

/**
 * Paces the snapshots that a node sends, all together, by pausing the one thread that reads them.
 */
final class Throttle {
  private static final double NANOS_PER_SECOND = 1e9;

  private final long bytesPerSecond;
  private long freeAtNanos = System.nanoTime();

  Throttle(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Waits until the bytes of the last call have had their time, and books these. */
  void pass(int bytes) {
    LockSupport.parkNanos(freeAtNanos - System.nanoTime());
    freeAtNanos =
        Math.max(freeAtNanos, System.nanoTime())
            + (long) (bytes * NANOS_PER_SECOND / bytesPerSecond);
  }
}
