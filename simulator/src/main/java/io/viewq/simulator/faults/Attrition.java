package io.viewq.simulator.faults;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.simulator.cluster.Cluster;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.World;
import java.util.List;
import java.util.function.Consumer;

/**
 * Cuts a minority off until the view has shrunk, and then lets it back just as some of the members
 * go. Most of the roster can then talk while most of the view cannot, which takes longer and better
 * timed faults than chance gives.
 */
final class Attrition {
  /** Time enough for a removal, and for what follows it. */
  static final int ROUND_MILLIS = 14_000;

  private static final int POLL_MILLIS = 20;

  private final World world;
  private final Campaign campaign;
  private final Cluster cluster;
  private final Dice dice;
  private final Partitions partitions;
  private final Consumer<NodeId> feed;
  private List<Partitions.Cut> cuts = List.of();

  /** {@code feed} sends writes to a node. */
  Attrition(
      World world,
      Campaign campaign,
      Cluster cluster,
      Partitions partitions,
      Consumer<NodeId> feed) {
    this.world = world;
    this.campaign = campaign;
    this.cluster = cluster;
    this.dice = world.newDice();
    this.partitions = partitions;
    this.feed = feed;
  }

  /** Begins a round, unless one is under way. */
  void begin() {
    if (cuts.isEmpty() && minority() > 0) {
      List<NodeId> outcasts = dice.pick(dice.between(1, minority()), cluster.replicas(0));
      world.trace().fault("net", "attrition");
      cutInstead(partitions.around(outcasts));
      awaitRemoval(outcasts, world.scheduler().nowMillis() + ROUND_MILLIS);
    }
  }

  private void awaitRemoval(List<NodeId> outcasts, long deadlineMillis) {
    List<NodeId> members =
        cluster.sequencer(0).flatMap(node -> node.view(0)).map(View::members).orElse(outcasts);
    if (outcasts.stream().noneMatch(members::contains)) {
      campaign.after(dice.spread(1, 500), () -> swap(members));
    } else if (world.scheduler().nowMillis() < deadlineMillis) {
      campaign.after(POLL_MILLIS, () -> awaitRemoval(outcasts, deadlineMillis));
    } else {
      cutInstead(List.of());
    }
  }

  private void swap(List<NodeId> members) {
    world.trace().fault("net", "members swapped for outcasts");
    cutInstead(partitions.around(dice.pick(minority(), members)));
    cluster.setup().nodes().forEach(feed);
    campaign.after(dice.between(200, 4_000), () -> cutInstead(List.of()));
  }

  private void cutInstead(List<Partitions.Cut> next) {
    world.trace().print("net", () -> "cuts " + next + " instead");
    next.forEach(cut -> cluster.network().cut(cut.from(), cut.to()));
    cuts.forEach(cut -> cluster.network().mend(cut.from(), cut.to()));
    cuts = next;
  }

  private int minority() {
    return cluster.setup().size() - cluster.setup().majority();
  }
}
