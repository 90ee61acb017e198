package io.viewq.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.MemoryPlan;
import io.viewq.group.Invariant;
import io.viewq.rows.Store;
import io.viewq.state.DispatchConfig;
import io.viewq.state.Upgrade;
import io.viewq.storage.NodeStorage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link Upgrade} of each group that needs one, before the node serves. A group takes as
 * much room again until its old rows are compacted, so only as many go at once as the disk has room
 * for.
 */
final class StoreUpgrade {
  private static final Logger LOG = LoggerFactory.getLogger(StoreUpgrade.class);
  private static final int MOST_THREADS = 8;
  private static final long REPORT_NANOS = SECONDS.toNanos(10);

  private record Group(DispatchConfig config, long tasks, long roomBytes) {}

  private final NodeStorage storage;
  private final int threads = Math.min(Runtime.getRuntime().availableProcessors(), MOST_THREADS);

  /** The largest first, since the last to end sets the time. */
  private final List<Group> waiting = new ArrayList<>();

  private final List<Group> running = new ArrayList<>();
  private final LongAdder passedTasks = new LongAdder();
  private long reportNanos = System.nanoTime() + REPORT_NANOS;

  private StoreUpgrade(NodeStorage storage) {
    this.storage = storage;
  }

  static void runIfDue(NodeStorage storage, ClusterConfig cluster, MemoryPlan memory)
      throws IOException {
    StoreUpgrade upgrade = new StoreUpgrade(storage);
    upgrade.repairLocks(cluster, memory);
    for (int group : storage.recoveredGroups()) {
      if (group != cluster.directory()
          && Upgrade.isDue(storage.store(group), cluster.keepFinished().toMillis())) {
        upgrade.add(group, cluster, memory);
      }
    }
    if (!upgrade.waiting.isEmpty()) {
      upgrade.run();
    }
  }

  /** Replicas start one after another, and each would read its whole backlog without a word. */
  private void repairLocks(ClusterConfig cluster, MemoryPlan memory) {
    try (ExecutorService pool = newPool()) {
      for (int group : storage.recoveredGroups()) {
        Store store = storage.store(group);
        if (group != cluster.directory()
            && Upgrade.needsLockRepair(store, cluster.keepFinished().toMillis())) {
          DispatchConfig config = cluster.dispatchOf(group, memory.rowBytes() / threads);
          pool.execute(() -> repairLocks(config, store));
        }
      }
    }
  }

  private static void repairLocks(DispatchConfig config, Store store) {
    LOG.info("group {}: checking the locks that release 0.3.0 stored", config.group());
    try {
      Upgrade.repairLocks(config, store);
    } catch (RuntimeException | Invariant.Violation e) {
      LOG.warn(
          "group {}: that check failed, and is repeated as the replica starts", config.group(), e);
    }
  }

  private ExecutorService newPool() {
    return Executors.newFixedThreadPool(
        threads, Thread.ofPlatform().name("upgrade-", 0).daemon().factory());
  }

  private void add(int group, ClusterConfig cluster, MemoryPlan memory) {
    DispatchConfig config = cluster.dispatchOf(group, memory.rowBytes() / threads);
    long tasks = Upgrade.countTasks(config, storage.store(group));
    // The deletions of the old rows take space too, until they are compacted.
    waiting.add(new Group(config, tasks, storage.storedBytes(group) * 3 / 2));
  }

  private void run() throws IOException {
    waiting.sort(Comparator.comparingLong(Group::tasks).reversed());
    long tasks = waiting.stream().mapToLong(Group::tasks).sum();
    LOG.info(
        "converting the {} tasks that an earlier release stored; stopping the node meanwhile is safe",
        tasks);
    ExecutorService pool = newPool();
    try (pool) {
      CompletionService<Group> ends = new ExecutorCompletionService<>(pool);
      while (startWhatFits(ends)) {
        do {
          running.remove(awaitNext(ends, tasks));
        } while (startWhatFits(ends));
        LOG.info("freeing the space of the converted tasks' rows");
        storage.compactRows();
      }
    } catch (InterruptedException _) {
      throw new InterruptedIOException("the conversion of the stored tasks was interrupted");
    } catch (ExecutionException e) {
      throw new IOException(
          "the stored tasks could not be converted: " + e.getCause(), e.getCause());
    }
    for (Group group : waiting) {
      LOG.warn(
          "group {} is not converted, since that needs {} MiB of free space beyond the reserve. It works, but more slowly. The next start tries again",
          group.config().group(),
          (group.roomBytes() >> 20) + 1);
    }
    LOG.info("the conversion is over");
  }

  /** Returns whether any is now running. */
  private boolean startWhatFits(CompletionService<Group> ends) throws IOException {
    long spareBytes =
        storage.space().measureSpareBytes() - running.stream().mapToLong(Group::roomBytes).sum();
    for (Group group : List.copyOf(waiting)) {
      if (running.size() < threads && group.roomBytes() <= spareBytes) {
        spareBytes -= group.roomBytes();
        waiting.remove(group);
        running.add(group);
        var _ = ends.submit(() -> convert(group));
      }
    }
    return !running.isEmpty();
  }

  private Group convert(Group group) {
    Upgrade.run(group.config(), storage.store(group.config().group()), passedTasks::add);
    return group;
  }

  private Group awaitNext(CompletionService<Group> ends, long tasks)
      throws InterruptedException, ExecutionException {
    Future<Group> ended;
    while ((ended = ends.poll(reportNanos - System.nanoTime(), NANOSECONDS)) == null) {
      reportNanos = System.nanoTime() + REPORT_NANOS;
      LOG.info(
          "converted {} of {} tasks; {} groups are left",
          passedTasks.sum(),
          tasks,
          waiting.size() + running.size());
    }
    return ended.get();
  }
}
