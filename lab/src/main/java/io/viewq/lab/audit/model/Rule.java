package io.viewq.lab.audit.model;

/** The things that a record is checked for. */
public enum Rule {
  /** Each result and read is what the model gives, including the final reads through every node. */
  RESULT,
  /** No claim or listing passes over a task that was ahead and available. */
  CLAIM_ORDER,
  /** A held task goes to nobody else, and tokens rise. */
  SINGLE_HOLDER,
  /** No claim passes the capacity of a lock. */
  LOCK,
  /** No lease or delay ends early, and in the end every delay has ended. */
  TIMER,
  /** Every task is in the counts and the listings until it finishes. */
  LOST_TASK,
  /**
   * Each reader gets each write's events once and in order, and no lease ends twice or unreported.
   * All readers get the same.
   */
  EVENTS,
  /** Positions follow the order in which clients saw things happen, and no two writes share one. */
  REAL_TIME,
  /** All answers to one ID are the same, a retry is marked, and another command is refused. */
  RETRY,
  /** An ID does not expire inside the window, and is refused from 2 s after it, for ever. */
  WINDOW,
  /** An operation that was aborted, superseded, or refused in every copy is never applied. */
  REFUSAL,
  /**
   * A replay, or a resolved claim, names the tasks that it no longer holds, and no others. An
   * {@code extend} holds none once its session is superseded.
   */
  REVOKED,
  /**
   * A key opens one session, which is not lost and works until it is superseded. After that, its
   * opening lists no task.
   */
  SESSION,
  /** The Java client's operations are applied in the order in which they were started. */
  SESSION_ORDER,
  /** Nothing is served while most nodes are dead or frozen. */
  MAJORITY,
  /** Replicas list the same views, and each has a majority of the roster and of the last view. */
  VIEWS,
  /** Replicas have the same digest at the same position, and end at one position. */
  DIGESTS,
  /** Every operation is decided, and every node recovers. */
  PROGRESS
}
