package io.viewq.simulator.faults;

import io.viewq.simulator.cluster.Cluster;
import io.viewq.simulator.cluster.EditedRegistry;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.core.Dice;
import java.util.List;
import java.util.function.Consumer;

/** An operator who starts nodes on another data path, and later on the first again. */
final class WrongPaths {
  private final Cluster cluster;
  private final DiskBudget budget;
  private final Dice dice;
  private final Consumer<Runnable> afterAWhile;

  /** The nodes that slipped together, and are too many for any group to admit them. */
  private List<Node> slipped = List.of();

  WrongPaths(Cluster cluster, DiskBudget budget, Dice dice, Consumer<Runnable> afterAWhile) {
    this.cluster = cluster;
    this.budget = budget;
    this.dice = dice;
    this.afterAWhile = afterAWhile;
  }

  void begin(Node node) {
    if (dice.chance(0.4) && areAllGroupsFounded() && budget.reserve()) {
      slipTogether();
    } else if (budget.spendOnLoss(node.id())) {
      switchPath(node);
      afterAWhile.accept(() -> returnAlone(node));
    }
  }

  /** Puts the nodes that slipped together back, since no group can serve without that. */
  void end() {
    slipped.forEach(Node::switchPath);
    budget.release(slipped.stream().map(Node::id).toList());
    slipped = List.of();
  }

  private void slipTogether() {
    int all = cluster.nodes().size();
    int fewest = all == cluster.setup().size() ? cluster.setup().majority() : all;
    slipped = dice.pick(dice.between(fewest, all), cluster.nodes());
    slipped.forEach(this::switchPath);
    afterAWhile.accept(this::end);
  }

  /** The node may have been admitted meanwhile, in which case it loses data again. */
  private void returnAlone(Node node) {
    if (budget.spendOnLoss(node.id())) {
      switchPath(node);
    }
  }

  private void switchPath(Node node) {
    node.switchPath();
    if (dice.chance(0.2)) {
      node.reboot();
    }
    node.start();
  }

  /** Before that, either path would be the right one. */
  private boolean areAllGroupsFounded() {
    boolean mayGainGroups = cluster.registry() instanceof EditedRegistry it && !it.isSiteOpen();
    return !mayGainGroups
        && cluster.registry().groups().stream()
            .allMatch(
                group -> cluster.nodes().stream().anyMatch(node -> node.hasSeenFounded(group)));
  }
}
