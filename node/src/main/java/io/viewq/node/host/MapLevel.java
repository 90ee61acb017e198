package io.viewq.node.host;

import io.viewq.state.levels.LevelSource;

/** Tells one group the level of the node's newest map, and keeps the one that it has reached. */
final class MapLevel implements LevelSource {
  private final int group;
  private final HostContext node;
  private volatile int current;

  MapLevel(int group, HostContext node) {
    this.group = group;
    this.node = node;
  }

  /** For any thread. */
  int current() {
    return current;
  }

  @Override
  public int wanted() {
    return node.directory().map().level();
  }

  @Override
  public void reached(long position, int level) {
    current = level;
    node.tap().hasLevel(group, position, level);
  }
}
