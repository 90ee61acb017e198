package io.viewq.lab.link;

import java.util.List;
import java.util.Locale;

/**
 * The final result of an operation.
 *
 * @param tookEffect whether the cluster says that it did as asked, and that none of {@code tasks}
 *     has been revoked
 * @param tasks those claimed, or the unfinished one that was looked up
 * @param state of the task that was requeued or named by its id
 */
public record Answer(
    long position, boolean replayed, boolean tookEffect, List<Grant> tasks, State state) {
  /** The states that the fleet tells apart. */
  public enum State {
    READY,
    HELD,
    COMPLETED,
    CANCELLED,
    NOT_FOUND,
    /** The answer gives no state, or one that the fleet's tasks never have. */
    OTHER;

    /** Takes a state's name in the API, in either case. */
    static State named(String name) {
      return switch (name.toLowerCase(Locale.ROOT)) {
        case "ready" -> READY;
        case "claimed", "overdue" -> HELD;
        case "completed" -> COMPLETED;
        case "cancelled" -> CANCELLED;
        default -> OTHER;
      };
    }
  }

  public Answer(long position, boolean replayed, boolean tookEffect, List<Grant> tasks) {
    this(position, replayed, tookEffect, tasks, State.OTHER);
  }
}
