package io.viewq.state;

import io.viewq.state.tasks.LoggedCommand;
import io.viewq.state.tasks.LoggedHold;
import org.jspecify.annotations.Nullable;

/**
 * Brings the sessions and held tasks of an entry's writes into the processor's cache before the
 * first is applied. Applying a write is a chain of loads, each of which waits for memory. Here the
 * loads of many writes follow each other in short loops, so their waits overlap.
 *
 * <p>It changes nothing and never reads the store, so a wrong guess only costs time.
 */
public final class Lookahead {
  /** More loads than the processor can have under way. */
  private static final int BATCH = 32;

  private final StateMachine state;
  private final long[] sessionNumbers = new long[BATCH];
  private final int[] taskHashes = new int[BATCH];
  private int sessions;
  private int tasks;

  /** Java has no prefetch, and the compiler would drop loads whose values went nowhere. */
  @SuppressWarnings("UnusedVariable")
  private long loaded;

  Lookahead(StateMachine state) {
    this.state = state;
  }

  /**
   * Takes what {@link LogReader#readHead} and {@link LoggedWrite#readIfAboutTask} have returned.
   */
  public void add(LoggedWrite write, @Nullable LoggedCommand command) {
    if (sessions == BATCH) {
      finish();
    }
    sessionNumbers[sessions++] = write.sessionNumber();
    if (command instanceof LoggedHold hold) {
      taskHashes[tasks++] = state.board().hashOf(write.zoneAmong(state.board().names()), hold);
    }
  }

  /** Must follow the entry's last write. */
  public void finish() {
    loaded =
        state.board().touchTasks(taskHashes, tasks)
            + state.sessions().touch(sessionNumbers, sessions);
    sessions = 0;
    tasks = 0;
  }
}
