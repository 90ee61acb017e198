package io.viewq.storage;

import io.viewq.storage.disk.Disk;
import io.viewq.storage.log.SharedLog;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the disk's free space on a thread of its own, since asking can block. */
final class SpaceWatch implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceWatch.class);
  private static final Duration INTERVAL = Duration.ofMillis(100);

  // The reserve is for completions, which free space only after a flush and a compaction.
  private static final int RESERVE_SHARE = 10;
  private static final long MAX_RESERVE_BYTES = 2L << 30;

  private final Disk disk;
  private final SharedLog log;
  private final long reserveBytes;
  private volatile long freeBytes;
  private volatile boolean low;
  private volatile boolean closed;

  SpaceWatch(Disk disk, SharedLog log) throws IOException {
    this.disk = disk;
    this.log = log;
    this.reserveBytes = Math.min(disk.totalBytes() / RESERVE_SHARE, MAX_RESERVE_BYTES);
    measure();
  }

  /** Measures until it is closed. */
  void run() {
    try {
      while (!closed) {
        measure();
        LockSupport.parkNanos(INTERVAL.toNanos());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot measure the free space in " + disk, e);
    }
  }

  private void measure() throws IOException {
    freeBytes = disk.freeBytes();
    // It takes more to end a shortage than to begin one, so that the answer does not flicker.
    boolean nowLow = freeBytes < (low ? reserveBytes + reserveBytes / 4 : reserveBytes);
    if (nowLow != low) {
      LOG.warn(
          "Disk space is {} low: {} MiB are free in {}",
          nowLow ? "now" : "no longer",
          freeBytes >> 20,
          disk);
      low = nowLow;
      log.setDiskLow(nowLow);
    }
  }

  long freeBytes() {
    return freeBytes;
  }

  boolean isLow() {
    return low;
  }

  @Override
  public void close() {
    closed = true;
  }
}
