package io.viewq.simulator;

import io.viewq.simulator.cluster.Cluster;
import io.viewq.simulator.cluster.EditedRegistry;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Programs;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.World;
import io.viewq.state.levels.Program;
import java.util.Optional;

/**
 * A seed's operator, who gives the nodes a newer release and tries now and then to raise the level.
 * Some nodes go back, also between their answer and the rise, or after it.
 */
final class RollingUpgrade {
  /** How long the directory may take over a proposal. */
  private static final int PROPOSAL_MILLIS = 3_000;

  private final World world;
  private final Cluster cluster;
  private final EditedRegistry registry;
  private final Dice dice;
  private final Program older;
  private final Program newer;
  private boolean isOver;

  RollingUpgrade(World world, Cluster cluster, EditedRegistry registry) {
    this.world = world;
    this.cluster = cluster;
    this.registry = registry;
    dice = world.newDice();
    older = cluster.setup().firstProgram();
    newer = older.equals(Program.CURRENT) ? Programs.NEWER : Program.CURRENT;
  }

  /** Acts in half of the runs, and ends after that time. */
  void schedule(int millis) {
    if (dice.chance(0.5)) {
      return;
    }
    for (Node node : cluster.nodes()) {
      after(dice.between(0, millis / 4), () -> restartOn(node, newer));
    }
    for (int left = dice.between(0, 3); left > 0; left--) {
      after(dice.between(0, millis), this::goBack);
    }
    tryToRaise();
    after(millis, this::end);
  }

  private void tryToRaise() {
    after(dice.spread(1, PROPOSAL_MILLIS), registry.askForUpgrade(cluster.nodes()));
    if (registry.map().level() < newer.highestLevel()) {
      after(dice.spread(50, 1_000), this::tryToRaise);
    } else if (dice.chance(0.5)) {
      goBack();
    }
  }

  private void goBack() {
    Node node = dice.pick(cluster.nodes());
    world.trace().fault(node.id(), "older release");
    restartOn(node, older);
    after(dice.spread(500, 10_000), () -> restartOn(node, newer));
  }

  private void restartOn(Node node, Program program) {
    int graceMillis = dice.spread(1, 500);
    node.install(program);
    node.retire(graceMillis);
    after(graceMillis + dice.spread(1, 500), node::start);
  }

  /** Below the new level, the nodes may stay as mixed as they are. */
  private void end() {
    isOver = true;
    if (registry.map().level() > older.highestLevel()) {
      for (Node node : cluster.nodes()) {
        node.install(newer);
        if (!node.answeringProgram().equals(Optional.of(newer))) {
          node.crash();
        }
      }
    }
  }

  private void after(int millis, Runnable action) {
    world
        .scheduler()
        .afterMillis(
            millis,
            () -> {
              if (!isOver) {
                action.run();
              }
            });
  }
}
