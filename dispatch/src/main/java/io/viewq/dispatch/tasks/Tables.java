package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowCache;
import io.viewq.protocol.wire.TaskState;

/** All of the board's state, by kind of row. */
record Tables(
    Ledger ledger,
    EntryBudget budget,
    Births births,
    Indexes indexes,
    LiveTasks live,
    FinishedTasks finished,
    Queues queues,
    Timetable delays,
    Timetable leases,
    Offers offers,
    Locks locks) {

  static Tables in(RowCache cache, Ledger ledger, EntryBudget budget, TaskBoard.Listener listener) {
    Indexes indexes = new Indexes(cache, ledger);
    Queues queues = new Queues(cache, indexes, ledger);
    Timetable delays = new Timetable(TaskState.DELAYED, indexes);
    Offers offers = new Offers(indexes, queues, delays, ledger, listener);
    return new Tables(
        ledger,
        budget,
        new Births(ledger, cache.capacityBytes()),
        indexes,
        new LiveTasks(cache),
        new FinishedTasks(cache, ledger),
        queues,
        delays,
        new Timetable(TaskState.CLAIMED, indexes),
        offers,
        new Locks(cache, indexes, queues, offers, ledger, budget));
  }

  States states() {
    return new States(this);
  }

  /** Whether the key is that of a live task, or of a finished one that is still remembered. */
  boolean isTaken(Key task, long nowMillis) {
    return live.peek(task) != null || finished.find(task, nowMillis) != null;
  }
}
