package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.protocol.wire.TaskState;

/** Pauses every queue, and gives every held task a new token. It keeps its holder and its lock. */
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
    filing.freshClaims.settle();
    IndexEntry entry = tables.indexes().first(Keys.allQueues());
    while (entry != null) {
      TaskQueue queue = tables.queues().get(entry.target());
      queue.pauseForRestore();
      tables.queues().changed(queue);
      renewTokens(queue.indexOf(TaskState.CLAIMED));
      renewTokens(queue.indexOf(TaskState.OVERDUE));
      betweenSteps.run();
      Rank rank = entry.rank();
      entry =
          tables
              .indexes()
              .ceiling(Keys.allQueues(), new Rank(rank.queue(), rank.value(), rank.ticket() + 1));
    }
  }

  /** The index is by token, so each task that is done moves to its end. */
  private void renewTokens(Key index) {
    IndexEntry entry = tables.indexes().first(index);
    while (entry != null && entry.rank().ticket() < firstNewToken) {
      Task task = tables.live().get(entry);
      filing.unfile(task);
      task.ticket = tables.ledger().nextTicket();
      filing.file(task, 0);
      betweenSteps.run();
      entry = tables.indexes().first(index);
    }
  }
}
