package io.viewq.storage.store;

import io.viewq.rows.Table;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Looks keys up in the background, only so that their blocks are in memory when they are wanted.
 */
final class Prefetcher {
  /** They mostly wait for the disk, which serves several reads in the time of one. */
  static final int THREADS = 16;

  /** Fewer would wake a thread too often, and more would leave one queue's reads in single file. */
  private static final int KEYS_PER_JOB = 8;

  /** Further keys are dropped: their turn would come too late. */
  static final int MAX_JOBS = 256;

  private final Database database;
  private final Executor threads;
  private final Semaphore room = new Semaphore(MAX_JOBS);

  Prefetcher(Database database, Executor threads) {
    this.database = database;
    this.threads = threads;
  }

  /** Returns null if too many wait already. */
  @Nullable CompletableFuture<?> fetch(BlobCache into, byte[] key) {
    return room.tryAcquire() ? start(() -> database.fetch(into, key)) : null;
  }

  void fetch(Table table, List<byte[]> keys) {
    for (int from = 0; from < keys.size() && room.tryAcquire(); from += KEYS_PER_JOB) {
      List<byte[]> some = keys.subList(from, Math.min(from + KEYS_PER_JOB, keys.size()));
      var _ = start(() -> some.forEach(key -> database.fetch(table, key)));
    }
  }

  /** The database itself reports a read that fails. */
  private CompletableFuture<?> start(Runnable reads) {
    return CompletableFuture.runAsync(
        () -> {
          reads.run();
          room.release();
        },
        threads);
  }
}
