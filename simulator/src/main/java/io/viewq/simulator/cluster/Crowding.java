package io.viewq.simulator.cluster;

/**
 * How much of its disk a node is told that its own store has taken. Writes succeed all the same.
 */
public enum Crowding {
  NONE(0),
  /** The disk is low, but most of the reserve is left. */
  LOW(0),
  /** About a third of the reserve is gone. */
  VERY_LOW(1),
  /** Three quarters of the reserve are gone. */
  NEARLY_FULL(4);

  final int shortage;

  Crowding(int shortage) {
    this.shortage = shortage;
  }
}
