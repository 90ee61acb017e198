package io.viewq.group;

/**
 * One unbroken memory of a node. Both parts are random and never 0.
 *
 * @param disk changes when the node's disk is found empty, damaged or rolled back
 * @param start changes with {@code disk}, and whenever nothing proves that the disk is current
 */
public record Incarnation(long disk, long start) {
  /** Fills a roster's seat for which nobody may vote. */
  public static final Incarnation NONE = new Incarnation(0, 0);
}
