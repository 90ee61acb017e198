package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowWriter;
import io.viewq.protocol.wire.TaskState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the unfinished tasks of the zones that a split has given to another group. It leaves
 * their queues and tags idle, so those are forgotten in time, as their sessions and finished tasks
 * are.
 *
 * @param from the rank of the next queue to look at
 * @param hasFound whether this pass has deleted any task. Timers and other jobs may have put one
 *     behind the cursor, so it ends only after a pass that finds none
 */
record Purge(Rank from, boolean hasFound) implements Job {
  /** Nobody waits for this job, whereas the group's own zones wait for each of its turns. */
  private static final int STEPS_PER_TURN = 64;

  /** Blocked tasks go first, so that few are left to be cancelled by the end of another. */
  private static final List<TaskState> STATES =
      List.of(
          TaskState.BLOCKED,
          TaskState.READY,
          TaskState.DELAYED,
          TaskState.CLAIMED,
          TaskState.OVERDUE,
          TaskState.DEAD);

  static void begin(Tables tables) {
    tables.ledger().stranded =
        new Stranded(countOwn(tables, TaskState.OVERDUE), countOwn(tables, TaskState.DEAD));
    tables.jobs().add(new Purge(Rank.LOWEST, /* hasFound= */ false));
  }

  private static long countOwn(Tables tables, TaskState state) {
    Key index = Keys.queuesWith(state);
    long count = 0;
    IndexEntry next = tables.indexes().first(index);
    for (; next != null; next = tables.indexes().ceiling(index, next.rank().next())) {
      tables.room().make();
      count += isSplitOff(tables, next) ? 0 : tables.queues().peek(next.target()).count(state);
    }
    return count;
  }

  @Override
  public @Nullable Job advance(Tables tables, Lifecycle lifecycle, long nowMillis) {
    boolean found = hasFound;
    IndexEntry queue = tables.indexes().ceiling(Keys.allQueues(), from);
    for (int left = STEPS_PER_TURN;
        queue != null && left > 0 && tables.budget().takeStep();
        left--) {
      tables.room().make();
      if (isSplitOff(tables, queue) && deleteFirst(tables, lifecycle, queue.target(), nowMillis)) {
        found = true;
      } else {
        queue = tables.indexes().ceiling(Keys.allQueues(), queue.rank().next());
      }
    }
    tables.budget().endSteps();
    if (queue != null) {
      return new Purge(queue.rank(), found);
    }
    tables.runs().endWalk();
    return found ? new Purge(Rank.LOWEST, /* hasFound= */ false) : null;
  }

  /** Returns whether the queue had a task. If not, it is idle now. */
  private static boolean deleteFirst(Tables tables, Lifecycle lifecycle, Key key, long nowMillis) {
    tables.room().settleClaims();
    TaskQueue queue = tables.queues().get(key);
    for (TaskState state : STATES) {
      List<IndexEntry> first = tables.states().list(queue, state, Rank.LOWEST, 1);
      if (!first.isEmpty()) {
        lifecycle.purge(tables.runs().rowOf(first.getFirst()), nowMillis);
        return true;
      }
    }
    if (!queue.isIdle()) {
      queue.settings = TaskQueue.DEFAULT_SETTINGS;
      tables.forgetting().noteIfIdle(queue, nowMillis);
    }
    return false;
  }

  private static boolean isSplitOff(Tables tables, IndexEntry queue) {
    return tables.ledger().splits.isSplitOff(queue.target().fields().text());
  }

  @Override
  public void write(RowWriter out) {
    from.write(out.unsigned(PURGE)).flag(hasFound);
  }
}
