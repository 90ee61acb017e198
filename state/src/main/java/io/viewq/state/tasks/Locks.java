package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.protocol.Limits;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCache;
import io.viewq.rows.Rows;
import io.viewq.rows.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Who holds each lock, and which of its waiting tasks are offered to claims.
 *
 * <p>At most the front task of a {@link LockQueue} is offered, so a lane costs a claim the same
 * however long it is. While the lock is <em>full</em>, with as many holders as its capacity, the
 * lane is <em>parked</em>, and offers nothing. A task with several locks gets into a lane by way of
 * {@link LockBranches}.
 *
 * <p>Parking every lane would make taking a lock as slow as the lock is spread over queues. Parking
 * only when a claim trips over a lane would leave one claim to park those of every full lock. So a
 * few lanes are parked at once, which is all that nearly any lock has, and the rest by the claims
 * that meet them.
 *
 * <p>Freeing a place reopens what was parked, as far as the {@link EntryBudget} goes. Timer
 * messages reopen the rest, and until then each claim reopens the lanes of its own queues.
 */
final class Locks {
  /** Stands for a token that cannot rank a lock among the {@link ReopeningLocks}. */
  private static final long NO_TOKEN = 0;

  final LockTickets tickets;
  final LockBranches branches;
  final LockAlarms alarms;

  /**
   * Not stored: rises whenever a lock with a row is left to reopen, which no rehearsal of a claim
   * can have allowed for.
   */
  long lateReopenings;

