package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCache;
import io.viewq.rows.Rows;
import io.viewq.rows.UndoLog;
import io.viewq.state.events.EventLog;
import org.jspecify.annotations.Nullable;

/** All of the board's state, by kind of row. */
record Tables(
    Ledger ledger,
    EntryBudget budget,
    RecentKeys recentKeys,
    Indexes indexes,
    LiveTasks live,
    Runs runs,
    FinishedTasks finished,
    TaskEvents events,
    Queues queues,
    FormerZones formerZones,
    Timetable delays,
    Timetable leases,
    Offers offers,
    HeldTasks held,
    Locks locks,
    Jobs jobs,
    StepSurveys surveys,
    PendingLinks pendingLinks,
    Tags tags,
    BulkOperations bulk,
    HeapRoom room) {

  static Tables in(
      RowCache cache,
      long overrunBytes,
      UndoLog undo,
      Ledger ledger,
      long keepEventsMillis,
      EntryLimits limits,
      long hashSalt,
      TaskBoard.Listener listener) {
    EntryBudget budget = new EntryBudget(limits);
    LiveTasks live = new LiveTasks(cache, ledger);
    Indexes indexes = new Indexes(cache, ledger);
    Queues queues = new Queues(cache, indexes, ledger);
    Timetable delays = new Timetable(TaskState.DELAYED, indexes);
    Rows<LockRow> lockRows = LockRow.rowsIn(cache);
    Runs runs =
        new Runs(new RunRows(cache, indexes, ledger, hashSalt), indexes, live, queues, lockRows);
    Offers offers = new Offers(indexes, runs, queues, delays, ledger, listener);
    Timetable leases = new Timetable(TaskState.CLAIMED, indexes);
    HeldTasks held = new HeldTasks(live, queues, leases, indexes);
    HeapRoom room = new HeapRoom(cache, overrunBytes, undo, ledger, runs, held.fresh);
    EventLog log = new EventLog(cache, Keys.EVENTS, keepEventsMillis);
    log.dropBlocksAhead();
    FinishedTasks finished = new FinishedTasks(cache, indexes, ledger, log, hashSalt);
    return new Tables(
        ledger,
        budget,
        new RecentKeys(ledger, cache.capacityBytes()),
        indexes,
        live,
        runs,
        finished,
        new TaskEvents(log, ledger, finished, listener),
        queues,
        new FormerZones(indexes, log, ledger, room),
        delays,
        leases,
        offers,
        held,
        new Locks(room, lockRows, indexes, live, queues, offers, ledger, budget),
        new Jobs(cache, indexes),
        new StepSurveys(cache),
        new PendingLinks(cache, indexes),
        new Tags(cache, indexes, ledger),
        new BulkOperations(cache.store(), indexes),
        room);
  }

  Forgetting forgetting() {
    return new Forgetting(this);
  }

  EarlierSteps earlierSteps() {
    return new EarlierSteps(this);
  }

  Tallies tallies() {
    return new Tallies(this);
  }

  States states() {
    return new States(this);
  }

  /** Returns an unfinished task that may be changed. */
  @Nullable Task find(Name zone, String id) {
    return find(Keys.task(zone, id));
  }

  @Nullable Task find(Key key) {
    Task task = live.find(key);
    return task != null ? task : runs.takeOut(key);
  }

  /** Returns an unfinished task for reading only. */
  @Nullable Task peek(Key key) {
    return peek(key, 0);
  }

  /** The same, but it may miss one that was created by the time of that ticket. */
  @Nullable Task peek(Key key, long sinceTicket) {
    Task task = live.peek(key);
    return task != null ? task : runs.peek(key, sinceTicket);
  }

  /** Whether the key is that of a live task, or of a finished one that is still remembered. */
  boolean isTaken(Key task, long nowMillis) {
    return peek(task) != null || finished.find(task, nowMillis) != null;
  }
}
