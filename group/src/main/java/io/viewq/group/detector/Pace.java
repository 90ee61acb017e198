package io.viewq.group.detector;

/**
 * How a node answers, compared with the others. It is a weaker verdict than a suspicion: it moves
 * the role of sequencer, if a majority shares it, and never removes a member or closes a link.
 */
public enum Pace {
  GOOD,
  /** It has been silent for some tens of milliseconds, in which others have spoken. */
  LATE,
  /** For seconds, it has taken much longer to answer than the others. Or it keeps stalling. */
  SLOW,
  /** Its data link lags or loses packets, far more than the others'. Requests wait for that now. */
  BAD_LINK;

  public boolean isSlow() {
    return this == SLOW || this == BAD_LINK;
  }
}
