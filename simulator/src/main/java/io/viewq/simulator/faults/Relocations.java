package io.viewq.simulator.faults;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.View.Cause;
import io.viewq.simulator.cluster.Cluster;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.WishedRegistry;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.World;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.ViewLogged;
import io.viewq.simulator.observe.Observer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A restless operator, who keeps wishing the groups elsewhere whether or not they have arrived. It
 * also keeps the registry's news from some nodes, and strikes just as a step of a move is logged.
 */
final class Relocations implements Observer {
  private static final Set<Cause> STEPS =
      EnumSet.of(Cause.WISHED, Cause.ENLISTED, Cause.SEATED, Cause.RELEASED);

  private static final int LONGEST_OUTAGE_MILLIS = 15_000;

  private final World world;
  private final Campaign campaign;
  private final Cluster cluster;
  private final Dice dice;
  private final Consumer<NodeId> strike;
  private final int gapMillis;
  private final double strikeRate;
  private final double outageRate;

  Relocations(World world, Campaign campaign, Cluster cluster, Consumer<NodeId> strike) {
    this.world = world;
    this.campaign = campaign;
    this.cluster = cluster;
    this.strike = strike;
    dice = world.newDice();
    gapMillis = dice.spread(300, 6_000);
    strikeRate = dice.pick(List.of(0.0, 0.03, 0.1, 0.3));
    outageRate = dice.pick(List.of(0.0, 0.2, 0.6));
  }

  void start() {
    if (cluster.setup().spares() > 0 && cluster.registry() instanceof WishedRegistry registry) {
      world.watch(this);
      wishLater(registry);
    }
  }

  private void wishLater(WishedRegistry registry) {
    campaign.after(
        dice.between(0, 2 * gapMillis),
        () -> {
          int group = cluster.anyGroup(dice);
          world.trace().fault("all", "move");
          registry.wish(group, drawWish(group));
          if (dice.chance(outageRate)) {
            cutFromRegistry(dice.pick(dice.spread(1, cluster.nodes().size() + 1), cluster.nodes()));
          }
          wishLater(registry);
        });
  }

  private List<NodeId> drawWish(int group) {
    List<NodeId> last = cluster.registry().of(group).wish().replicas();
    return switch (dice.between(0, 5)) {
      case 0 -> dice.pick(last.size(), last);
      case 1, 2 -> dice.pick(last.size(), cluster.setup().nodes());
      case 3 -> replace(last, cluster.sequencer(group).map(Node::id).orElse(last.getFirst()));
      default ->
          replace(last, last.stream().filter(this::isDown).findFirst().orElse(dice.pick(last)));
    };
  }

  private boolean isDown(NodeId node) {
    return !cluster.node(node).isRunning();
  }

  private List<NodeId> replace(List<NodeId> replicas, NodeId leaver) {
    List<NodeId> spares = new ArrayList<>(cluster.setup().nodes());
    spares.removeAll(replicas);
    NodeId newcomer = dice.pick(spares);
    return replicas.stream().map(node -> node.equals(leaver) ? newcomer : node).toList();
  }

  private void cutFromRegistry(List<Node> nodes) {
    nodes.forEach(node -> node.setCutFromRegistry(true));
    campaign.after(
        dice.spread(100, LONGEST_OUTAGE_MILLIS),
        () -> nodes.forEach(node -> node.setCutFromRegistry(false)));
  }

  @Override
  public void observe(Observation observation) {
    if (observation instanceof ViewLogged(var replica, View view)
        && STEPS.contains(view.cause())
        && replica.node().equals(view.sequencer())
        && dice.chance(strikeRate)) {
      world.trace().fault("net", "ambush at " + view.cause());
      NodeId victim = dice.chance(0.6) ? view.sequencer() : dice.pick(view.lineup().nodes());
      world.scheduler().afterMicros(dice.spread(1, 20_000), () -> strike.accept(victim));
    }
  }
}
