package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;

/** How many of a group's tasks wait for a person. */
public record Stranded(long overdue, long dead) {
  public static final Stranded NONE = new Stranded(0, 0);

  /** While {@link ZoneTotals} counts anew, a total may lack the tasks that leave it. */
  Stranded plus(TaskState state, long tasks) {
    return switch (state) {
      case OVERDUE -> new Stranded(Math.max(0, overdue + tasks), dead);
      case DEAD -> new Stranded(overdue, Math.max(0, dead + tasks));
      default -> this;
    };
  }
}
