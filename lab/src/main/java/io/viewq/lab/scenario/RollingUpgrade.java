package io.viewq.lab.scenario;

import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.lab.stage.Outage;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import io.viewq.lab.stage.Trial;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * All nodes go in turn from the build on which they began to the bench's own. The busiest then goes
 * back, and forward again. Only the last trial raises the level, since no other could follow it.
 */
final class RollingUpgrade implements Script {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    List<LocalNode> nodes = stage.cluster().nodes();
    Launcher older = nodes.getFirst().launcher();
    Launcher newer = older.forCurrentBuild();
    AtomicInteger played = new AtomicInteger();
    stage.trials(
        trial -> {
          Roll roll = new Roll(stage, trial, new Outage(stage, stage.fleet(), 300, 300));
          List<LocalNode> busiest = List.of(stage.groups().busiestSequencer());
          if (played.get() > 0) {
            roll.restartOn(older, nodes);
          }
          roll.restartOn(newer, nodes);
          roll.restartOn(older, busiest);
          roll.restartOn(newer, busiest);
          if (played.incrementAndGet() == stage.setup().trials()) {
            raiseLevel(stage.cluster());
          }
          Restarts.end(stage, trial, roll.outage());
        });
  }

  private static void raiseLevel(LocalCluster cluster) throws IOException, InterruptedException {
    try (DirectoryClient directory =
        new DirectoryClient(cluster.addresses(), cluster.credentials(), PATIENCE)) {
      var _ = directory.propose(Proposal.of(new MapChange.Upgrade(List.of())));
    }
  }

  private record Roll(Stage stage, Trial trial, Outage outage) {
    void restartOn(Launcher build, List<LocalNode> nodes) throws IOException, InterruptedException {
      for (LocalNode node : nodes) {
        node.install(build);
        Restarts.restart(stage, trial, outage, node);
      }
    }
  }
}
