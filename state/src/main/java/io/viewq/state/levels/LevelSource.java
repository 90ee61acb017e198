package io.viewq.state.levels;

/** What a node's map says of the cluster's level. It is for one group's dispatcher. */
public interface LevelSource {
  /** For a dispatcher without a node. */
  LevelSource NONE = Program.CURRENT::highestLevel;

  int wanted();

  /** Hears this replica's level at a position, when it starts and whenever that may change. */
  default void reached(long position, int level) {}
}
