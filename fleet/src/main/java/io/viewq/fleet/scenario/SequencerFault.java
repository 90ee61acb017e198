package io.viewq.fleet.scenario;

import io.viewq.fleet.cluster.LocalNode;
import io.viewq.fleet.measure.Figures.Waits;
import io.viewq.fleet.stage.Gauge;
import io.viewq.fleet.stage.Script;
import io.viewq.fleet.stage.Stage;
import io.viewq.fleet.stage.Trial;
import java.io.IOException;

/** The busiest sequencer's node fails, for long enough to be removed, and then returns. */
enum SequencerFault implements Script {
  SILENT(300, 500),
  KILLED(75, 200);

  private final int medianTargetMillis;
  private final int worstTargetMillis;

  SequencerFault(int medianTargetMillis, int worstTargetMillis) {
    this.medianTargetMillis = medianTargetMillis;
    this.worstTargetMillis = worstTargetMillis;
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    Gauge longest =
        stage.gauge("longest wait, ms").medianAtMost(medianTargetMillis).atMost(worstTargetMillis);
    stage.startFleet();
    stage.trials(
        trial -> {
          Waits waits =
              stage.waitsDuring(
                  () -> {
                    harm(trial, stage.groups().busiestSequencer());
                    Thread.sleep(stage.setup().duration());
                    trial.restoreAndRest();
                  });
          longest.record(waits.longestMillis());
        });
  }

  private void harm(Trial trial, LocalNode node) throws IOException, InterruptedException {
    switch (this) {
      case SILENT -> trial.silence(node);
      case KILLED -> trial.kill(node);
    }
  }
}
