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

  /**
   * Returns this node's incarnation in one group. A node that drops a group and gets it again has
   * forgotten as much as one that lost its disk, so it must seem to have another.
   *
   * @param tenure drawn at random whenever a replica starts with an empty journal
   */
  public Incarnation during(long tenure) {
    return new Incarnation(disk + tenure, start);
  }

  /** Whether the two are one incarnation of a node, whatever the tenure. */
  public boolean hasStartOf(Incarnation other) {
    return start == other.start;
  }
}