  private final Rows<LockRow> rows;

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
      Rows<LockRow> rows,
      Indexes indexes,
      LiveTasks live,
      Queues queues,
      Offers offers,
      Ledger ledger,
      EntryBudget budget) {
    RowCache cache = room.cache();
    this.room = room;
    this.rows = rows;
    this.noticeTimes = cache.countedRows(Table.ROWS, new NumberCodec(), Keys.NOTICE_CENSUS);
    this.reopening = new ReopeningLocks(cache, indexes);
    this.urgency = new LockUrgency(room, indexes, queues, budget);
    this.tickets = new LockTickets(cache);
    this.branches = new LockBranches(this, room, budget, indexes, live, queues, offers);
    this.alarms = new LockAlarms(indexes, tickets);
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

  /** Takes the key of a lock's row. */
  Lock at(Key row) {
    Key.Reader fields = row.fields();
    return new Lock(fields.name(), fields.name());
  }

  /**
   * Returns the lock in whose lane a task waits, or its only one. The task keeps the handle, whose
   * keys remember the lock's rows.
   */
  Lock of(Task task) {
    if (task.hasSeveralLocks()) {
      return allOf(task).get(Invariant.present(task.locks).placeAt(0));
    }
    Lock lock = task.lockHandle;
    if (lock == null) {
      lock = task.lockHandle = named(task.zone, Invariant.present(task.lock));
    }
    return lock;
  }

  /** Returns all of a task's locks, in the order given. */
  List<Lock> allOf(Task task) {
    TaskLocks several = task.locks;
    if (several == null || !task.hasSeveralLocks()) {
      return task.lock == null ? List.of() : List.of(of(task));
    } else if (several.handles == null) {
      Lock[] handles = new Lock[several.names.size()];
      Arrays.setAll(handles, place -> named(task.zone, several.names.get(place)));
      several.handles = List.of(handles);
    }
    return several.handles;
  }

  /**
   * The same for a waiting task, beginning with those at which the most tasks are parked at once.
   */
  List<Lock> outermostFirst(Task task) {
    TaskLocks several = task.locks;
    if (several == null) {
      return allOf(task);
    }
    List<Lock> all = new ArrayList<>(allOf(task));
    all.sort(Comparator.comparingInt(it -> several.depthOf(several.names.indexOf(it.name))));
    return all;
  }

  /**
   * Finds a lock that a waiting task with several has to itself, and is not filed under. It deletes
   * that lock's row, so the task must go into a joint run next.
   */
  @Nullable Name dropRowOfOwnLock(Task task) {
    TaskLocks filing = Invariant.present(task.locks);
    List<Lock> all = allOf(task);
    for (int place = 0; place < all.size(); place++) {
      Lock lock = all.get(place);
      if (filing.depthOf(place) == filing.pathLength()
          && Linked.row(rows.get(lock.key), lock.key).isOnlyWantedByOne()
          && indexes.isEmpty(lock.lanes)
          && !reopening.contains(lock.zone, lock.name)) {
        rows.discard(lock.key);
        return lock.name;
      }
    }
    return null;
  }

  /** Frees the places of a task whose claim has ended. It {@linkplain HeapRoom#make makes room}. */
  void free(Task task) {
    if (task.hasSeveralLocks()) {
      allOf(task).forEach(lock -> lock.free(task, NO_TOKEN));
    } else {
      of(task).free(task, task.ticket);
    }
  }

  /** Whether none of the locks {@linkplain Lock#hasRows has rows}. Many are cheaper at once. */
  boolean haveNoRows(List<Lock> all) {
    return indexes.areEmpty(all.stream().map(lock -> lock.lanes).toList())
        && rows.lacksAll(all.stream().map(lock -> lock.key).toList());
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

  /**
   * Returns whether so few of the zone's locks are left to reopen that a claim can check each. It
   * could not find its own branches among theirs, so none is left that may have any.
   */
  boolean reopenAllButFew(Name zone) {
    var some = firstReopening(zone);
    for (; some.size() > budget.lanesPerLock(); some = firstReopening(zone)) {
      if (!named(zone, some.getFirst().lock()).goOnReopening()) {
        return false;
      }
    }
    for (int i = 0; i < some.size(); i++) {
      Lock lock = named(zone, some.get(i).lock());
      if (lock.wantingCount() > 0 && !lock.goOnReopening()) {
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

  /**
   * The same for the locks that one completion of many tasks has freed, which are not few. Returns
   * false if they are too many for an entry, and timers must do the rest.
   */
  boolean reopenLanesOf(Name zone, Set<Name> freed, List<Key> queueKeys) {
    int left =
        budget.version().isAtLeast(LogVersion.V9)
            ? Math.max(budget.workPerSearch(), Limits.LOCKS_PER_TASK * queueKeys.size())
            : Integer.MAX_VALUE;
    for (Name lock : freed) {
      for (int i = 0; i < queueKeys.size() && reopening.contains(zone, lock); i++) {
        if (left-- == 0) {
          return false;
        }
        room.make();
        TaskQueue queue = queues.find(queueKeys.get(i));
        if (queue != null) {
          named(zone, lock).reopenForClaim(queue);
        }
      }
    }
    return true;
  }

  private List<ReopeningLocks.LockName> firstReopening(Name zone) {
    return reopening.firstIn(zone, budget.lanesPerLock() + 1);
  }

  /** One lock. The entries that its methods take are ranked as in {@link Offers}. */
  final class Lock {
    /** Also stands for the lock in the index of runs. */
    final Key lanes;

    final Name zone;
    final Name name;
    private final Key key;

    // Each is null until it is needed, which for most locks is never.
    private @Nullable Key parkedLanes;
    private @Nullable Key wanting;
    private @Nullable Key jointLanes;

    private Lock(Name zone, Name name) {
      this.zone = zone;
      this.name = name;
      this.key = Keys.lockRow(zone, name);
      this.lanes = Keys.lanes(zone, name);
    }

    /** Whether it is free, has the default capacity, and is wanted by no task that needs others. */
    boolean isBlank() {
      return rows.get(key) == null;
    }

    boolean isFull() {
      LockRow row = rows.get(key);
      return row != null && row.isFull();
    }

    boolean hasOnePlaceLeft() {
      LockRow row = rows.get(key);
      return row == null || row.hasOnePlaceLeft();
    }

    boolean isKept() {
      LockRow row = rows.get(key);
      return row != null && row.keptAlarm != null;
    }

    /** Whether it is kept, and its {@link #keeping} says from whom. */
    boolean isKeptFromKnownTasks() {
      LockRow row = rows.get(key);
      return row != null && row.keptAlarm != null && row.keeping != null;
    }

    Keeping keeping() {
      LockRow row = rows.get(key);
      return row == null || row.keeping == null ? Keeping.NONE : row.keeping;
    }

    long wantingCount() {
      LockRow row = rows.get(key);
      return row == null ? 0 : row.wanting;
    }

    /** Like the next two, it leaves the cache as it is. */
    int capacity() {
      LockRow row = rows.peek(key);
      return row == null ? LockRow.DEFAULT_CAPACITY : row.capacity;
    }

    int heldCount() {
      LockRow row = rows.peek(key);
      return row == null ? 0 : row.held;
    }

    /** Returns the keys of up to that many of the tasks that hold it, oldest claim first. */
    List<Key> heldTasks(int most) {
      LockRow row = rows.peek(key);
      List<Key> tasks = new ArrayList<>();
      if (row != null && row.task != null) {
        tasks.add(row.task);
      }
      if (row != null && row.held > tasks.size()) {
        indexes
            .list(laterHolders(), Rank.LOWEST, most - tasks.size())
            .forEach(entry -> tasks.add(entry.target()));
      }
      return tasks;
    }

    /** Whether it has a row, or a task in one of its lanes. If not, some may be in {@link Runs}. */
    boolean hasRows() {
      return !indexes.isEmpty(lanes) || rows.peek(key) != null;
    }

    /** Spares the store the look-ups of a lock that the caller knows to have no rows. */
    void noteUnused() {
      indexes.noteEmpty(lanes);
      rows.noteAbsent(key);
    }

    /** None of its tasks may be in a run. It {@linkplain HeapRoom#make makes room}. */
    void setCapacity(int capacity) {
      LockRow row = rowToChange();
      if (row.capacityTicket != 0) {
        indexes.remove(Keys.capacities(), ZoneOrder.rank(zone.text(), row.capacityTicket));
      }
      long ticket = ledger.nextTicket(); // RecentKeys tells changes apart by their tickets.
      row.capacity = capacity;
      row.capacityTicket = capacity == LockRow.DEFAULT_CAPACITY ? 0 : ticket;
      if (row.capacityTicket != 0) {
        indexes.add(Keys.capacities(), ZoneOrder.rank(zone.text(), ticket), key);
      }
      saveAndReopen(row, NO_TOKEN);
    }

    /** Lists a waiting task that needs other locks too. None of this one's may be in a run. */
    void addWanting(TaskQueue queue, IndexEntry task) {
      LockRow row = rowToChange();
      IndexEntry entry = new IndexEntry(task.rank().inQueue(queue.number), task.target());
      if (row.loneWanting != null) {
        indexes.noteEmpty(wanting());
        indexes.add(wanting(), row.loneWanting.rank(), row.loneWanting.target());
        row.loneWanting = null;
      }
      if (row.wanting++ == 0) {
        row.loneWanting = entry;
      } else {
        indexes.add(wanting(), entry.rank(), entry.target());
      }
      save(row);
    }

    /**
     * Returns up to that many of those tasks that are ready by that time, ranked as in its lanes.
     */
    List<IndexEntry> listWanting(Rank from, long millis, int most) {
      LockRow row = rows.get(key);
      IndexEntry lone = row == null ? null : row.loneWanting;
      if (lone == null) {
        return wantingCount() == 0 ? List.of() : indexes.list(wanting(), from, millis, most);
      }
      return lone.rank().isBefore(from) || lone.rank().readyMillis() > millis
          ? List.of()
          : List.of(lone);
    }

    void removeWanting(TaskQueue queue, IndexEntry task) {
      // A task that the lock is kept from cannot be one that it is kept for.
      if (!isKeptFromKnownTasks()
          || task.rank().value() < keeping().priority()
          || wantingCount() == 1) {
        stopKeeping();
      }
      LockRow row = Linked.row(rows.get(key), key);
      row.wanting--;
      if (row.loneWanting == null) {
        indexes.remove(wanting(), task.rank().inQueue(queue.number));
      }
      row.loneWanting = null;
      save(row);
    }

    /**
     * Lets lanes and branches be parked although it has a place left, and has its alarm come by
     * that time. Below level 4 there is no {@link Keeping}.
     */
    void keep(@Nullable Keeping keeping, long alarmMillis) {
      LockRow row = rowToChange();
      boolean hasUnknownParked = row.keptAlarm != null && row.keeping == null;
      row.keeping = keeping != null && hasUnknownParked ? keeping.endingBy(alarmMillis) : keeping;
      if (row.keptAlarm == null || alarmMillis < row.keptAlarm.value()) {
        setKeptAlarm(row, alarmMillis);
      }
      save(row);
    }

    /** Moves the alarm of a kept lock on. */
    void keepAgain(Keeping keeping, long alarmMillis) {
      LockRow row = Linked.row(rows.get(key), key);
      row.keeping = keeping;
      setKeptAlarm(row, alarmMillis);
      save(row);
    }

    private void keepNoLongerThan(long millis) {
      keep(isKeptFromKnownTasks() ? keeping().endingBy(millis) : null, millis);
    }

    private void setKeptAlarm(LockRow row, long millis) {
      removeKeptAlarm(row);
      row.keptAlarm = alarms.set(key, millis);
      indexes.add(Keys.keptIn(zone), row.keptAlarm, key);
    }

    /** Leaves the reopening to timers and claims, so that no row leaves the cache. */
    void stopKeeping() {
      LockRow row = rows.get(key);
      if (row != null && row.keptAlarm != null) {
        removeKeptAlarm(row);
        if (!row.isFull()) {
          row.mayHaveParked = false;
          reopenLater(NO_TOKEN);
        }
        save(row);
      }
    }

    private void removeKeptAlarm(LockRow row) {
      if (row.keptAlarm != null) {
        alarms.remove(row.keptAlarm);
        indexes.remove(Keys.keptIn(zone), row.keptAlarm);
        row.keptAlarm = null;
      }
    }

    /** Follows the renewal of a holder's token. */
    void noteNewToken(Task task, long formerTicket) {
      if (!task.key.equals(Linked.row(rows.get(key), key).task)) {
        indexes.remove(laterHolders(), Rank.ofTicket(formerTicket));
        indexes.add(laterHolders(), Rank.ofTicket(task.ticket), task.key);
      }
    }

    /**
     * Takes a task that has its holder and its token, the task's queue, and whether {@link
     * #withdraw} has left its lane there without an offer. That lane is mostly parked at once, so
     * its next task need never be offered.
     */
    void take(Task task, TaskQueue home, boolean lacksOffer) {
      LockRow row = rowToChange();
      Invariant.check(!row.isFull(), "a lock is taken beyond its capacity");
      if (row.held++ == 0) {
        row.worker = task.holder;
        row.task = task.key;
      } else {
        indexes.add(laterHolders(), Rank.ofTicket(task.ticket), task.key);
      }
      if (row.keeping != null) {
        row.keeping = row.keeping.takenBy(task.priority, row.isFull());
      }
      save(row);
      if (row.isFull()) {
        parkFirstLanes(allLanes(row.wanting > 0), home, lacksOffer);
      } else if (lacksOffer) {
        show(home);
      }
    }

    private void parkFirstLanes(LockLanes all, TaskQueue home, boolean lacksOffer) {
      int most = budget.earnLanesOfLock();
      boolean isOfferOwed = lacksOffer;
      IndexEntry front = all.ceiling(Rank.LOWEST, Long.MAX_VALUE);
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
        front = all.ceiling(Rank.startOfQueue(number + 1), Long.MAX_VALUE);
      }
      if (isOfferOwed && front != null) {
        show(home);
      }
    }

    private void free(Task task, long token) {
      LockRow row = Linked.row(rows.get(key), key);
      row.held--;
      if (task.key.equals(row.task)) {
        row.task = null;
        row.worker = null;
      } else {
        indexes.remove(laterHolders(), Rank.ofTicket(task.ticket));
      }
      saveAndReopen(row, token);
    }

    /** Follows a change that may have given it a further free place. */
    private void saveAndReopen(LockRow row, long token) {
      if (row.isFull()) {
        save(row);
        return;
      }
      boolean mayHaveParked = row.mayHaveParked;
      row.mayHaveParked = false;
      removeKeptAlarm(row);
      save(row);
      if (!mayHaveParked) {
        // Most locks serve one task, and would fill the cache with the absence of their rows.
        rows.forgetAbsence(key);
        indexes.forgetIfEmpty(lanes);
        return;
      }
      if (indexes.isEmpty(parkedLanes())
          && (row.wanting == 0 || indexes.first(parkedBranches()) == null)) {
        return; // It must earn no lanes, or the budget would depend on what this replica knew.
      }
      budget.earnLanesOfLock();
      if (!reopenParked()) {
        reopenLater(token);
      }
    }

    private void reopenLater(long token) {
      lateReopenings += isBlank() ? 0 : 1;
      if (!reopening.contains(zone, name)) {
        reopening.add(zone, name, token == NO_TOKEN ? tickets.next() : token);
      }
    }

    private LockRow rowToChange() {
      LockRow row = rows.get(key);
      return row != null ? row : new LockRow(key);
    }

    /** Follows {@link #rowToChange} or a look-up, so the cache knows whether the row exists. */
    private void save(LockRow row) {
      if (row.wanting == 0 && row.keptAlarm == null) {
        row.keeping = null;
      }
      if (row.isBlank()) {
        rows.delete(key);
        return;
      }
      row.mayHaveParked |= row.isFull() && reopening.remove(zone, name);
      if (row.isCached()) {
        rows.put(key, row);
      } else {
        rows.create(key, row);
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

    /**
     * Whether a ready task of an unpaused queue needs it and no other lock, and has a lower
     * priority than that.
     */
    boolean isNeededMoreUrgently(long priority) {
      return urgency.isNeededBefore(lanes, priority);
    }

    @Nullable IndexEntry mostUrgent() {
      return urgency.mostUrgent(lanes);
    }

    /** Parks a lane of a full lock, or else renews the offer of one whose notice has come due. */
    void tidy(TaskQueue queue) {
      budget.spendLane();
      hide(queue, Linked.row(shown(queue), lanes));
      parkOrShow(queue);
    }

    /** Parks a lane that has an offer. The lock must be full or {@linkplain KeptLocks kept}. */
    void park(TaskQueue queue) {
      budget.spendLane();
      LockQueue.Front shown = Linked.row(shown(queue), lanes);
      hide(queue, shown);
      markParked(queue);
      if (shown.notice() != null && !isFull()) {
        keepNoLongerThan(shown.notice().rank().readyMillis()); // A more urgent task is ready then.
      }
    }

    private void parkOrShow(TaskQueue queue) {
      if (isFull()) {
        markParked(queue);
      } else {
        show(queue);
      }
    }

    /** Adds a task that needs no other lock to its lane. */
    void addWaiting(TaskQueue queue, IndexEntry task) {
      LockQueue.Front shown = shown(queue);
      lane(queue).add(lanes, task);
      urgency.noteAdded(
          lanes, queue, task.rank(), /* mayBeNewLane= */ shown == null || isWantedJointlyIn(queue));
      offerOrBlock(queue, task, shown);
    }

    /** The same for one that needs others, and is {@linkplain #addWanting listed}. */
    void addJoint(TaskQueue queue, IndexEntry task) {
      LockQueue.Front shown = shown(queue);
      lane(queue).add(jointLanes(), task);
      offerOrBlock(queue, task, shown);
    }

    /** Takes a task that has just joined a lane, and what that showed before. */
    private void offerOrBlock(TaskQueue queue, IndexEntry task, LockQueue.@Nullable Front shown) {
      if (shown == null && isFull() && hasFewParkedLanes()) {
        markParked(queue);
      }
      if (isParked(queue)) {
        offers.block(queue, task);
        reopenIfOvertaken(queue, task);
      } else if (shown == null) {
        offers.offer(queue, task.rank(), task.target());
      } else {
        offers.block(queue, task);
        replace(queue, shown);
        offers.announce(queue); // Claims may be waiting, if those ahead of it are being recalled.
      }
    }

    /**
     * A lock that is only kept may let a task pass that is more urgent than those it has stopped.
     */
    private void reopenIfOvertaken(TaskQueue queue, IndexEntry task) {
      if (!isKept() || isFull()) {
        return;
      }
      LockQueue.Front front = Linked.row(lane(queue).front(ledger.delaysEndedMillis), lanes);
      if (task.isAt(front.task()) || front.notice() != null) {
        indexes.remove(parkedLanes(), Rank.ofTicket(queue.number));
        show(queue);
      }
    }

    void removeJoint(TaskQueue queue, IndexEntry task) {
      LockQueue.Front shown = frontIn(queue);
      lane(queue).remove(jointLanes(), task);
      if (withdrawOrUnblock(queue, task, shown)) {
        show(queue);
      }
    }

    /**
     * Takes a task that needs no other lock off its lane. Returns whether the caller must {@link
     * #show} the next, or {@link #take} the lock.
     */
    boolean withdraw(TaskQueue queue, IndexEntry task) {
      LockQueue.Front shown = isParked(queue) ? null : shown(queue);
      lane(queue).remove(lanes, task);
      urgency.noteRemoved(lanes, queue, task.rank());
      return withdrawOrUnblock(queue, task, shown);
    }

    /** Takes a task that has just left a lane, and what claims saw of that before. */
    private boolean withdrawOrUnblock(
        TaskQueue queue, IndexEntry task, LockQueue.@Nullable Front shown) {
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
      if (lane != null || wantingCount() == 0) {
        return lane == null;
      }
      IndexEntry branch = indexes.first(parkedBranches());
      for (; branch != null && budget.hasLane(); branch = indexes.first(parkedBranches())) {
        room.make();
        branches.reopen(this, branch.target());
      }
      return branch == null;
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

    private Key wanting() {
      if (wanting == null) {
        wanting = Keys.wanting(zone, name);
      }
      return wanting;
    }

    Key parkedBranches() {
      return Keys.parkedBranches(zone, name);
    }

    private Key laterHolders() {
      return Keys.laterHolders(zone, name);
    }

    LockQueue lane(TaskQueue queue) {
      return new LockQueue(allLanes(isWantedJointlyIn(queue)), queue);
    }

    /** It may err towards true. Asking the queue first spares a plain lock a look-up. */
    private boolean isWantedJointlyIn(TaskQueue queue) {
      return queue.withSeveralLocks > 0 && wantingCount() > 0;
    }

    private LockLanes allLanes(boolean mayHaveJoint) {
      return new LockLanes(indexes, lanes, mayHaveJoint ? jointLanes() : null);
    }

    private Key jointLanes() {
      if (jointLanes == null) {
        jointLanes = Keys.jointLanes(zone, name);
      }
      return jointLanes;
    }

    private Key noticeTime(TaskQueue queue) {
      return Keys.noticeTime(queue.number, name);
    }

    private boolean isParked(TaskQueue queue) {
      LockRow row = rows.get(key);
      return ((row != null && row.mayHaveParked) || reopening.contains(zone, name))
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
      noteParked();
      indexes.add(parkedLanes(), Rank.ofTicket(queue.number), queue.key);
    }

    void noteParked() {
      LockRow row = Linked.row(rows.get(key), key);
      if (!row.mayHaveParked) {
        row.mayHaveParked = true;
        rows.changed(row);
      }
    }
  }
}
