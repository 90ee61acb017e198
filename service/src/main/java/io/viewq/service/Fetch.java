package io.viewq.service;

import io.viewq.protocol.wire.Write;
import io.viewq.state.StateMachine;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gets the rows of some look-ups into memory, on other threads. One row names the next, so it runs
 * the look-ups again after each. No answer depends on it. See journal/decisions/reading-ahead.md.
 */
final class Fetch {
  /**
   * Enough for a cold index. Rows that leave memory as fast as they come must not keep it going.
   */
  private static final int MOST_ROWS = 32;

  private final StateMachine state;
  private final Runnable lookUps;
  private final Runnable wake;
  private int rowsLeft = MOST_ROWS;
  private @Nullable CompletableFuture<?> row;

  /** Any thread may run {@code wake}, when it is time to call {@link #advance} again. */
  Fetch(StateMachine state, Runnable lookUps, Runnable wake) {
    this.state = state;
    this.lookUps = lookUps;
    this.wake = wake;
  }

  /** Returns the id of a task that the write may have to find in a backlog, or an empty string. */
  static String taskNamedBy(Write write) {
    return switch (write.getCommandCase()) {
      case CANCEL -> write.getCancel().getTask();
      case UPDATE -> write.getUpdate().getTask();
      case CLAIM_TASK -> write.getClaimTask().getTask();
      default -> "";
    };
  }

  /** Asks for the next row if the last has come, and returns whether there is none to wait for. */
  boolean advance() {
    if (row != null && !row.isDone()) {
      return false;
    }
    row = rowsLeft > 0 ? state.rehearse(lookUps) : null;
    if (row == null) {
      rowsLeft = 0;
      return true;
    }
    rowsLeft--;
    var _ = row.whenComplete((_, _) -> wake.run());
    return false;
  }
}
