package io.viewq.simulator.faults;

import io.viewq.group.NodeId;
import io.viewq.simulator.cluster.Cluster;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.World;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Forked;
import io.viewq.simulator.observe.Observer;
import java.util.List;
import java.util.function.Consumer;

/** Strikes a group's replicas, and sends them writes, just as one of them forks. */
final class SplitFaults implements Observer {
  private final World world;
  private final Cluster cluster;
  private final Consumer<NodeId> feed;
  private final Consumer<NodeId> strike;
  private final Dice dice;
  private final double strikeRate;

  SplitFaults(World world, Cluster cluster, Consumer<NodeId> feed, Consumer<NodeId> strike) {
    this.world = world;
    this.cluster = cluster;
    this.feed = feed;
    this.strike = strike;
    dice = world.newDice();
    strikeRate = dice.pick(List.of(0.0, 0.2, 0.4, 0.6));
  }

  @Override
  public void observe(Observation observation) {
    if (observation instanceof Forked(var parent, _, _)) {
      feed.accept(parent.node());
      while (dice.chance(strikeRate)) {
        NodeId victim = dice.pick(cluster.replicas(parent.group()));
        world.scheduler().afterMicros(dice.spread(1, 200_000), () -> strike.accept(victim));
      }
    }
  }
}
