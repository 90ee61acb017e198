package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCache;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Rows;
import io.viewq.rows.Slot;
import io.viewq.rows.Table;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Who holds each lock, and which of its waiting tasks are offered to claims.
 *
 * <p>At most the front task of a {@link LockQueue} is offered, so a lane costs a claim the same
 * however long it is. While the lock is held the lane is <em>parked</em>, and offers nothing.
 *
 * <p>Parking every lane would make taking a lock as slow as the lock is spread over queues. Parking
 * only when a claim trips over a lane would leave one claim to park those of every held lock. So a
 * few lanes are parked at once, which is all that nearly any lock has, and the rest by the claims
 * that meet them.
 *
 * <p>Freeing a lock reopens the lanes that were parked, as far as the {@link EntryBudget} goes.
 * Timer messages reopen the rest, and until then each claim reopens those of its own queues.
 */
final class Locks {
  private static final class Holder extends Slot {
    final Name worker;
    final Key task;

    /**
     * Knowing that no lane is parked spares the store a look-up when the lock is freed. Replicas
     * may differ in whether they know it, as the rows of release 0.1.0 do not say.
     */
    boolean mayHaveParked;

    Holder(Key key, Name worker, Key task, boolean mayHaveParked) {
      super(key);
      this.worker = worker;
      this.task = task;
      this.mayHaveParked = mayHaveParked;
    }
  }

  private final Rows<Holder> holders;

  /** A lane with a notice shows the front that it had at this time, until it is next looked at. */
  private final Rows<Long> noticeTimes;

  private final ReopeningLocks reopening;
  private final LockUrgency urgency;
  private final HeapRoom room;
  private final EntryBudget budget;
  private final Ledger ledger;
  private final Indexes indexes;
  private final Queues queues;
  private final Offers offers;

  Locks(
      HeapRoom room,
      Indexes indexes,
      Queues queues,
      Offers offers,
      Ledger ledger,
      EntryBudget budget) {
    RowCache cache = room.cache();
    this.room = room;
    this.holders =
        cache
            .countedRows(Table.ROWS, new HolderCodec(), Keys.HOLDER_CENSUS)
            .carriedUnder(Keys.CARRIED_HOLDERS);
    this.noticeTimes = cache.countedRows(Table.ROWS, new NumberCodec(), Keys.NOTICE_CENSUS);
    this.reopening = new ReopeningLocks(cache, indexes);
    this.urgency = new LockUrgency(room, indexes, queues, budget);
    this.budget = budget;
    this.ledger = ledger;
    this.indexes = indexes;
    this.queues = queues;
    this.offers = offers;
  }

  /**
   * Returns a handle on the lock. It has only keys, so there may be several, and each stays valid.
   */
  Lock named(Name zone, Name name) {
    return new Lock(zone, name);
  }

  /** Returns the handle that a task with a lock keeps, whose keys remember the lock's rows. */
  Lock of(Task task) {
    Lock lock = task.lockHandle;
    if (lock == null) {
      lock = task.lockHandle = named(task.zone, Invariant.present(task.lock));
    }
    return lock;
  }

  /** Whether none of the locks {@linkplain Lock#hasRows has rows}. Many are cheaper at once. */
  boolean haveNoRows(List<Lock> all) {
    return indexes.areEmpty(all.stream().map(lock -> lock.lanes).toList())
        && holders.lacksAll(all.stream().map(lock -> lock.holder).toList());
  }

  /** Must follow each change to a queue's settings. */
  void noteConfigured(TaskQueue queue) {
    urgency.noteConfigured(queue);
  }

  boolean hasLanesToReopen() {
    return !reopening.isEmpty();
  }

  /** Reopens the lanes of free locks, as far as the budget goes. */
  void reopenSome() {
    ReopeningLocks.LockName next = reopening.first();
    while (next != null && named(next.zone(), next.lock()).goOnReopening()) {
      next = reopening.first();
    }
  }

