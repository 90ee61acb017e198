package io.viewq.storage.identity;

/** What a node knows of its own disk when it starts. */
public enum DiskCondition {
  /** The witness vouches for the disk, so the node keeps its incarnation. */
  PROVEN,
  /** The disk is intact, but it might be an old one. The node gets a new start id. */
  UNPROVEN,
  /** The disk is empty, damaged or known to be old. The node gets a new disk id. */
  BLANK
}
