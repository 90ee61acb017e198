package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.protocol.wire.TaskState;

/**
 * Pauses every queue, and gives every held task one of the {@link RestoredTokens}. It keeps its
 * holder and its lock.
 */
final class Quarantine {
  private final Tables tables;
  private final Filing filing;
  private final Runnable betweenSteps;
  private final long firstNewToken;

  /** No row is in use during {@code betweenSteps}. */
  Quarantine(Tables tables, Filing filing, Runnable betweenSteps) {
    this.tables = tables;
    this.filing = filing;
    this.betweenSteps = betweenSteps;
    this.firstNewToken = tables.ledger().nextTicket();
  }

  void run() {
    tables.ledger().wallClock.forget();
    tables.room().settleClaims();
    IndexEntry entry = tables.indexes().first(Keys.allQueues());
    while (entry != null) {
      TaskQueue queue = tables.queues().get(entry.target());
      queue.pauseForRestore();
      tables.queues().changed(queue);
      renewTokens(queue.indexOf(TaskState.CLAIMED));
      betweenSteps.run();
      entry = tables.indexes().ceiling(Keys.allQueues(), entry.rank().next());
    }
    tables.bulk().walkLeasesAgain();
    tables.ledger().restoredTokens =
        new RestoredTokens(firstNewToken, tables.ledger().lastTicket(), 0);
  }

  /** Each task that is done moves on in the index, behind those that are due with it. */
  private void renewTokens(Key index) {
    IndexEntry entry = tables.indexes().first(index);
    for (; entry != null; entry = tables.indexes().ceiling(index, entry.rank().next())) {
      if (entry.rank().ticket() >= firstNewToken) {
        continue;
      }
      Task task = tables.live().get(entry);
      filing.unfile(task);
      task.ticket = tables.ledger().nextTicket();
      filing.file(task, 0);
      tables.room().settleClaims();
      betweenSteps.run();
    }
  }
}
