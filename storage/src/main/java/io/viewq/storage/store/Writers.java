package io.viewq.storage.store;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

/** Runs the groups' writes in the background. Callers wait while too much is unwritten. */
final class Writers {
  static final int THREADS = 2;

  /** A write that is larger than this goes alone. */
  private static final int MAX_PENDING_BYTES = 32 << 20;

  private final Executor threads;
  private final Semaphore room = new Semaphore(MAX_PENDING_BYTES, true);

  private final LongAdder takenBytes = new LongAdder();
  private final LongAdder writtenBytes = new LongAdder();

  Writers(Executor threads) {
    this.threads = threads;
  }

  CompletableFuture<Void> startAfter(
      CompletableFuture<Void> earlier, long sizeBytes, Runnable write) {
    int bytes = (int) Math.min(sizeBytes, MAX_PENDING_BYTES);
    takenBytes.add(sizeBytes);
    room.acquireUninterruptibly(bytes);
    return earlier
        .thenRunAsync(write, threads)
        .whenComplete(
            (_, _) -> {
              writtenBytes.add(sizeBytes);
              room.release(bytes);
            });
  }

  /** Whether so much is unwritten that callers may soon have to wait. */
  boolean isCrowded() {
    return room.availablePermits() < MAX_PENDING_BYTES / 2;
  }

  /** Counts the bytes of all writes that have begun. */
  long takenBytes() {
    return takenBytes.sum();
  }

  /** Returns the size of the writes that the database does not have yet. */
  long pendingBytes() {
    long written = writtenBytes.sum();
    return takenBytes.sum() - written;
  }
}
