package io.viewq.storage.store;

import io.viewq.dispatch.store.Table;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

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

  void fetch(Table table, List<byte[]> keys) {
    for (int from = 0; from < keys.size() && room.tryAcquire(); from += KEYS_PER_JOB) {
      List<byte[]> job = keys.subList(from, Math.min(from + KEYS_PER_JOB, keys.size()));
      threads.execute(
          () -> {
            job.forEach(key -> database.get(table, key));
            room.release();
          });
    }
  }
}
