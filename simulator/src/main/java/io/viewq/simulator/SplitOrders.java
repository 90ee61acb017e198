package io.viewq.simulator;

import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.topology.MapChange;
import io.viewq.simulator.cluster.EditedRegistry;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.World;

/** A seed's operator, who moves zones and halves groups, and may lose patience with a replica. */
final class SplitOrders {
  private static final int TRIES_PER_SPLIT = 3;

  private final World world;
  private final Setup setup;
  private final EditedRegistry registry;
  private final Dice dice;

  SplitOrders(World world, Setup setup, EditedRegistry registry) {
    this.world = world;
    this.setup = setup;
    this.registry = registry;
    this.dice = world.newDice();
  }

  /** All orders are given within that time. */
  void schedule(int millis) {
    for (int left = TRIES_PER_SPLIT * setup.sites().splits(); left > 0; left--) {
      int atMillis = dice.between(0, millis);
      world.scheduler().afterMillis(atMillis, () -> order(millis - atMillis));
    }
  }

  private void order(int leftMillis) {
    MapChange command =
        dice.chance(0.25)
            ? new MapChange.Halve(
                dice.pick(registry.groups()), /* earlier= */ 0, dice.between(0, 1_000))
            : new MapChange.MoveZones(
                dice.pick(dice.between(1, 2), setup.allZones()),
                dice.chance(0.5) ? "" : dice.pick(setup.sites().all()));
    give(command, /* force= */ false);
    if (dice.chance(0.5)) {
      world
          .scheduler()
          .afterMillis(
              Math.min(leftMillis, dice.spread(500, 5_000)),
              () -> give(command, /* force= */ true));
    }
  }

  private void give(MapChange command, boolean force) {
    try {
      registry.split(command, force);
    } catch (ConfigException _) {
      world.trace().reach("split refused");
    }
  }
}
