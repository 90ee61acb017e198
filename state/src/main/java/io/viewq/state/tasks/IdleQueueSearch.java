package io.viewq.state.tasks;

import io.viewq.rows.RowWriter;
import org.jspecify.annotations.Nullable;

/**
 * Finds the queues that fell idle under a release before 0.3.0, which did not tell {@link
 * Forgetting}. They count as idle from when they are found.
 */
record IdleQueueSearch(Rank from) implements Job {
  /** Must come before each operation and timer message. */
  static void beginIfDue(Tables tables) {
    if (!tables.ledger().forgetsQueues) {
      tables.ledger().forgetsQueues = true;
      if (!tables.indexes().isEmpty(Keys.allQueues())) {
        tables.jobs().add(new IdleQueueSearch(Rank.LOWEST));
      }
    }
  }

  @Override
  public @Nullable Job advance(Tables tables, Lifecycle lifecycle, long nowMillis) {
    IndexEntry next = tables.indexes().ceiling(Keys.allQueues(), from);
    while (next != null && tables.budget().takeStep()) {
      tables.room().make();
      TaskQueue queue = tables.queues().get(next.target());
      if (!queue.idleness.hasAlarm) {
        tables.forgetting().noteIfIdle(queue, nowMillis);
      }
      next = tables.indexes().ceiling(Keys.allQueues(), next.rank().next());
    }
    return next == null ? null : new IdleQueueSearch(next.rank());
  }

  @Override
  public void write(RowWriter out) {
    from.write(out.unsigned(IDLE_QUEUE_SEARCH));
  }
}