  /** Returns whether so few of the zone's locks are left to reopen that a claim can check each. */
  boolean reopenAllButFew(Name zone) {
    for (var some = firstReopening(zone);
        some.size() > budget.lanesPerLock();
        some = firstReopening(zone)) {
      if (!named(zone, some.getFirst().lock()).goOnReopening()) {
        return false;
      }
    }
    return true;
  }

  /** Reopens one queue's lanes, after {@link #reopenAllButFew} and the freeing of one more lock. */
  void reopenLanesOf(TaskQueue queue) {
    if (hasLanesToReopen()) {
      for (ReopeningLocks.LockName name : firstReopening(queue.zone)) {
        named(name.zone(), name.lock()).reopenForClaim(queue);
      }
    }
  }

  /** The same for the locks that one completion of many tasks has freed, which are not few. */
  void reopenLanesOf(Name zone, Set<Name> freed, List<Key> queueKeys) {
    for (Name lock : freed) {
      for (int i = 0; i < queueKeys.size() && reopening.contains(zone, lock); i++) {
        room.make();
        TaskQueue queue = queues.find(queueKeys.get(i));
        if (queue != null) {
          named(zone, lock).reopenForClaim(queue);
        }
      }
    }
  }

  private List<ReopeningLocks.LockName> firstReopening(Name zone) {
    return reopening.firstIn(zone, budget.lanesPerLock() + 1);
  }

  /** One lock. The entries that its methods take are ranked as in {@link Offers}. */
  final class Lock {
    /** Also stands for the lock in the index of runs. */
    final Key lanes;

    private final Name zone;
    final Name name;
    private final Key holder;

    /** Is null until it is needed, which for most locks is never. */
    private @Nullable Key parkedLanes;

    private Lock(Name zone, Name name) {
      this.zone = zone;
      this.name = name;
      this.holder = Keys.lockHolder(zone, name);
      this.lanes = Keys.lanes(zone, name);
    }

    @Nullable Name holder() {
      Holder held = holders.get(holder);
      return held == null ? null : held.worker;
    }

    /** Returns the id of the task with which the lock is held. For reading only. */
    @Nullable String heldTask() {
      Holder held = holders.peek(holder);
      return held == null ? null : held.task.secondText();
    }

    /** Whether a task holds it or is in one of its lanes. If none, some may be in {@link Runs}. */
    boolean hasRows() {
      return !indexes.isEmpty(lanes) || holders.peek(holder) != null;
    }

    /** Spares the store the look-ups of a lock that the caller knows to have no rows. */
    void noteUnused() {
      indexes.noteEmpty(lanes);
      holders.noteAbsent(holder);
    }

    /**
     * Takes the task's queue, and whether {@link #withdraw} has left its lane there without an
     * offer. That lane is mostly parked at once, so its next task need never be offered.
     */
    void take(Name worker, Key task, TaskQueue home, boolean lacksOffer) {
      Invariant.check(holder() == null, "a lock is taken twice");
      holders.create(holder, new Holder(holder, worker, task, reopening.remove(zone, name)));
      int most = budget.earnLanesOfLock();
      boolean isOfferOwed = lacksOffer;
      IndexEntry front = indexes.first(lanes);
      for (int seen = 0; front != null && seen < most; seen++) {
        long number = front.rank().queue();
        TaskQueue queue = number == home.number ? home : queues.numbered(zone, number);
        if (isOfferOwed && number == home.number) {
          budget.spendLane();
          markParked(queue);
          isOfferOwed = false;
        } else if (!isParked(queue)) {
          tidy(queue);
        }
        front = indexes.ceiling(lanes, Rank.startOfQueue(number + 1));
      }
      if (isOfferOwed && front != null) {
        show(home);
      }
    }

