package io.viewq.simulator.faults;

import io.viewq.group.NodeId;
import io.viewq.simulator.cluster.Cluster;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.core.Dice;
import java.util.function.Consumer;

/**
 * Hosts that run out of disk space, and keep asking a replica to give up its data. They ask more
 * boldly than a real host does, so that only the protocol protects the group.
 */
final class Withdrawals {
  private static final int MOST_ATTEMPTS = 300;

  private final Campaign campaign;
  private final Cluster cluster;
  private final DiskBudget budget;
  private final Dice dice;
  private final Consumer<NodeId> strike;

  Withdrawals(
      Campaign campaign, Cluster cluster, DiskBudget budget, Dice dice, Consumer<NodeId> strike) {
    this.campaign = campaign;
    this.cluster = cluster;
    this.budget = budget;
    this.dice = dice;
    this.strike = strike;
  }

  void begin(Node node) {
    int group = cluster.anyGroup(dice);
    runShort(node, group);
    dice.pick(dice.between(0, cluster.nodes().size()), cluster.nodes())
        .forEach(other -> runShort(other, group));
  }

  private void runShort(Node node, int group) {
    if (dice.chance(0.3)) {
      node.setDiskStalled(true);
      campaign.after(dice.spread(1, 2_000), () -> node.setDiskStalled(false));
    }
    attempt(node, group, dice.between(1, MOST_ATTEMPTS));
  }

  private void attempt(Node node, int group, int attemptsLeft) {
    if (budget.spendOnWithdrawal(node.id(), () -> node.withdraw(group))) {
      if (dice.chance(0.3)) {
        campaign.after(dice.spread(1, 300), () -> strike.accept(node.id()));
      }
    } else if (attemptsLeft > 1) {
      campaign.after(dice.spread(1, 100), () -> attempt(node, group, attemptsLeft - 1));
    }
  }
}
