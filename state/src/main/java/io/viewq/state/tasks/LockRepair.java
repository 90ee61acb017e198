package io.viewq.state.tasks;

import com.dynatrace.hash4j.hashing.Hashing;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Mends the locks of a store that release 0.3.0 has written. That release could revive a dead task
 * while its lock had others in {@link Runs}. The lock's lanes could then lose tasks, or offer the
 * wrong ones, until a claim met a broken invariant.
 *
 * <p>Tasks and holders were never harmed, so the rest is set right by them. It reads every waiting
 * task, and leaves a sound store as it is. It is all or nothing, since whatever it spills is undone
 * after a crash.
 */
final class LockRepair {
  private static final int ENTRIES_PER_STEP = 256;

  private final Tables tables;

  // Looking up every lock of every run would take minutes, so only those met twice are looked up.
  private final LockFilter met;
  private final LockFilter metAgainInRun;

  /** Whether the present pass over a queue has given a lane a task back. */
  private boolean hasChangedLane;

  private boolean hasFoundDamage;

  LockRepair(Tables tables) {
    this.tables = tables;
    this.met = new LockFilter(tables.live().count() + tables.runs().taskCount());
    this.metAgainInRun = new LockFilter(tables.runs().taskCount());
  }

  /** Returns whether anything was damaged. */
  boolean run() {
    tables.room().settleClaims();
    forEach(Keys.allQueues(), queue -> mendLanes(queue.target()));
    forEach(Keys.allQueues(), queue -> countOffers(queue.target()));
    if (!metAgainInRun.isEmpty()) {
      forEach(Keys.allQueues(), queue -> tables.runs().forEachRun(queue.target(), this::mendRun));
    }
    return hasFoundDamage;
  }

  /**
   * What a lane should show is known only once it has all its tasks, which takes a further pass.
   */
  private void mendLanes(Key queue) {
    long number = tables.queues().get(queue).number;
    do {
      hasChangedLane = false;
      forEach(Keys.notices(number), notice -> dropIfStale(tables.queues().get(queue), notice));
      for (Key index : List.of(Keys.offered(number), Keys.blocked(number))) {
        forEach(index, task -> mendLaneOf(tables.queues().get(queue), task));
      }
    } while (hasChangedLane);
    forEach(Keys.inState(number, TaskState.CLAIMED), this::noteHeld);
  }

  private void noteHeld(IndexEntry lease) {
    Task task = tables.live().peek(lease);
    if (task.lock != null) {
      met.add(Keys.lanes(task.zone, task.lock));
    }
  }

  private void dropIfStale(TaskQueue queue, IndexEntry notice) {
    Task task = tables.live().peek(notice.target());
    LockQueue.Front front =
        task == null || task.lock == null
            ? null
            : tables.locks().named(queue.zone, task.lock).frontIn(queue);
    if (front == null || !notice.equals(front.notice())) {
      hasFoundDamage = true;
      tables.offers().withdrawNotice(queue, notice);
    }
  }

  private void mendLaneOf(TaskQueue queue, IndexEntry task) {
    String name = tables.live().peek(task).lock;
    if (name == null) {
      return;
    }
    Locks.Lock lock = tables.locks().named(queue.zone, name);
    met.add(lock.lanes);
    hasChangedLane |= lock.restoreToLane(queue, task);
    hasFoundDamage |= hasChangedLane;
    if (!hasChangedLane && !isShownRightly(queue, lock, task)) {
      hasFoundDamage = true;
      hideLane(queue, lock);
      lock.showAfresh(tables.queues().get(queue.key)); // Its row may have left the cache.
    }
  }

  private boolean isShownRightly(TaskQueue queue, Locks.Lock lock, IndexEntry task) {
    LockQueue.Front front = lock.frontIn(queue);
    return isOffered(queue, task) == (front != null && task.equals(front.task()))
        && (front == null || front.notice() == null || isGiven(queue, front.notice()))
        && !lock.hasStaleMarks(queue);
  }

  private void hideLane(TaskQueue queue, Locks.Lock lock) {
    LockQueue.Front front = lock.frontIn(queue);
    if (front != null && front.notice() != null && isGiven(queue, front.notice())) {
      tables.offers().withdrawNotice(queue, front.notice());
    }
    forEach(
        lock.lanes,
        entry -> {
          IndexEntry task = new IndexEntry(entry.rank().inQueue(0), entry.target());
          if (isOffered(queue, task)) {
            tables.offers().withdraw(tables.queues().get(queue.key), task);
            tables.offers().block(queue, task);
          }
        });
  }

