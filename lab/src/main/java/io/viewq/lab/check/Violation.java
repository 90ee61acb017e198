package io.viewq.lab.check;

/** Something that a correct cluster never does. */
public record Violation(Kind kind, String detail) {
  /** The checks. */
  public enum Kind {
    /** A claim gave a task that nobody enqueued, or one that it did not ask for. */
    UNKNOWN_TASK,
    /** A task's payload, lock or priority is not what it was given. */
    DAMAGED_TASK,
    TASK_HELD_TWICE,
    LOCK_HELD_TWICE,
    /** More tasks held an aisle at once than it has room for. */
    CAPACITY_PASSED,
    /** A claim gave a task that had been completed or cancelled. */
    CLAIMED_AFTER_COMPLETION,
    /** Claims passed over a task of the backlog that was ready and had no lock. */
    CLAIMED_OUT_OF_ORDER,
    WRONG_ATTEMPT,
    /** Tokens do not rise with positions. */
    TOKEN_OUT_OF_ORDER,
    /** An operation's position is not after that of one which finished before it began. */
    POSITION_OUT_OF_ORDER,
    /** A task was not created or completed as asked, or a claim was revoked. */
    NO_EFFECT,
    /** A requeue, cancel, update or look-up gave a state that the task cannot have had. */
    WRONG_STATE,
    REFUSED,
    UNANSWERED,
    /** Claims find nothing although a task must be ready, or its id is not found. */
    LOST_TASK,
    /** The cluster's counts of a queue differ from the fleet's. */
    MISCOUNTED
  }
}
