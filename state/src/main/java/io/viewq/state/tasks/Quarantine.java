package io.viewq.state.tasks;

import io.viewq.rows.Key;

/**
 * Pauses every queue, and gives every held task one of the {@link RestoredTokens}. It keeps its
 * holder, its lock and its place in the order of claims.
 */
final class Quarantine {
  private final Tables tables;
  private final TaskIndexing indexing;
  private final Runnable betweenSteps;
  private final long firstNewToken;

  /** No row is in use during {@code betweenSteps}. */
  Quarantine(Tables tables, TaskIndexing indexing, Runnable betweenSteps) {
    this.tables = tables;
    this.indexing = indexing;
    this.betweenSteps = betweenSteps;
    this.firstNewToken = tables.ledger().nextTicket();
  }

  void run() {
    tables.ledger().wallClock.forget();
    tables.room().settleClaims();
    createComingQueues();
    IndexEntry entry = tables.indexes().first(Keys.allQueues());
    while (entry != null) {
      TaskQueue queue = tables.queues().get(entry.target());
      queue.pauseForRestore();
      tables.queues().changed(queue);
      renewTokens(queue.zonesHeldIndex);
      betweenSteps.run();
      entry = tables.indexes().ceiling(Keys.allQueues(), entry.rank().next());
    }
    tables.bulk().all().forEach(it -> it.noteNewTokens(tables.ledger().lastTicket()));
    tables.ledger().restoredTokens =
        new RestoredTokens(firstNewToken, tables.ledger().lastTicket(), 0);
  }

  /** A running update would otherwise create its queue unpaused, and move tasks there. */
  private void createComingQueues() {
    for (BulkOperation operation : tables.bulk().all()) {
      if (operation.command.getUpdate().hasQueue()) {
        tables.queues().findOrCreate(operation.zone, operation.command.getUpdate().getQueue());
      }
    }
  }

  /** Takes a zone's index of held tasks. Each task that is done moves to its end. */
  private void renewTokens(Key index) {
    IndexEntry entry;
    while ((entry = tables.indexes().first(index)) != null
        && entry.rank().value() < firstNewToken) {
      Task task = tables.live().get(entry);
      indexing.unfile(task);
      task.ticket = tables.ledger().nextTicket();
      indexing.file(task, 0);
      tables.room().settleClaims();
      betweenSteps.run();
    }
  }
}
