package io.viewq.group.detector;

/**
 * How a node answers, compared with the others. It is a weaker verdict than a suspicion: it moves
 * the role of sequencer, if a majority shares it, and never removes a member or closes a link.
 */
public enum Pace {
  GOOD,
  /** It has been silent for some tens of milliseconds, in which others have spoken. */
  LATE,
  /** It answers much more slowly than the others, or its links lose far more packets. */
  SLOW
}
