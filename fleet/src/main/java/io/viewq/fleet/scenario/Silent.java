package io.viewq.fleet.scenario;

import io.viewq.fleet.measure.Figures.Waits;
import io.viewq.fleet.stage.Gauge;
import io.viewq.fleet.stage.Script;
import io.viewq.fleet.stage.Stage;
import java.io.IOException;

/** The busiest sequencer's node goes silent, for long enough to be removed, and then returns. */
final class Silent implements Script {
  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    Gauge longest = stage.gauge("longest wait, ms").medianAtMost(300).atMost(500);
    stage.startFleet();
    stage.trials(
        trial -> {
          Waits waits =
              stage.waitsDuring(
                  () -> {
                    trial.silence(stage.groups().busiestSequencer());
                    Thread.sleep(stage.setup().duration());
                    trial.restore();
                  });
          longest.record(waits.longestMillis());
        });
  }
}
