package io.viewq.storage.store;

import io.viewq.storage.disk.IoThreads;
import java.util.concurrent.Executor;

/** The store's background work. */
record StoreThreads(
    Executor background,
    Executor sender,
    Throttle throttle,
    Throttle mirrorThrottle,
    Executor receiver,
    Writers writers,
    Flusher flusher,
    Prefetcher prefetcher,
    FilterRoom filters) {
  private static final int MOST_RECEIVERS = 4;

  /** Unlike a transfer, a copy for a split loads all replicas at once, and no group is at risk. */
  private static final int MIRROR_SLOWDOWN = 8;

  /** A rebuilt node receives from several others at once, so it has more threads than they. */
  static StoreThreads start(IoThreads pools, Database database, long transferBytesPerSecond) {
    int receivers = Math.min(Runtime.getRuntime().availableProcessors(), MOST_RECEIVERS);
    return new StoreThreads(
        pools.start("store-background", 2), // First, since it needs the others until it has ended.
        pools.start("snapshot-sender", Math.ceilDiv(receivers, 2)),
        new Throttle(transferBytesPerSecond),
        new Throttle(transferBytesPerSecond / MIRROR_SLOWDOWN),
        pools.start("snapshot-receiver", receivers),
        new Writers(pools.start("store-writer", Writers.THREADS)),
        new Flusher(database, pools.start("store-flusher", 1)),
        new Prefetcher(database, pools.start("store-prefetcher", Prefetcher.THREADS)),
        new FilterRoom(pools.start("store-filters", 1), StoreMemory.keyFilterBytes()));
  }
}
