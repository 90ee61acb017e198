package io.viewq.fleet.scenario;

import io.viewq.fleet.measure.Figures.Waits;
import io.viewq.fleet.stage.Script;
import io.viewq.fleet.stage.Stage;
import io.viewq.fleet.stage.ViewHistory;
import java.io.IOException;
import java.util.Set;

/** Peak load with no fault, in which only a stall of the machine may move a role. */
final class Steady implements Script {
  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    stage.trials(
        trial -> {
          Waits waits = stage.waitsDuring(() -> Thread.sleep(stage.setup().duration()));
          ViewHistory views = trial.views();
          stage.gauge("takeovers").atMost(1).count(views.takeoversExceptFrom(Set.of()));
          stage.gauge("view changes").atMost(2).count(views.viewChanges());
          stage.gauge("p99, ms").record(waits.p99Millis());
          stage.gauge("longest wait, ms").record(waits.longestMillis());
        });
  }
}
