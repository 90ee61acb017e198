package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Changes;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Moves the ready tasks of a deep backlog into {@linkplain Run runs} and out again. A row for each
 * task would make every claim a random read on every replica, and every payload cargo for
 * compaction.
 *
 * <p>A task in a run has no row, and is in no index of offers and no lane. It is <em>taken
 * out</em>, and gets those, just before a claim reaches it or a command names it. So no rule of the
 * board knows of runs, and each replica may make them as it likes: no answer depends on it.
 *
 * <p>Within a priority, a task that became ready later ranks later. So a queue's runs never
 * overlap, and its first run has the first of all their tasks.
 *
 * <p>A lock has tasks in a run only while nobody holds it and all its tasks, which are few, are in
 * that one run. They are taken out together, also when the lock gets a task that cannot join them.
 *
 * <p>Tasks with several locks go into <em>joint</em> runs, and stay in all their indexes, since one
 * full lock must hide many. Such a run stands for only two rows of each: the task's, and that of a
 * lock which no other task has, such as its pallet's. Taking the task out restores both.
 */
final class Runs {
  /**
   * The tasks of one lock in a run are taken out together, which an entry's budget cannot count, as
   * replicas differ.
   */
  private static final int MOST_TASKS_PER_LOCK = 8;

  // See isDeep.
  private static final int DEEP_QUEUE = 64;
  private static final int QUEUE_SHARE = 128;
  private static final int CACHE_SHARE = 4;

  private static final int FEW_AHEAD = 16;
  private static final int MOST_WALKED_RUNS = 16;
  private static final int REMEMBERED_PRIORITIES = 1 << 11;

  /** Some slots of a run, whose tasks are still there. */
  record Slots(Run run, long bits) {
    private Task first() {
      return run.task(Long.numberOfTrailingZeros(bits));
    }

    /** Returns copies. */
    List<Task> tasks() {
      List<Task> tasks = new ArrayList<>();
      for (long left = bits; left != 0; left &= left - 1) {
        tasks.add(run.task(Long.numberOfTrailingZeros(left)));
      }
      return tasks;
    }
  }

  private final RunRows rows;
  private final Indexes indexes;
  private final LiveTasks live;
  private final Queues queues;
  private final Rows<LockRow> lockRows;

  /**
   * Hashes of recent queues and priorities. A task with a priority of its own is better in a row.
   */
  private final int[] seenPriorities = new int[REMEMBERED_PRIORITIES];

  /** Listings and bulk cancellations name one task of a run after another. */
  private @Nullable Run lastFound;

  /** A tag's tasks come by ticket, and so from the runs of all their priorities in turn. */
  private final List<Run> walked = new ArrayList<>();

  Runs(RunRows rows, Indexes indexes, LiveTasks live, Queues queues, Rows<LockRow> lockRows) {
    this.rows = rows;
    this.indexes = indexes;
    this.live = live;
    this.queues = queues;
    this.lockRows = lockRows;
  }

  long taskCount() {
    return rows.taskCount();
  }

  /**
   * Whether a task that is beginning to wait should do so in a run, if its lock allows. A large
   * batch shows that a backlog will be deep before it is.
   */
  boolean suits(TaskQueue queue, Task task, boolean isInBulk) {
    return task.state == TaskState.READY
        && (isInBulk || (isDeep(queue, task) && !isClaimedSoon(queue, task)))
        && notePriority(queue, task);
  }

  /**
   * Takes a task that ranks after all of its priority in the queue's open run, and is the only one
   * of that lock. The lock must have no row.
   */
  void add(TaskQueue queue, Task task, @Nullable Name lock) {
    Run open = rows.open(queue, task);
    Run run = open != null && open.hasRoom() ? open : rows.begin(queue, task);
    rows.append(run, task, lock);
    if (lock != null) {
      rows.note(Keys.lanes(task.zone, lock), run);
    }
  }

  /** Adds a new task behind the others of its lock, if those are in the run that it would join. */
  boolean addBehindLock(TaskQueue queue, Task task, Name lock) {
    Run run = rows.open(queue, task);
    if (run == null || !run.hasRoomForSameLock() || task.state != TaskState.READY) {
      return false;
    }
    int others = Long.bitCount(run.withLock(rows.present(run), lock));
    if (others == 0 || others == MOST_TASKS_PER_LOCK) {
      return false;
    }
    rows.append(run, task, lock);
    return true;
  }

