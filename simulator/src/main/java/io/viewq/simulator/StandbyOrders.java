package io.viewq.simulator;

import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Standby;
import io.viewq.cluster.topology.Standbys;
import io.viewq.group.NodeId;
import io.viewq.simulator.cluster.EditedRegistry;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.World;
import java.util.List;

/**
 * A seed's operator, who adds, changes, switches to and removes standbys, and moves the nodes
 * beneath them.
 */
final class StandbyOrders {
  private static final int RETRY_MILLIS = 500;

  private final World world;
  private final Setup setup;
  private final EditedRegistry registry;
  private final Dice dice;
  private long endMillis;

  StandbyOrders(World world, Setup setup, EditedRegistry registry) {
    this.world = world;
    this.setup = setup;
    this.registry = registry;
    this.dice = world.newDice();
  }

  /** All orders are given within that time. */
  void schedule(int millis) {
    endMillis = world.scheduler().nowMillis() + millis;
    List<String> sites = setup.sites().first();
    for (String site : sites.subList(0, dice.between(1, 2))) {
      String host = dice.pick(sites.stream().filter(it -> !it.equals(site)).toList());
      world.scheduler().afterMillis(dice.spread(1, millis / 4), () -> add(site, host));
      if (dice.chance(0.3)) {
        world.scheduler().afterMillis(dice.between(0, millis), () -> add(site, host));
      }
      if (dice.chance(0.15)) {
        MapChange removal = new MapChange.RemoveStandby(site);
        world.scheduler().afterMillis(dice.between(0, millis), () -> give(removal));
      }
    }
    for (int left = dice.between(0, 2); left > 0; left--) {
      world.scheduler().afterMillis(dice.between(0, millis), this::swapInSpare);
    }
    for (int left = dice.between(-1, 4); left > 0; left--) {
      String site = dice.pick(sites.subList(0, 2));
      world.scheduler().afterMillis(dice.between(0, millis), () -> switchSite(site));
    }
  }

  /** The cluster's level may have yet to rise. */
  private void add(String site, String host) {
    if (!give(new MapChange.AddStandby(site, host, /* mbit= */ 1, dice.between(1, setup.size())))
        && world.scheduler().nowMillis() + RETRY_MILLIS < endMillis) {
      world.scheduler().afterMillis(RETRY_MILLIS, () -> add(site, host));
    }
  }

  /** It looks at no lag, so newcomers also begin from old copies, or from none. */
  private void switchSite(String site) {
    Standby standby = Standbys.of(registry.map(), site).orElse(null);
    if (standby != null) {
      give(new MapChange.AddStandby(site, standby.host(), standby.mbit(), setup.size()));
      give(new MapChange.SwitchSite(site, standby.host()));
    }
  }

  /** Has a new node take another's replicas and copies. */
  private void swapInSpare() {
    NodeId next = new NodeId(registry.map().lastNumber() + 1);
    String site = dice.pick(setup.sites().first());
    give(new MapChange.Add(List.of(new MapChange.Newcomer(Setup.addressOf(next), "", site))));
    give(new MapChange.Drain(List.of(dice.pick(setup.nodesOf(site)))));
  }

  private boolean give(MapChange change) {
    try {
      registry.split(change, /* force= */ true);
      world.trace().reach("standby order: " + change.getClass().getSimpleName());
      return true;
    } catch (ConfigException _) {
      return false;
    }
  }
}
