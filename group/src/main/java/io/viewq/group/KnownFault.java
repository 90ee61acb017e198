package io.viewq.group;

/** Whether a known bug of an earlier release may have changed a replica's state. */
public enum KnownFault {
  /** None has, so results that differ from the others' point to the hardware or to a new bug. */
  NONE,

  /** It may have struck any replica of the group. */
  POSSIBLE,

  /** It was mended here, and replicas that still run that release may act on it at any entry. */
  IN_OLDER_PEERS,

  /** It has struck this replica, though perhaps without changing a result. */
  FOUND;

  /** Returns the one of the two that is declared later. */
  public KnownFault orGraver(KnownFault other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
