package io.viewq.lab.scenario;

import io.viewq.admin.local.Inspector;
import io.viewq.admin.local.LocalNode;
import io.viewq.cluster.config.Address;
import io.viewq.lab.stage.Outage;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import io.viewq.lab.stage.Trial;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/** Nodes get SIGTERM and are started again, each as soon as the one before is ready. */
enum Restarts implements Script {
  BUSIEST_SEQUENCER,
  ALL_IN_TURN;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {

    stage.startFleet();
    List<LocalNode> nodes =
        this == ALL_IN_TURN ? stage.cluster().nodes() : List.of(stage.groups().busiestSequencer());
    stage.trials(
        trial -> {
          Outage outage = new Outage(stage, stage.fleet(), 80, 200);
          for (LocalNode node : nodes) {
            restart(stage, trial, outage, node);
          }
          end(stage, trial, outage);
        });
  }

  static void end(Stage stage, Trial trial, Outage outage)
      throws IOException, InterruptedException {
    trial.restoreAndRest();
    outage.end();
    stage
        .gauge("takeovers, where handovers were due")
        .atMost(0)
        .count(trial.views().takeoversExceptFrom(Set.of()));
  }

  static void restart(Stage stage, Trial trial, Outage outage, LocalNode node)
      throws IOException, InterruptedException {
    // The node's own counters end with its process, so it starts again from none.
    List<Address> addresses = stage.groups().allBut(node).stream().map(LocalNode::address).toList();
    long errorsBefore = new Inspector(addresses, stage.credentials()).total(Restarts::countsErrors);
    outage.beginFault();
    trial.stop(node);
    Thread.sleep(stage.setup().duration());
    outage.beginReturn();
    stage.restartNodes();
    Set<String> kinds = new ConcurrentSkipListSet<>();
    long errors =
        stage
                .inspector()
                .total(
                    series -> {
                      if (countsErrors(series)) {
                        kinds.add(series.substring(series.indexOf('{'), series.indexOf('}') + 1));
                      }
                      return countsErrors(series);
                    })
            - errorsBefore;
    stage
        .gauge("error replies")
        .atMost(0)
        .record((double) errors, errors == 0 ? "" : " among " + kinds);
  }

  /**
   * The Java client retries most errors unseen, so the nodes are asked how many they gave. The load
   * also cancels and updates tasks that have since been claimed or finished, and the fleet checks
   * those refusals.
   */
  static boolean countsErrors(String series) {
    boolean isPartOfTheLoad =
        series.contains("outcome=\"task_unavailable\"")
            && (series.contains("verb=\"cancel\"") || series.contains("verb=\"update\""));
    return !isPartOfTheLoad
        && series.startsWith("viewq_request_duration_seconds_count")
        && !series.contains("outcome=\"ok\"");
  }
}