  private boolean isOffered(TaskQueue queue, IndexEntry task) {
    return tables.indexes().contains(queue.offeredIndex, task.rank());
  }

  private boolean isGiven(TaskQueue queue, IndexEntry notice) {
    return tables.indexes().contains(Keys.notices(queue.number), notice.rank());
  }

  /** Sets the queue's count of offers right, and notes the locks of its runs on the way. */
  private void countOffers(Key key) {
    long[] inRuns = {0};
    tables.runs().forEachRun(key, slots -> inRuns[0] += countOffers(slots));
    TaskQueue queue = tables.queues().get(key);
    long offered =
        inRuns[0] + tables.indexes().countBelow(queue.offeredIndex, Rank.startOfQueue(1));
    if (queue.offered != offered) {
      hasFoundDamage = true;
      queue.offered = offered;
      tables.queues().changed(queue);
    }
  }

  private long countOffers(Runs.Slots slots) {
    tables.room().make();
    List<Task> tasks = slots.tasks();
    Set<String> locks = locksOf(tasks);
    for (String lock : locks) {
      Key lanes = Keys.lanes(slots.run().zone, lock);
      (met.mayHave(lanes) ? metAgainInRun : met).add(lanes);
    }
    return locks.size() + tasks.stream().filter(task -> task.lock == null).count();
  }

  /** Takes out each lock that has a holder, or tasks anywhere else. */
  private void mendRun(Runs.Slots slots) {
    tables.room().make();
    Run run = slots.run();
    for (String lock : locksOf(slots.tasks())) {
      if (metAgainInRun.mayHave(Keys.lanes(run.zone, lock))) {
        Run newest = tables.runs().newestWithLock(run.zone, lock);
        if (newest != null && newest.number != run.number) {
          moveToLane(newest, lock);
        }
        if (tables.locks().named(run.zone, lock).hasRows()) {
          moveToLane(run, lock);
        }
      }
    }
  }

  private void moveToLane(Run run, String lock) {
    TaskQueue queue = tables.queues().get(Keys.queue(run.zone, run.queue));
    hasFoundDamage = true;
    tables.offers().uncount(queue);
    for (Task task : tables.runs().removeLock(queue, run, lock)) {
      tables.live().addRow(task);
      tables.locks().named(run.zone, lock).addWaiting(queue, task.offer());
    }
  }

  private static Set<String> locksOf(List<Task> tasks) {
    Set<String> locks = new LinkedHashSet<>();
    for (Task task : tasks) {
      if (task.lock != null) {
        locks.add(task.lock);
      }
    }
    return locks;
  }

  /** It makes room before each entry, which may have left the index since it was listed. */
  private void forEach(Key index, Consumer<IndexEntry> action) {
    List<IndexEntry> some = tables.indexes().list(index, Rank.LOWEST, ENTRIES_PER_STEP);
    while (!some.isEmpty()) {
      for (IndexEntry entry : some) {
        tables.room().make();
        action.accept(entry);
      }
      some = tables.indexes().list(index, some.getLast().rank().next(), ENTRIES_PER_STEP);
    }
  }

  /** A Bloom filter of the keys of locks' lanes, of 8 MiB at most. */
  private static final class LockFilter {
    private static final int BITS_PER_LOCK = 16;
    private static final int MOST_BITS = 1 << 26;
    private static final int PROBES = 3;

    private final int size;
    private final BitSet bits;

    LockFilter(long mostLocks) {
      size = Math.clamp(BITS_PER_LOCK * mostLocks, 1, MOST_BITS);
      bits = new BitSet(size);
    }

    void add(Key lanes) {
      bitsOf(lanes).forEach(bits::set);
    }

    boolean mayHave(Key lanes) {
      return bitsOf(lanes).allMatch(bits::get);
    }

    boolean isEmpty() {
      return bits.isEmpty();
    }

    private IntStream bitsOf(Key lanes) {
      long hash = Hashing.komihash5_0().hashBytesToLong(lanes.bytes());
      return IntStream.range(0, PROBES).map(i -> Math.floorMod(hash + i * (hash >>> 32), size));
    }
  }
}
