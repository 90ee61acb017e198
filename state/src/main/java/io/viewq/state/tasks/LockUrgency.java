package io.viewq.state.tasks;

import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Rows;
import io.viewq.rows.Table;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the priority of the most urgent ready task that needs a lock and no other, in any unpaused
 * queue. A lock is named by the key of its {@linkplain Keys#lanes lanes}.
 *
 * <p>Nearly every lock has few lanes, whose fronts are simply compared. One that gets more also
 * gets a <em>ranking</em>, and keeps it while any task waits for it. That is an index in claim
 * order across the queues, with at least the first task of each priority in each lane. A lock that
 * got its lanes before release 0.3.0 is ranked when it is first asked about.
 *
 * <p>A queue can have any number of locks, so pausing it changes no ranking. Its entries are
 * <em>set aside</em> with the queue as they come to the front, and are put back after it has been
 * unpaused. No client can see any of this work, so {@link #prepare} spreads it over entries.
 */
final class LockUrgency {
  private static final long COMPLETE = Long.MAX_VALUE;

  /** For each lock with a ranking, the rank in its lanes from which that has yet to be filled. */
  private final Rows<Rank> unrankedFrom;

  private final HeapRoom room;
  private final Indexes indexes;
  private final Queues queues;
  private final EntryBudget budget;

  LockUrgency(HeapRoom room, Indexes indexes, Queues queues, EntryBudget budget) {
    this.unrankedFrom = room.cache().countedRows(Table.ROWS, new RankCodec(), Keys.RANKING_CENSUS);
    this.room = room;
    this.indexes = indexes;
    this.queues = queues;
    this.budget = budget;
  }

  /**
   * Makes {@link #isNeededBefore} cheap for the rest of this operation, or returns false if the
   * budget runs out first.
   */
  boolean prepare(Key lanes) {
    if (!hasRanking(lanes)) {
      if (hasFewLanes(lanes)) {
        return true;
      }
      unrankedFrom.create(Keys.unrankedFrom(lanes), Rank.LOWEST);
    }
    return fill(lanes, this::takeStep) && putBackUnpaused(zoneOf(lanes)) && setAsidePaused(lanes);
  }

  /** Whether a ready task of an unpaused queue needs it, and has a lower priority than that. */
  boolean isNeededBefore(Key lanes, long priority) {
    // Tasks that were unblocked since `prepare` may have begun a ranking, and left it unfilled.
    // They are few, and so are the lanes then.
    boolean isRanked = hasWholeRanking(lanes);
    Key index = isRanked ? Keys.ranking(lanes) : lanes;
    IndexEntry entry = firstReady(index, Rank.LOWEST);
    while (entry != null) {
      room.make();
      budget.spendOnTask();
      Rank rank = entry.rank();
      long queue = isRanked ? queueOf(entry) : rank.queue();
      if (rank.value() < priority && !isPaused(lanes, queue)) {
        return true;
      } else if (rank.value() >= priority && isRanked) {
        break;
      }
      entry = firstReady(index, isRanked ? rank.next() : Rank.startOfQueue(queue + 1));
    }
    return false;
  }

  /** Returns its most urgent ready task in an unpaused queue. Must follow {@link #prepare}. */
  @Nullable IndexEntry mostUrgent(Key lanes) {
    if (hasRanking(lanes)) {
      IndexEntry first = firstReady(Keys.ranking(lanes), Rank.LOWEST);
      return first == null ? null : indexes.ceiling(lanes, first.rank().inQueue(queueOf(first)));
    }
    IndexEntry most = null;
    for (IndexEntry front = firstReady(lanes, Rank.LOWEST);
        front != null;
        front = firstReady(lanes, Rank.startOfQueue(front.rank().queue() + 1))) {
      if ((most == null || front.rank().value() < most.rank().value())
          && !isPaused(lanes, front.rank().queue())) {
        most = front;
      }
    }
    return most;
  }

  boolean hasRanking(Key lanes) {
    return unrankedFrom.count() > 0 && unrankedFrom.get(Keys.unrankedFrom(lanes)) != null;
  }

  boolean hasWholeRanking(Key lanes) {
    return hasRanking(lanes) && progressOf(Keys.unrankedFrom(lanes)).queue() == COMPLETE;
  }

  /** Must follow each addition to a lane. Takes the task's rank as in {@link Offers}. */
  void noteAdded(Key lanes, TaskQueue queue, Rank task, boolean mayBeNewLane) {
    if (hasRanking(lanes)) {
      rankFirstOf(lanes, queue.number, task.value());
    } else if (mayBeNewLane && !hasFewLanes(lanes)) {
      unrankedFrom.create(Keys.unrankedFrom(lanes), Rank.LOWEST);
      int[] steps = {0};
      var _ = fill(lanes, () -> steps[0]++ <= 2 * budget.lanesPerLock());
    }
  }

  /** The same for a removal. */
  void noteRemoved(Key lanes, TaskQueue queue, Rank task) {
    if (!hasRanking(lanes)) {
      return;
    }
    if (indexes.contains(Keys.ranking(lanes), task)) {
      indexes.remove(Keys.ranking(lanes), task);
    } else if (indexes.contains(Keys.setAside(queue.number), task)) {
      removeSetAside(queue.zone, queue.number, task);
    }
    rankFirstOf(lanes, queue.number, task.value());
    if (indexes.isEmpty(lanes)) {
      unrankedFrom.discard(Keys.unrankedFrom(lanes));
    }
  }

  /** Must follow each change to a queue's settings. */
  void noteConfigured(TaskQueue queue) {
    Rank number = Rank.ofTicket(queue.number);
    if (unrankedFrom.count() > 0
        && !queue.settings.getPaused()
        && !indexes.isEmpty(Keys.setAside(queue.number))
        && !indexes.contains(Keys.toPutBack(queue.zone), number)) {
      indexes.add(Keys.toPutBack(queue.zone), number, Keys.setAside(queue.number));
    }
  }

  /** One lane is always few, as another replica may have its tasks in a run instead. */
  private boolean hasFewLanes(Key lanes) {
    IndexEntry front = indexes.first(lanes);
    for (int seen = 0; front != null && seen < Math.max(1, budget.lanesPerLock()); seen++) {
      front = indexes.ceiling(lanes, Rank.startOfQueue(front.rank().queue() + 1));
    }
    return front == null;
  }

  /** Like the next two, returns false if it has run out of steps. */
  private boolean fill(Key lanes, BooleanSupplier takeStep) {
    Key progress = Keys.unrankedFrom(lanes);
    while (progressOf(progress).queue() != COMPLETE) {
      if (!takeStep.getAsBoolean()) {
        return false;
      }
      IndexEntry next = indexes.ceiling(lanes, progressOf(progress));
      if (next == null) {
        unrankedFrom.put(progress, Rank.startOfQueue(COMPLETE));
      } else {
        rankFirstOf(lanes, next.rank().queue(), next.rank().value());
        unrankedFrom.put(progress, Rank.after(next.rank().value()).inQueue(next.rank().queue()));
      }
    }
    return true;
  }

  private Rank progressOf(Key progress) {
    return Linked.row(unrankedFrom.get(progress), progress);
  }

  private boolean putBackUnpaused(Name zone) {
    for (IndexEntry queue; (queue = indexes.first(Keys.toPutBack(zone))) != null; ) {
      if (!takeStep()) {
        return false;
      }
      IndexEntry task = Linked.row(indexes.first(queue.target()), queue.target());
      removeSetAside(zone, queueOf(queue), task.rank());
      indexes.add(task.target(), task.rank(), queue.target());
    }
    return true;
  }

  private boolean setAsidePaused(Key lanes) {
    Key ranking = Keys.ranking(lanes);
    IndexEntry front;
    while ((front = firstReady(ranking, Rank.LOWEST)) != null && isPaused(lanes, queueOf(front))) {
      if (!takeStep()) {
        return false;
      }
      indexes.remove(ranking, front.rank());
      indexes.add(front.target(), front.rank(), ranking);
    }
    return true;
  }

  private boolean takeStep() {
    if (!budget.hasLane()) {
      return false;
    }
    budget.spendLane();
    room.make();
    return true;
  }

  /** Among a lane's tasks of one priority, the first is also the earliest to be ready. */
  private void rankFirstOf(Key lanes, long queue, long priority) {
    IndexEntry first = indexes.ceiling(lanes, Rank.of(priority, 0).inQueue(queue));
    if (first == null || first.rank().queue() != queue || first.rank().value() != priority) {
      return;
    }
    Rank rank = first.rank().inQueue(0);
    if (!indexes.contains(Keys.ranking(lanes), rank)
        && !indexes.contains(Keys.setAside(queue), rank)) {
      indexes.add(Keys.ranking(lanes), rank, Keys.setAside(queue));
    }
  }

  private void removeSetAside(Name zone, long queue, Rank task) {
    indexes.remove(Keys.setAside(queue), task);
    if (indexes.isEmpty(Keys.setAside(queue))
        && indexes.contains(Keys.toPutBack(zone), Rank.ofTicket(queue))) {
      indexes.remove(Keys.toPutBack(zone), Rank.ofTicket(queue));
    }
  }

  private @Nullable IndexEntry firstReady(Key index, Rank from) {
    return indexes.ceiling(index, from, room.ledger().delaysEndedMillis);
  }

  private boolean isPaused(Key lanes, long queue) {
    return queues.numbered(zoneOf(lanes), queue).settings.getPaused();
  }

  /**
   * Takes an entry that points to a queue's {@linkplain Keys#setAside index of those set aside}.
   */
  private static long queueOf(IndexEntry entry) {
    return entry.target().fields().number();
  }

  private static Name zoneOf(Key lanes) {
    return lanes.fields().name();
  }

  private static final class RankCodec implements RowCodec<Rank> {
    @Override
    public void write(Rank rank, RowWriter out) {
      rank.write(out);
    }

    @Override
    public Rank read(Key key, RowReader in) {
      return Rank.read(in);
    }

    @Override
    public int heapBytes(Rank rank) {
      return 48;
    }
  }
}
