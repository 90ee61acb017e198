package io.viewq.lab.scenario;

import io.viewq.admin.local.Inspector;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.admin.local.Ports;
import io.viewq.cluster.topology.MapChange;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The cluster doubles under load. Between trials it shrinks again, which is measured too. */
final class Grow implements Script {
  private static final int LONGEST_WAIT_MILLIS = 500;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    List<LocalNode> founders = List.copyOf(stage.cluster().nodes());
    for (int trial = 1; trial <= stage.setup().trials(); trial++) {
      stage.markTrial(System.currentTimeMillis());
      List<MapChange.Newcomer> newcomers =
          Ports.free(founders.size()).stream()
              .map(address -> new MapChange.Newcomer(address, ""))
              .toList();
      measure(stage, "growing", new MapChange.Add(newcomers));
      if (trial < stage.setup().trials()) {
        List<LocalNode> added =
            stage.cluster().nodes().stream().filter(node -> !founders.contains(node)).toList();
        measure(
            stage, "shrinking", new MapChange.Remove(added.stream().map(LocalNode::id).toList()));
        for (LocalNode node : added) {
          stage.cluster().reshaper().discard(node);
        }
      }
    }
  }

  private static void measure(Stage stage, String doing, MapChange change)
      throws IOException, InterruptedException {
    LocalCluster cluster = stage.cluster();
    Map<Integer, Inspector.View> before = cluster.inspector().views();
    Waits waits =
        stage.waitsDuring(
            () -> {
              long startNanos = System.nanoTime();
              cluster.reshaper().change(change);
              stage
                  .gauge("replicas moved while " + doing)
                  .count(cluster.reshaper().map().movesLeft());
              if (change instanceof MapChange.Add) {
                cluster.start();
              }
              Stage.await(
                  "the replicas to move", stage.setup().duration(), cluster.reshaper()::isSettled);
              stage
                  .gauge("time spent " + doing + ", s")
                  .record((System.nanoTime() - startNanos) / 1e9);
              stage.awaitSettled();
            });
    stage
        .gauge("longest wait while " + doing + ", ms")
        .atMost(LONGEST_WAIT_MILLIS)
        .record(waits.longestMillis());
    stage
        .gauge("failovers while " + doing)
        .atMost(0)
        .count(
            cluster.inspector().changesSince(before).values().stream()
                .flatMap(List::stream)
                .filter(Inspector.ViewChange::isFailover)
                .count());
  }
}
