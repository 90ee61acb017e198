package io.viewq.simulator.cluster;

import io.viewq.state.levels.Program;

/** Two releases that follow each other. Both run today's code, and differ in their levels. */
public final class Programs {
  public static final Program OLDER =
      new Program("older", Program.CURRENT.lowestLevel(), Program.CURRENT.lowestLevel());

  public static final Program NEWER =
      new Program("newer", Program.CURRENT.lowestLevel(), Program.CURRENT.highestLevel() + 1);

  private Programs() {}
}