  /** Whether a run has the task. Nearly all that it is asked about are new. */
  boolean has(Key task) {
    return !rulesOut(task) && slotsOf(task, 0) != null;
  }

  boolean hasAny(List<Key> tasks) {
    for (Key task : tasks) {
      if (has(task)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the index alone shows that no run has the task or lock. It reads no run. */
  boolean rulesOut(Key key) {
    return taskCount() == 0 || rows.find(key, 0).length == 0;
  }

  /**
   * Returns a copy of the task for reading only, if it is in a run. It may miss one that was
   * created by the time of that ticket.
   */
  @Nullable Task peek(Key task, long sinceTicket) {
    Slots slots = slotsOf(task, sinceTicket);
    return slots == null ? null : slots.first();
  }

  /** Returns copies of the lock's tasks for reading only, if they are in a run. */
  List<Task> peekLock(Name zone, Name lock) {
    Slots slots = taskCount() == 0 ? null : slotsOfLock(zone, lock, 0);
    return slots == null ? List.of() : slots.tasks();
  }

  /** Gives the task a row again, if it is in a run. */
  @Nullable Task takeOut(Key task) {
    Slots slots = slotsOf(task, 0);
    return slots == null ? null : takeOutAndShrink(slots);
  }

  /**
   * Gives a waiting task of the queue a row, if it is in a joint run. Takes its entry in a lane, a
   * branch or the offers, whose rank leads to the run more cheaply than the task's id would.
   */
  void takeOutIfJoint(TaskQueue queue, IndexEntry waiting) {
    IndexEntry entry =
        queue.withSeveralLocks == 0 ? null : rows.jointReaching(queue, waiting.rank());
    if (entry == null) {
      return;
    }
    Run run = rows.get(entry.target());
    long present = rows.present(run);
    long slot = present & run.withTicket(waiting.rank().ticket());
    if (slot != 0) {
      rows.readAhead(queue, run);
      takeOut(queue, new Slots(run, slot), _ -> false);
      if (slot != Long.lowestOneBit(present)) {
        shrinkIfSparse(run); // Those that it has passed may stay for long, behind a closed aisle.
      }
    }
  }

  /**
   * Returns the row of a task that a walk over many has reached, wherever the task was. Finding and
   * reading its run anew for each task would take longer than all the rest of its change.
   *
   * @param isLeaving whether the caller will {@linkplain TaskIndexing#unfile unfile} a ready task
   *     at once
   */
  Task rowOf(IndexEntry entry, Predicate<Task> isLeaving) {
    Slots slots = inWalkedRun(entry.rank().ticket());
    if (slots == null) {
      Task task = live.find(entry.target());
      if (task != null) {
        return task;
      }
      if (walked.size() == MOST_WALKED_RUNS) {
        shrinkIfSparse(walked.removeFirst());
      }
      slots = Linked.row(slotsOf(entry.target(), 0), entry.target());
      walked.add(slots.run());
    }
    // The walk will mostly take the rest of the run too, so shrinking it now would be in vain.
    Run run = slots.run();
    Task task = takeOut(queueOf(run), slots, isLeaving);
    if (!rows.isLive(run.number)) {
      walked.remove(run);
    }
    return task;
  }

  private @Nullable Slots inWalkedRun(long ticket) {
    for (int i = walked.size() - 1; i >= 0; i--) {
      Run run = walked.get(i);
      long slot = run.withTicket(ticket);
      if (slot != 0 && rows.isLive(run.number) && (rows.present(run) & slot) != 0) {
        return new Slots(run, slot);
      }
    }
    return null;
  }

  void endWalk() {
    while (!walked.isEmpty()) {
      shrinkIfSparse(walked.removeLast());
    }
  }

  /**
   * Takes out the lock's tasks, if they are in a run, and returns whether they were. It may miss
   * those that were created by the time of that ticket.
   */
  boolean takeOutLock(Name zone, Name lock, long sinceTicket) {
    Slots slots = slotsOfLock(zone, lock, sinceTicket);
    if (slots != null) {
      takeOutAndShrink(slots);
    }
    return slots != null;
  }

  /** Visits the queue's runs in order. The visitor may make room, or take tasks off any run. */
  void forEachRun(Key queue, Consumer<Slots> visitor) {
    for (IndexEntry entry = rows.first(queues.get(queue)); entry != null; ) {
      Run run = rows.peek(entry.target());
      visitor.accept(new Slots(run, rows.present(run)));
      entry = rows.after(queues.get(queue), run);
    }
  }

  /**
   * Takes out the first task in the queue's runs, if it ranks before that offer or there is none.
   */
  @Nullable IndexEntry takeOutFirstBefore(TaskQueue queue, @Nullable IndexEntry offer) {
    Slots first = firstBefore(queue, offer);
    return first == null ? null : takeOut(queue, first, _ -> false).offer();
  }

  /**
   * Finds the same task and leaves it there. Returns null if it shares its lock with another, or
   * has one of those locks.
   */
  @Nullable Slots loneFirstBefore(TaskQueue queue, @Nullable IndexEntry offer, Set<Name> locks) {
    Slots first = firstBefore(queue, offer);
    if (first == null) {
      return null;
    }
    int slot = Long.numberOfTrailingZeros(first.bits());
    Run run = first.run();
    return run.withLockOf(slot, rows.present(run)) == first.bits() && !run.hasLockAmong(slot, locks)
        ? first
        : null;
  }

  /** Takes out what {@link #loneFirstBefore} has just found. The caller must unfile it at once. */
  Task takeOutUnlisted(TaskQueue queue, Slots lone) {
    return takeOut(queue, lone, _ -> true);
  }

  private @Nullable Slots firstBefore(TaskQueue queue, @Nullable IndexEntry offer) {
    IndexEntry first = rows.first(queue);
    if (first == null || (offer != null && offer.rank().isBefore(first.rank()))) {
      return null;
    }
    Run run = rows.get(first.target());
    long present = rows.present(run);
    if (offer != null && offer.rank().isBefore(run.rank(Long.numberOfTrailingZeros(present)))) {
      return null;
    }
    rows.readAhead(queue, run);
    return new Slots(run, Long.lowestOneBit(present));
  }

  /** Returns the first task that is left in a run, which {@link #peek} then finds at once. */
  IndexEntry firstIn(Key key) {
    Run run = rows.peek(key);
    lastFound = run;
    int slot = Long.numberOfTrailingZeros(rows.present(run));
    return new IndexEntry(run.rank(slot), run.keyOf(slot));
  }

  /** Returns up to {@code limit} of the queue's tasks at or above the rank, in claim order. */
  List<IndexEntry> list(TaskQueue queue, Rank from, int limit) {
    List<IndexEntry> found = new ArrayList<>();
    for (IndexEntry entry = rows.firstReaching(queue, from);
        entry != null && found.size() < limit; ) {
      Run run = rows.get(entry.target());
      for (long left = rows.present(run); left != 0 && found.size() < limit; left &= left - 1) {
        int slot = Long.numberOfTrailingZeros(left);
        if (!run.rank(slot).isBefore(from)) {
          found.add(new IndexEntry(run.rank(slot), run.keyOf(slot)));
        }
      }
      entry = rows.after(queue, run);
    }
    return found;
  }

  /** Must come before each spill of the cache. */
  void closeAll() {
    rows.closeAll();
  }

  /** Must come before each write-back of the cache. */
  void flush(boolean isCarrying) {
    rows.flush(isCarrying);
  }

  /** Must follow each write-back of the cache. */
  void writeBack(Changes changes) {
    rows.writeBack(changes);
  }

  /**
   * Whether the group's tasks would take over a quarter of its cache as rows, and the queue has 64
   * ready ones or would take 1/128 of the cache. Otherwise tasks are claimed too soon for a run to
   * pay.
   */
  private boolean isDeep(TaskQueue queue, Task like) {
    long ready = queue.count(TaskState.READY);
    return (ready >= DEEP_QUEUE || live.wouldOverflow(QUEUE_SHARE * ready, like))
        && live.wouldOverflow(CACHE_SHARE * (live.count() + taskCount()), like);
  }

  /** Whether it passes the whole backlog. Its run would be made and deleted for it alone. */
  private boolean isClaimedSoon(TaskQueue queue, Task task) {
    IndexEntry first = rows.first(queue);
    return first != null
        && task.priority < first.rank().value()
        && indexes.countBelow(queue.offeredIndex, task.claimRank()) < FEW_AHEAD;
  }

  /**
   * Remembers that the queue has had the priority, and returns whether it had it lately already.
   */
  private boolean notePriority(TaskQueue queue, Task task) {
    int hash = Key.hashOf(queue.number, task.priority);
    int cell = hash & (REMEMBERED_PRIORITIES - 1);
    boolean isKnown = seenPriorities[cell] == hash;
    seenPriorities[cell] = hash;
    return isKnown || rows.open(queue, task) != null;
  }

  private @Nullable Slots slotsOf(Key task, long sinceTicket) {
    if (taskCount() == 0) {
      return null;
    }
    Key.Reader names = task.fields();
    Name zone = names.name();
    Name id = names.name();
    ToLongFunction<Run> slotsIn = run -> run.withId(rows.present(run), id);
    Slots slots = searchLastFound(zone, slotsIn);
    return slots != null ? slots : searchRuns(rows.find(task, sinceTicket), zone, slotsIn);
  }

  private @Nullable Slots slotsOfLock(Name zone, Name lock, long sinceTicket) {
    ToLongFunction<Run> slotsIn = run -> run.withLock(rows.present(run), lock);
    Slots slots = searchLastFound(zone, slotsIn);
    return slots != null
        ? slots
        : searchRuns(rows.find(Keys.lanes(zone, lock), sinceTicket), zone, slotsIn);
  }

  private @Nullable Slots searchRuns(long[] numbers, Name zone, ToLongFunction<Run> slotsIn) {
    Slots slots = null;
    for (int i = 0; i < numbers.length && slots == null; i++) {
      lastFound = rows.peek(Keys.run(numbers[i]));
      slots = searchLastFound(zone, slotsIn);
    }
    return slots;
  }

  private @Nullable Slots searchLastFound(Name zone, ToLongFunction<Run> slotsIn) {
    Run run = lastFound;
    if (run == null || !run.zone.equals(zone) || !rows.isLive(run.number)) {
      return null;
    }
    long tasks = slotsIn.applyAsLong(run);
    return tasks == 0 ? null : new Slots(run, tasks);
  }

  private Task takeOutAndShrink(Slots slots) {
    Task task = takeOut(queueOf(slots.run()), slots, _ -> false);
    shrinkIfSparse(slots.run());
    return task;
  }

  private void shrinkIfSparse(Run run) {
    if (rows.isLive(run.number) && rows.shrinkIfSparse(queueOf(run), run)) {
      lastFound = null; // Its slots may now be others.
      walked.removeIf(it -> it.number == run.number);
    }
  }

  private TaskQueue queueOf(Run run) {
    return queues.get(queues.keyOf(run.zone, run.queue.utf8(), 0, run.queue.length()));
  }

  /** Returns the first of the slots' tasks. The others of its lock leave with it. */
  private Task takeOut(TaskQueue queue, Slots slots, Predicate<Task> isLeaving) {
    Run run = slots.run();
    int wantedSlot = Long.numberOfTrailingZeros(slots.bits());
    Task wanted = giveRow(queue, run, wantedSlot);
    if (run.isJoint) {
      Key lock = Keys.lockRow(run.zone, Invariant.present(run.lock(wantedSlot)));
      lockRows.create(lock, LockRow.wantedOnlyBy(lock, queue, wanted));
      rows.remove(queue, run, slots.bits());
      return wanted;
    }
    long tasks = wanted.lock == null ? slots.bits() : run.withLockOf(wantedSlot, rows.present(run));
    wanted.isUnlisted = Long.bitCount(tasks) == 1 && isLeaving.test(wanted);
    if (!wanted.isUnlisted) {
      LockQueue lane =
          wanted.lock == null ? null : emptyLane(queue, wanted.lock, Long.bitCount(tasks));
      for (long left = tasks; left != 0; left &= left - 1) {
        int slot = Long.numberOfTrailingZeros(left);
        Task task = slot == wantedSlot ? wanted : giveRow(queue, run, slot);
        indexes.add(
            left == tasks ? queue.offeredIndex : queue.blockedIndex, task.claimRank(), task.key);
        if (lane != null) {
          lane.add(lane.all().sole(), task.offer());
        }
      }
    }
    rows.remove(queue, run, tasks);
    return wanted;
  }

  private Task giveRow(TaskQueue queue, Run run, int slot) {
    Task task = run.task(slot);
    task.join(queue);
    live.addRow(task);
    return task;
  }

  /** The lock has no rows, and saying so spares the store the look-ups. */
  private LockQueue emptyLane(TaskQueue queue, Name lock, int taskCount) {
    Key lanes = Keys.lanes(queue.zone, lock);
    indexes.noteEmpty(lanes);
    if (taskCount > 1) {
      indexes.noteEmpty(Keys.parkedLanes(queue.zone, lock));
    }
    return new LockQueue(new LockLanes(indexes, lanes, /* joint= */ null), queue);
  }
}
