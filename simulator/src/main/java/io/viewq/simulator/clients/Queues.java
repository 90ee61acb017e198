package io.viewq.simulator.clients;

import java.util.List;

/** The queues that every simulated zone has. */
public final class Queues {
  /** Keeps the default of holding overdue tasks, as does {@link #PUT}. */
  public static final String PICK = "pick";

  public static final String PUT = "put";

  /** The only queue that may be set to requeue overdue tasks. */
  public static final String LAPSING = "lapsing";

  /** Takes the tasks that {@code reply_to} creates, and no others. */
  public static final String OUTCOMES = "outcomes";

  static final List<String> WORK = List.of(PICK, PUT, LAPSING);

  private Queues() {}
}