    /** Takes the token with which it was held. It {@linkplain HeapRoom#make makes room}. */
    void free(long token) {
      Holder held = Linked.row(holders.get(holder), holder);
      holders.delete(holder);
      if (!held.mayHaveParked) {
        // Most locks serve one task, and would fill the cache with the absence of their rows.
        holders.forgetAbsence(holder);
        indexes.forgetIfEmpty(lanes);
        return;
      }
      if (indexes.isEmpty(parkedLanes())) {
        return; // It must earn no lanes, or the budget would depend on what this replica knew.
      }
      budget.earnLanesOfLock();
      if (!reopenParked()) {
        reopening.add(zone, name, token);
      }
    }

    @Nullable IndexEntry offerIn(TaskQueue queue) {
      LockQueue.Front front = frontIn(queue);
      return front == null ? null : front.task();
    }

    /** Returns what claims see of its lane in the queue, or null if that is parked or empty. */
    LockQueue.@Nullable Front frontIn(TaskQueue queue) {
      LockQueue.Front shown = shown(queue);
      return shown == null || isParked(queue) ? null : shown;
    }

    /** Readies a held lock for the next two methods. Returns false if the budget runs out first. */
    boolean prepareToCompare() {
      return urgency.prepare(lanes);
    }

    /** Whether a ready task of an unpaused queue needs it, and has a lower priority than that. */
    boolean isNeededMoreUrgently(long priority) {
      return urgency.isNeededBefore(lanes, priority);
    }

    @Nullable IndexEntry mostUrgent() {
      return urgency.mostUrgent(lanes);
    }

    /** Parks a lane of a held lock, or else renews the offer of one whose notice has come due. */
    void tidy(TaskQueue queue) {
      budget.spendLane();
      hide(queue, Linked.row(shown(queue), lanes));
      parkOrShow(queue);
    }

    private void parkOrShow(TaskQueue queue) {
      if (holder() != null) {
        markParked(queue);
      } else {
        show(queue);
      }
    }

    void addWaiting(TaskQueue queue, IndexEntry task) {
      LockQueue.Front shown = shown(queue);
      lane(queue).add(task);
      urgency.noteAdded(lanes, queue, task.rank(), /* isNewLane= */ shown == null);
      if (shown == null && holder() != null && hasFewParkedLanes()) {
        markParked(queue);
      }
      if (isParked(queue)) {
        offers.block(queue, task);
      } else if (shown == null) {
        offers.offer(queue, task.rank(), task.target());
      } else {
        offers.block(queue, task);
        replace(queue, shown);
        offers.announce(queue); // Claims may be waiting, if those ahead of it are being recalled.
      }
    }

    /**
     * Takes a task off its lane. Returns whether the caller must {@link #show} the next, or {@link
     * #take} the lock.
     */
    boolean withdraw(TaskQueue queue, IndexEntry task) {
      LockQueue.Front shown = isParked(queue) ? null : shown(queue);
      lane(queue).remove(task);
      urgency.noteRemoved(lanes, queue, task.rank());
      if (shown == null) {
        offers.unblock(queue, task);
        if (lane(queue).isEmpty()) {
          indexes.remove(parkedLanes(), Rank.ofTicket(queue.number));
        }
      } else if (task.isAt(shown.task())) {
        offers.withdraw(queue, task.rank());
        withdrawNotice(queue, shown);
        return true;
      } else {
        offers.unblock(queue, task);
        replace(queue, shown);
      }
      return false;
    }

    /**
     * Returns whether the lock has left the {@link ReopeningLocks}. That takes a lane's worth of
     * the budget, as there may be any number whose parked lanes have all been emptied.
     */
    private boolean goOnReopening() {
      if (!reopenParked() || !budget.hasLane()) {
        return false;
      }
      room.make();
      budget.spendLane();
      reopening.remove(zone, name);
      return true;
    }

    /** Returns whether the budget was enough for all. */
    private boolean reopenParked() {
      IndexEntry lane = indexes.first(parkedLanes());
      for (; lane != null && budget.hasLane(); lane = indexes.first(parkedLanes())) {
        room.make();
        reopen(queues.get(lane.target()));
      }
      return lane == null;
    }

