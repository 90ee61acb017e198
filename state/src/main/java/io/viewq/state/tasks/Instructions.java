package io.viewq.state.tasks;

/** The form of a {@link LoggedCommand} in the log: its kind, and its fields. */
public final class Instructions {
  public static final int ADD = 1;
  public static final int TAKE = 2;
  public static final int FINISH = 3;
  public static final int OTHER = 4;
  public static final int FINISH_MANY = 5;

  /** The lease of a claim that names none. */
  public static final long QUEUES_LEASE = 0;

  // The bits of an enqueue.
  public static final int REOPENS_CANCELLED = 1;
  public static final int HAS_LABEL = 1 << 1;

  // The bits of a new task.
  public static final int IS_LOCK_UNUSED = 1;
  public static final int HAS_TAG = 1 << 1;
  public static final int HAS_AFTER = 1 << 2;
  public static final int HAS_DIGEST = 1 << 3;
  public static final int HAS_LOCKS = 1 << 4;
  public static final int SURVIVES_CANCELLED = 1 << 5;

  private Instructions() {}
}
