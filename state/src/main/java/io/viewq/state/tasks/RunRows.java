package io.viewq.state.tasks;

import io.viewq.rows.Changes;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCache;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Rows;
import io.viewq.rows.Slot;
import io.viewq.rows.Table;
import io.viewq.rows.hashes.HashIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Stores {@linkplain Run runs}, and finds them by their order in a queue or by the key of a task or
 * a lock. A run that has been written does not change. The tasks that have left it are its
 * <em>gaps</em>, a bit each in a small row, so that a cancellation need not write 16 KiB.
 */
final class RunRows implements HashIndex.Blocks {
  /** A run that has lost all but this part of its tasks by id is written again without them. */
  private static final int SPARSE_SHARE = 4;

  private record Kind(long queue, long priority, boolean isJoint) {
    static Kind of(TaskQueue queue, Run run) {
      return new Kind(queue.number, run.start.value(), run.isJoint);
    }

    // As in Rank.
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Kind that
          && queue == that.queue
          && priority == that.priority
          && isJoint == that.isJoint;
    }

    @Override
    public int hashCode() {
      return Key.hashOf(queue, priority);
    }
  }

  private static final class Gaps extends Slot {
    long slots;

    Gaps(Key key) {
      super(key);
    }
  }

  private final Rows<Run> runs;
  private final Rows<Gaps> gaps;
  private final RunNumbers numbers;
  private final HashIndex byKey;
  private final Indexes indexes;
  private final Ledger ledger;

  /** The last run of each kind, if it is unwritten. It therefore stays in the cache. */
  private Map<Kind, Run> open = new HashMap<>();

  RunRows(RowCache cache, Indexes indexes, Ledger ledger, long hashSalt) {
    this.runs =
        cache
            .rows(Table.RUNS, Run.CODEC)
            .carriedUnder(Keys.CARRIED_RUNS, (run, _) -> run.isWorthCarrying());
    this.gaps = cache.rows(Table.INDEXES, new GapsCodec()).carriedUnder(Keys.CARRIED_GAPS);
    this.numbers = new RunNumbers(cache, ledger);
    this.byKey = new HashIndex(cache, Keys.RUN_HASHES, hashSalt, this, ledger::lastTicket);
    this.indexes = indexes;
    this.ledger = ledger;
  }

  long taskCount() {
    return ledger.tasksInRuns;
  }

  /** Returns the run that the task could join. */
  @Nullable Run open(TaskQueue queue, Task task) {
    long priority = task.priority;
    boolean isJoint = task.hasSeveralLocks();
    Run run = queue.openRuns[cellOf(priority, queue.openRuns)];
    return run != null && run.start.value() == priority && run.isJoint == isJoint
        ? run
        : open.get(new Kind(queue.number, priority, isJoint));
  }

  /** Begins an open run for the task, in place of the last. */
  Run begin(TaskQueue queue, Task task) {
    Run run = Run.empty(Keys.run(numbers.add()), task, task.claimRank());
    runs.createAway(run.key, run);
    gaps.noteAbsent(run.gapsKey);
    indexes.add(indexOf(queue, run), run.start, run.key);
    queue.firstRun = null;
    Run full = open.put(Kind.of(queue, run), run);
    if (full != null) {
      close(full);
      run.expectAsMuchAs(full);
      full.seal();
      runs.putAway(full.key, full);
    }
    run.openAmong = queue.openRuns;
    queue.openRuns[cellOf(task.priority, queue.openRuns)] = run;
    return run;
  }

  void append(Run run, Task task, @Nullable Name lock) {
    run.append(task, lock);
    runs.putAway(run.key, run);
    ledger.tasksInRuns++;
    note(task.key, run);
  }

  /** Lets {@link #find} find the run under a task's key, or a lock's key of its lanes. */
  void note(Key key, Run run) {
    byKey.add(key, run.number);
  }

  /** Returns the numbers of live runs, among them the one that has the key, if any. */
  long[] find(Key key, long sinceTicket) {
    return byKey.find(key, sinceTicket);
  }

  /** Leaves the cache as it is, since a run that is named by an id is seldom wanted again. */
  Run peek(Key key) {
    return Linked.row(runs.peek(key), key);
  }

  Run get(Key key) {
    return Linked.row(runs.get(key), key);
  }

  /** Returns the slots whose tasks are still in the run. */
  long present(Run run) {
    Gaps gone = gaps.get(run.gapsKey);
    return gone == null ? run.all() : run.all() & ~gone.slots;
  }

  @Nullable IndexEntry first(TaskQueue queue) {
    if (queue.firstRun == null && taskCount() > 0) {
      queue.firstRun = indexes.first(queue.runsIndex);
    }
    return queue.firstRun;
  }

  @Nullable IndexEntry after(TaskQueue queue, Run run) {
    return indexes.ceiling(indexOf(queue, run), run.start.next());
  }

  /** Returns the only joint run that may have the task of that rank. */
  @Nullable IndexEntry jointReaching(TaskQueue queue, Rank rank) {
    return taskCount() == 0 ? null : indexes.floor(Keys.jointRunsOf(queue.number), rank);
  }

  /** Returns the first run that may have tasks at or above the rank. */
  @Nullable IndexEntry firstReaching(TaskQueue queue, Rank rank) {
    IndexEntry entry = taskCount() == 0 ? null : indexes.floor(queue.runsIndex, rank);
    return entry != null ? entry : first(queue);
  }

  /** Has the store fetch the following run, once. */
  void readAhead(TaskQueue queue, Run run) {
    IndexEntry next = run.hasAskedForNext ? null : after(queue, run);
    run.hasAskedForNext = true;
    if (next != null) {
      runs.prefetch(List.of(next.target()));
    }
  }

  /** Takes the tasks in those slots off the run. */
  void remove(TaskQueue queue, Run run, long slots) {
    ledger.tasksInRuns -= Long.bitCount(slots);
    Gaps gone = gaps.get(run.gapsKey);
    gone = gone != null ? gone : new Gaps(run.gapsKey);
    gone.slots |= slots;
    if (gone.slots != run.all()) {
      gaps.changed(gone);
      return;
    }
    open.remove(Kind.of(queue, run), run);
    close(run);
    indexes.remove(indexOf(queue, run), run.start);
    queue.firstRun = null;
    numbers.remove(run.number);
    runs.discard(run.key);
    gaps.discard(run.gapsKey);
  }

  /**
   * Otherwise cancelling most of a backlog would give back none of its space. Returns whether
   * another object has taken the run's place.
   */
  boolean shrinkIfSparse(TaskQueue queue, Run run) {
    long left = present(run);
    if (Long.bitCount(left) * SPARSE_SHARE > run.size()) {
      return false;
    }
    Run shrunk = Run.empty(run.key, run.task(0), run.start);
    for (; left != 0; left &= left - 1) {
      int slot = Long.numberOfTrailingZeros(left);
      shrunk.append(run.task(slot), run.lock(slot));
    }
    open.remove(Kind.of(queue, run), run);
    close(run);
    shrunk.hasGrown = false;
    runs.putAway(run.key, shrunk);
    gaps.delete(run.gapsKey);
    return true;
  }

  @Override
  public boolean isLive(long number) {
    return numbers.isLive(number);
  }

  @Override
  public boolean areDeadUpTo(long number) {
    return ledger.liveRuns == 0;
  }

  @Override
  public long mostKeys() {
    return ledger.liveRuns * 2 * Run.MOST_TASKS;
  }

  @Override
  public List<Key> keysIn(long number) {
    Run run = peek(Keys.run(number));
    List<Key> keys = new ArrayList<>();
    for (long left = present(run); left != 0; left &= left - 1) {
      int slot = Long.numberOfTrailingZeros(left);
      keys.add(run.keyOf(slot));
      Name lock = run.lock(slot);
      if (lock != null) {
        keys.add(Keys.lanes(run.zone, lock));
      }
    }
    return keys;
  }

  private static Key indexOf(TaskQueue queue, Run run) {
    return run.isJoint ? Keys.jointRunsOf(queue.number) : queue.runsIndex;
  }

  /** Must hear of each run that leaves {@link #open}. */
  private static void close(Run run) {
    @Nullable Run[] among = run.openAmong;
    if (among != null && run.equals(among[cellOf(run.start.value(), among)])) {
      among[cellOf(run.start.value(), among)] = null;
    }
    run.openAmong = null;
  }

  private static int cellOf(long priority, @Nullable Run[] among) {
    return (int) priority & (among.length - 1);
  }

  /** Lets no run grow any more. Must come before any is written. */
  void closeAll() {
    open.values().forEach(RunRows::close);
    open = new HashMap<>();
  }

  /** Must come before each write-back of the cache. */
  void flush(boolean isCarrying) {
    if (isCarrying) {
      open.values().stream().filter(run -> !run.isWorthCarrying()).forEach(RunRows::close);
      open.values().removeIf(run -> run.openAmong == null);
    } else {
      closeAll();
    }
    byKey.flush();
  }

  /** Must follow each write-back of the cache. */
  void writeBack(Changes changes) {
    byKey.writeBack(changes);
    open.values().forEach(run -> run.hasGrown = false);
  }

  private static final class GapsCodec implements RowCodec<Gaps> {
    @Override
    public void write(Gaps gaps, RowWriter out) {
      out.unsigned(gaps.slots);
    }

    @Override
    public Gaps read(Key key, RowReader in) {
      Gaps gaps = new Gaps(key);
      gaps.slots = in.unsigned();
      return gaps;
    }

    @Override
    public int heapBytes(Gaps gaps) {
      return Long.BYTES;
    }
  }
}
