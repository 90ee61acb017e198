package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;

/** How many of a group's tasks wait for a person. */
public record Stranded(long overdue, long dead) {
  public static final Stranded NONE = new Stranded(0, 0);

  Stranded plus(TaskState state, long tasks) {
    return switch (state) {
      case OVERDUE -> new Stranded(overdue + tasks, dead);
      case DEAD -> new Stranded(overdue, dead + tasks);
      default -> this;
    };
  }
}
