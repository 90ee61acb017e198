package io.viewq.lab.scenario;

import io.viewq.admin.local.LocalNode;
import io.viewq.lab.cluster.ColdStores;
import io.viewq.lab.stage.Outage;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** All nodes are killed at one moment under the whole fleet, and are started again together. */
enum AllDown implements Script {
  PROCESSES(10_000),
  /**
   * The nodes also lose their witnesses, and their files leave the page cache. Unsynced writes
   * survive, so this times a power cut and does not test its safety.
   */
  POWER(15_000);

  private final int worstMillis;

  AllDown(int worstMillis) {
    this.worstMillis = worstMillis;
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    List<LocalNode> nodes = stage.cluster().nodes();
    // Nodes in service do this by themselves after a minute. An earlier release has no such cache.
    Process warmUp =
        nodes
            .getFirst()
            .launcher()
            .viewq("warm-up", "nodes")
            .redirectOutput(Redirect.DISCARD)
            .start();
    stage.gauge("nodes have a warm-up's cache").count(warmUp.waitFor() == 0 ? 1 : 0);
    stage.startFleet();
    stage.trials(
        trial -> {
          Outage outage = new Outage(stage, stage.fleet(), worstMillis, worstMillis);
          outage.beginFault();
          nodes.forEach(node -> trial.harm(node).killWithoutWaiting());
          nodes.forEach(LocalNode::kill);
          if (this == POWER) {
            for (LocalNode node : nodes) {
              node.forgetWitness();
              ColdStores.evictAllOf(node);
            }
          }
          Thread.sleep(stage.setup().duration());
          outage.beginReturn();
          Instant started = Instant.now();
          stage.cluster().start();
          stage
              .gauge("all ready after, ms")
              .count(Duration.between(started, Instant.now()).toMillis());
          outage.end();
          stage
              .gauge("nodes' core-seconds until all were answered")
              .record(stage.cluster().usage().cpu().toMillis() / 1e3);
          trial.restoreAndRest();
        });
  }
}
