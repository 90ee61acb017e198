package io.viewq.simulator.faults;

import io.viewq.group.NodeId;
import io.viewq.simulator.cluster.Cluster;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.World;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Owns;
import io.viewq.simulator.observe.Observer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Puts the sites far apart, cuts one off now and then, and restarts it behind the cut. It also
 * strikes just as a replica starts or gives zones up.
 */
final class SiteFaults implements Observer {
  private static final int LONGEST_OUTAGE_MILLIS = 20_000;

  private final World world;
  private final Campaign campaign;
  private final Cluster cluster;
  private final Partitions partitions;
  private final Consumer<NodeId> strike;
  private final Dice dice;
  private final double strikeRate;

  SiteFaults(
      World world,
      Campaign campaign,
      Cluster cluster,
      Partitions partitions,
      Consumer<NodeId> strike) {
    this.world = world;
    this.campaign = campaign;
    this.cluster = cluster;
    this.partitions = partitions;
    this.strike = strike;
    dice = world.newDice();
    strikeRate = dice.pick(List.of(0.0, 0.03, 0.1));
  }

  void start() {
    Duration roundTrip = Duration.ofMillis(dice.spread(1, 100));
    for (String site : cluster.setup().sites().all()) {
      uplinkOf(site).forEach(link -> cluster.network().lengthen(link.from(), link.to(), roundTrip));
    }
    world.watch(this);
    cutOffLater();
  }

  @Override
  public void observe(Observation observation) {
    if (observation instanceof Owns owns && dice.chance(strikeRate)) {
      NodeId victim = owns.replica().node();
      world.scheduler().afterMicros(dice.spread(1, 100_000), () -> strike.accept(victim));
    }
  }

  private void cutOffLater() {
    campaign.after(
        dice.between(0, LONGEST_OUTAGE_MILLIS),
        () -> cutOff(dice.pick(cluster.setup().sites().all())));
  }

  private void cutOff(String site) {
    world.trace().fault("net", "site cut off");
    List<Node> nodes = cluster.setup().nodesOf(site).stream().map(cluster::node).toList();
    uplinkOf(site).forEach(link -> cluster.network().cut(link.from(), link.to()));
    nodes.forEach(node -> node.setCutFromRegistry(true));
    int millis = dice.spread(100, LONGEST_OUTAGE_MILLIS);
    if (dice.chance(0.5)) {
      campaign.after(
          dice.between(0, millis),
          () -> {
            world.trace().fault("net", "site restarted behind its cut");
            nodes.forEach(Node::reboot);
          });
    }
    campaign.after(
        millis,
        () -> {
          uplinkOf(site).forEach(link -> cluster.network().mend(link.from(), link.to()));
          nodes.forEach(node -> node.setCutFromRegistry(false));
          cutOffLater();
        });
  }

  private List<Partitions.Cut> uplinkOf(String site) {
    return partitions.around(cluster.setup().nodesOf(site));
  }
}
