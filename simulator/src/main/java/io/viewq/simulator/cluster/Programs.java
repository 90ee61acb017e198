package io.viewq.simulator.cluster;

import io.viewq.simulator.core.Dice;
import io.viewq.state.levels.Program;

/** Releases that follow each other. All run today's code, and differ in their levels. */
public final class Programs {
  public static final Program OLDER =
      new Program("older", Program.CURRENT.lowestLevel(), Program.CURRENT.lowestLevel());

  /** The release before this one, which has all levels but the highest. */
  public static final Program LAST =
      new Program("last", Program.CURRENT.lowestLevel(), Program.CURRENT.highestLevel() - 1);

  public static final Program NEWER =
      new Program("newer", Program.CURRENT.lowestLevel(), Program.CURRENT.highestLevel() + 1);

  private Programs() {}

  /** Draws the release on which a cluster begins. */
  public static Program draw(Dice dice) {
    double draw = dice.generator().nextDouble();
    return draw < 0.25 ? OLDER : draw < 0.4 ? LAST : Program.CURRENT;
  }
}