    private void reopenForClaim(TaskQueue queue) {
      if (isParked(queue)) {
        budget.earnLane();
        reopen(queue);
      }
    }

    private void reopen(TaskQueue queue) {
      budget.spendLane();
      indexes.remove(parkedLanes(), Rank.ofTicket(queue.number));
      show(queue);
    }

    /** Returns what the lane shows to claims, unless it is parked. */
    private LockQueue.@Nullable Front shown(TaskQueue queue) {
      Long millis = noticeTimeOf(queue);
      return lane(queue).front(millis == null ? Long.MAX_VALUE : millis);
    }

    private @Nullable Long noticeTimeOf(TaskQueue queue) {
      return noticeTimes.count() == 0 ? null : noticeTimes.get(noticeTime(queue));
    }

    /** Follows a change to the lane that has left the offered task in it. */
    private void replace(TaskQueue queue, LockQueue.Front shown) {
      LockQueue.Front front =
          shown.notice() != null ? null : lane(queue).front(ledger.delaysEndedMillis);
      if (front == null || front.notice() != null || !front.task().isAt(shown.task())) {
        hide(queue, shown);
        show(queue);
      }
    }

    /** Offers the front of a lane that has no offer, unless it is empty. */
    void show(TaskQueue queue) {
      LockQueue.Front front = lane(queue).front(ledger.delaysEndedMillis);
      if (front == null) {
        return;
      }
      offers.unblock(queue, front.task());
      offers.offer(queue, front.task().rank(), front.task().target());
      if (front.notice() != null) {
        offers.giveNotice(queue, front.notice());
        noticeTimes.create(noticeTime(queue), ledger.delaysEndedMillis);
      }
    }

    private void hide(TaskQueue queue, LockQueue.Front shown) {
      offers.withdraw(queue, shown.task().rank());
      offers.block(queue, shown.task());
      withdrawNotice(queue, shown);
    }

    private void withdrawNotice(TaskQueue queue, LockQueue.Front shown) {
      if (shown.notice() != null) {
        offers.withdrawNotice(queue, shown.notice());
        noticeTimes.delete(noticeTime(queue));
      }
    }

    private Key parkedLanes() {
      if (parkedLanes == null) {
        parkedLanes = Keys.parkedLanes(zone, name);
      }
      return parkedLanes;
    }

    private LockQueue lane(TaskQueue queue) {
      return new LockQueue(indexes, lanes, queue);
    }

    private Key noticeTime(TaskQueue queue) {
      return Keys.noticeTime(queue.number, name);
    }

    private boolean isParked(TaskQueue queue) {
      Holder held = holders.get(holder);
      return (held != null ? held.mayHaveParked : reopening.contains(zone, name))
          && isMarkedParked(queue);
    }

    private boolean isMarkedParked(TaskQueue queue) {
      return indexes.contains(parkedLanes(), Rank.ofTicket(queue.number));
    }

    private boolean hasFewParkedLanes() {
      int few = budget.lanesPerLock();
      return indexes.list(parkedLanes(), Rank.LOWEST, few).size() < few;
    }

    private void markParked(TaskQueue queue) {
      Holder held = Linked.row(holders.get(holder), holder);
      if (!held.mayHaveParked) {
        held.mayHaveParked = true;
        holders.changed(held);
      }
      indexes.add(parkedLanes(), Rank.ofTicket(queue.number), queue.key);
    }
  }

  private static final class HolderCodec implements RowCodec<Holder> {
    @Override
    public void write(Holder holder, RowWriter out) {
      holder.task.copySecondText(out.name(holder.worker)).flag(holder.mayHaveParked);
    }

    @Override
    public Holder read(Key key, RowReader in) {
      // Release 0.1.0 wrote no flag.
      return new Holder(
          key, in.name(), Key.of(Keys.TASK, key.fields().name(), in), !in.hasMore() || in.flag());
    }

    @Override
    public int heapBytes(Holder holder) {
      return 128 + holder.worker.length() + holder.task.length();
    }
  }
}
