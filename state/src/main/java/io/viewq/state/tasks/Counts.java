package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import java.util.Arrays;

/** Numbers of tasks, by the states that users see. */
final class Counts {
  private static final int STATES = TaskState.values().length;

  private final long[] byState = new long[STATES];

  long of(TaskState state) {
    return byState[state.getNumber()];
  }

  Counts add(TaskState state, long count) {
    byState[state.getNumber()] += count;
    return this;
  }

  Counts add(Counts other) {
    Arrays.setAll(byState, state -> byState[state] + other.byState[state]);
    return this;
  }

  Counts subtract(Counts other) {
    Arrays.setAll(byState, state -> byState[state] - other.byState[state]);
    return this;
  }

  /** Moves some of these tasks to the cancelled. */
  Counts cancel(Counts some) {
    return subtract(some).add(TaskState.CANCELLED, Arrays.stream(some.byState).sum());
  }
}
