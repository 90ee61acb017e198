package io.viewq.lab.audit.model;

/** The things that a record is checked for. */
public enum Rule {
  RESULT,
  CLAIM_ORDER,
  SINGLE_HOLDER,
  LOCK,
  TIMER,
  LOST_TASK,
  EVENTS,
  REAL_TIME,
  RETRY,
  WINDOW,
  REFUSAL,
  REVOKED,
  SESSION,
  SESSION_ORDER,
  MAJORITY,
  VIEWS,
  DIGESTS,
  PROGRESS
}
