package io.viewq.service;

/** What a group has to hear from the directory before it serves. */
public enum Unconfirmed {
  /** The group is new, upgraded or recovered, and has no complete copy of the revocations. */
  REVOCATIONS,

  /** The group is recovered, and may have lost the entries in which it gave zones up. */
  ZONES
}
