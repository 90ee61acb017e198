package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.RowCache;

/** All of the board's state, by kind of row. */
record Tables(
    Ledger ledger,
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
        indexes,
        new LiveTasks(cache),
        new FinishedTasks(cache, ledger),
        queues,
        offers,
        new Locks(cache, indexes, queues, offers));
  }

  /** Whether the id is that of a live task, or of a finished one that is still remembered. */
  boolean isTaken(String zone, String id, long nowMillis) {
    return live.find(zone, id) != null || finished.find(zone, id, nowMillis) != null;
  }
}
