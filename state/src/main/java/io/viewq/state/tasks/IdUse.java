package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import org.jspecify.annotations.Nullable;

/**
 * What an id stands for, as an enqueue sees it. Looking it up changes nothing.
 *
 * @param state that of its task as users see it, or null if no task has the id
 * @param live the task, for reading only, unless it has finished. A recall may have yet to reach
 *     it.
 */
record IdUse(@Nullable TaskState state, @Nullable Task live, @Nullable FinishedTask finished) {
  private static final IdUse NONE = new IdUse(null, null, null);

  static IdUse of(Key key, Tables tables, long nowMillis) {
    return since(0, key, tables, nowMillis);
  }

  /** The same for the id of one of the enqueue's tasks, which its sender may have looked up. */
  static IdUse ofGiven(Key key, LoggedEnqueue enqueue, Tables tables, long nowMillis) {
    return tables.recentKeys().isNoneSince(enqueue.freeAtTicket(), key)
        ? NONE
        : since(tables.recentKeys().trusted(enqueue.freeAtTicket()), key, tables, nowMillis);
  }

  private static IdUse since(long ticket, Key key, Tables tables, long nowMillis) {
    Task live = tables.peek(key, ticket);
    if (live == null) {
      FinishedTask finished = tables.finished().lookUp(key, ticket, nowMillis);
      return finished == null ? NONE : new IdUse(finished.task().state, null, finished);
    }
    States states = tables.states();
    return new IdUse(
        states.isCancelledByRecall(live) ? TaskState.CANCELLED : states.of(live), live, null);
  }

  /** Returns the task of an id that is taken, for reading only. */
  Task task() {
    return live != null ? live : Invariant.present(finished).task();
  }

  /** Whether the enqueue creates a task with this id. */
  boolean isFreeFor(LoggedEnqueue enqueue) {
    return isFreeFor(enqueue, state);
  }

  static boolean isFreeFor(LoggedEnqueue enqueue, @Nullable TaskState state) {
    return state == null || (state == TaskState.CANCELLED && enqueue.reopensCancelled());
  }
}
