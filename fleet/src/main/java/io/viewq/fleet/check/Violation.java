package io.viewq.fleet.check;

/** Something that a correct cluster never does. */
public record Violation(Kind kind, String detail) {
  /** The checks. */
  public enum Kind {
    /** A claim gave a task that nobody enqueued, or one that it did not ask for. */
    UNKNOWN_TASK,
    /** A task's payload or lock is not what was enqueued. */
    DAMAGED_TASK,
    TASK_HELD_TWICE,
    LOCK_HELD_TWICE,
    CLAIMED_AFTER_COMPLETION,
    WRONG_ATTEMPT,
    /** Tokens do not rise with positions. */
    TOKEN_OUT_OF_ORDER,
    /** An operation's position is not after that of one which finished before it began. */
    POSITION_OUT_OF_ORDER,
    /** A task was not created, completed or made ready as asked, or a claim was revoked. */
    NO_EFFECT,
    REFUSED,
    UNANSWERED,
    /** Claims find nothing although a task must be ready. */
    LOST_TASK,
    /** The cluster's counts of a queue differ from the fleet's. */
    MISCOUNTED
  }
}
