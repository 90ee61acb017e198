package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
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
 * @param dueMillis the group time of its next turn, or 0 before the first
 */
record Purge(Rank from, boolean hasFound, long dueMillis) {
  // A Job would take half of the thread, in both groups at once. But nobody waits for a purge,
  // while the groups' own zones wait for each of its turns. So a turn is short, and the sequencer
  // allows one only while its node has time to spare. See journal/decisions/moving-zones.md.
  private static final int TASKS_PER_MILLI = 8;
  private static final int TURN_MILLIS = 5;
  private static final int MOST_MILLIS_MADE_UP = 50;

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
    tables.ledger().purge = new Purge(Rank.LOWEST, /* hasFound= */ false, 0);
    CapacityPurge.begin(tables);
  }

  /** Takes a turn that is due, and returns what is left to do, if anything is. */
  @Nullable Purge advance(Tables tables, Lifecycle lifecycle, long nowMillis) {
    long millis = Math.min(TURN_MILLIS + nowMillis - dueMillis, MOST_MILLIS_MADE_UP);
    tables.budget().allowSteps(TASKS_PER_MILLI * (int) millis);
    boolean found = hasFound;
    IndexEntry queue = tables.indexes().ceiling(Keys.allQueues(), from);
    while (queue != null && tables.budget().takeStep()) {
      tables.room().make();
      if (isSplitOff(tables, queue) && deleteFirst(tables, lifecycle, queue.target(), nowMillis)) {
        found = true;
      } else {
        queue = tables.indexes().ceiling(Keys.allQueues(), queue.rank().next());
      }
    }
    if (queue != null) {
      return new Purge(queue.rank(), found, nowMillis + TURN_MILLIS);
    }
    tables.runs().endWalk();
    return found ? new Purge(Rank.LOWEST, /* hasFound= */ false, nowMillis + TURN_MILLIS) : null;
  }

  /** Returns whether the queue had a task. If not, it is idle now. */
  private static boolean deleteFirst(Tables tables, Lifecycle lifecycle, Key key, long nowMillis) {
    for (TaskState state : STATES) {
      if (state == TaskState.CLAIMED && tables.queues().get(key).count(state) > 0) {
        tables.room().settleClaims();
      }
      List<IndexEntry> first =
          tables.states().list(tables.queues().get(key), state, Rank.LOWEST, 1);
      if (!first.isEmpty()) {
        lifecycle.purge(tables.runs().rowOf(first.getFirst(), _ -> false), nowMillis);
        return true;
      }
    }
    TaskQueue queue = tables.queues().get(key);
    if (!queue.isIdle()) {
      queue.settings = TaskQueue.DEFAULT_SETTINGS;
      tables.queues().changed(queue);
      tables.forgetting().noteIfIdle(queue, nowMillis);
    }
    return false;
  }

  private static boolean isSplitOff(Tables tables, IndexEntry queue) {
    return tables.ledger().splits.isSplitOff(queue.target().fields().text());
  }

  RowWriter write(RowWriter out) {
    return from.write(out).flag(hasFound).unsigned(dueMillis);
  }

  static Purge read(RowReader in) {
    return new Purge(Rank.read(in), in.flag(), in.unsigned());
  }
}
