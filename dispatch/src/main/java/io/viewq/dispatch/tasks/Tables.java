package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowCache;

/** All of the board's state, by kind of row. */
record Tables(
    Ledger ledger,
    Births births,
    Indexes indexes,
    LiveTasks live,
    FinishedTasks finished,
    Queues queues,
    Offers offers,
    Locks locks) {

  static Tables in(RowCache cache, Ledger ledger, TaskBoard.Listener listener) {
    Indexes indexes = new Indexes(cache, ledger);
    Queues queues = new Queues(cache, indexes, ledger);
    Offers offers = new Offers(indexes, queues, listener);
    return new Tables(
        ledger,
        new Births(ledger, cache.capacityBytes()),
        indexes,
        new LiveTasks(cache),
        new FinishedTasks(cache, ledger),
        queues,
        offers,
        new Locks(cache, indexes, queues, offers));
  }

  /** Whether the key is that of a live task, or of a finished one that is still remembered. */
  boolean isTaken(Key task, long nowMillis) {
    return live.has(task) || finished.find(task, nowMillis) != null;
  }
}
