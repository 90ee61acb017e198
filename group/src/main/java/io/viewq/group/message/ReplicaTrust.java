package io.viewq.group.message;

/** What a replica's disk is worth in one group. The order is part of the wire format. */
public enum ReplicaTrust {
  /** This disk has never been admitted, so the replica may have forgotten anything. */
  BLANK,
  /** This disk was admitted, but might since have been replaced by an old copy of itself. */
  UNPROVEN,
  /** This incarnation was admitted, and has forgotten nothing since. */
  VOTER
}
