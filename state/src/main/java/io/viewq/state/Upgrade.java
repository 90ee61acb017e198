package io.viewq.state;

import io.viewq.rows.Store;
import io.viewq.state.tasks.TaskBoard;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Brings the backlog of a group that is not running from the layout of release 0.1.0 into today's.
 * The state is whole and means the same after every write, so it may be cut short or left out.
 */
public final class Upgrade {
  private Upgrade() {}

  public static boolean isDue(Store store, long keepFinishedMillis) {
    return TaskBoard.needsConversion(store, keepFinishedMillis);
  }

  public static boolean needsLockRepair(Store store, long keepFinishedMillis) {
    return TaskBoard.needsLockRepair(store, keepFinishedMillis);
  }

  /** Mends the locks of a store of release 0.3.0, as its replica otherwise would when it starts. */
  public static void repairLocks(DispatchConfig config, Store store) {
    var _ = boardOf(config, store);
  }

  /**
   * The same after a snapshot, if that release wrote it. Other groups are serving, so it takes
   * neither their thread nor much of the heap.
   */
  public static CompletableFuture<Void> repairLocksInBackground(
      DispatchConfig config, Store store) {
    return needsLockRepair(store, config.keepFinishedMillis())
        ? store.inBackground(() -> boardOf(config, store, config.cacheBytes() / 8))
        : CompletableFuture.completedFuture(null);
  }

  /** Returns how many unfinished tasks the group has. */
  public static long countTasks(DispatchConfig config, Store store) {
    return boardOf(config, store).taskCount();
  }

  /** Goes on from where the store has got to, and tells of the tasks that it passes. */
  public static void run(DispatchConfig config, Store store, LongConsumer passed) {
    TaskBoard board = boardOf(config, store);
    while (board.convertSome(passed)) {
      if (board.needsWriteBack()) {
        store.write(store.checkpoint(), board::writeBack);
      }
    }
    store.write(store.checkpoint(), board::writeBack);
  }

  private static TaskBoard boardOf(DispatchConfig config, Store store) {
    return boardOf(config, store, config.cacheBytes());
  }

  private static TaskBoard boardOf(DispatchConfig config, Store store, long cacheBytes) {
    return new TaskBoard(
        store,
        config.keepFinishedMillis(),
        config.keepEventsMillis(),
        config.entryLimits(),
        cacheBytes,
        config.overrunBytes(),
        config.hashSalt(),
        (_, _) -> {});
  }
}
