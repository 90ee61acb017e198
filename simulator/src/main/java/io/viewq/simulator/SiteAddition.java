package io.viewq.simulator;

import io.viewq.simulator.clients.Clients;
import io.viewq.simulator.clients.Workload;
import io.viewq.simulator.cluster.EditedRegistry;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.World;

/** A seed's operator, who adds a site just as clients begin to use its zones, and may regret it. */
record SiteAddition(
    World world, Setup setup, EditedRegistry registry, Clients clients, Workload workload) {
  private static final int POLL_MILLIS = 100;

  /** All but the new site's workload begins within that time. */
  void schedule(int millis) {
    Dice dice = world.newDice();
    int addMillis = dice.between(0, millis / 2);
    world.scheduler().afterMillis(addMillis, this::addOnceAllowed);
    if (dice.chance(0.2)) {
      int offMillis = Math.min(millis, addMillis + dice.spread(10, 3_000));
      world.scheduler().afterMillis(offMillis, registry::callSiteOff);
    }
    for (int number = dice.between(4, 16); number > 0; number--) {
      String zone = setup.sites().added() + "-early" + number;
      int offset = dice.chance(0.2) ? -dice.spread(1, 3_000) : dice.spread(5, 10_000);
      world
          .scheduler()
          .afterMillis(
              Math.clamp((long) addMillis + offset, 0, millis), () -> clients.settle(zone));
    }
    workOnceOpen();
  }

  /** The directory refuses a site whose zones may be in a split. */
  private void addOnceAllowed() {
    if (registry.map().splitsUnderWay().isEmpty()) {
      registry.addSite();
    } else {
      world.scheduler().afterMillis(POLL_MILLIS, this::addOnceAllowed);
    }
  }

  private void workOnceOpen() {
    if (registry.isSiteOpen()) {
      world.trace().reach("site opened, keeping " + (keepsZones() ? "some zones" : "none"));
      workload.start(setup.zonesOfAddedSite());
    } else {
      world.scheduler().afterMillis(POLL_MILLIS, this::workOnceOpen);
    }
  }

  private boolean keepsZones() {
    return !registry.map().keptZones().isEmpty();
  }
}
