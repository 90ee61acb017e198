package io.viewq.lab.scenario;

import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import io.viewq.lab.stage.ViewHistory;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;

/**
 * Peak load with no fault, in which only uneven load, or a stall of the machine, may move a role.
 */
enum Steady implements Script {
  IN_ONE_ROOM,
  FAR_APART;

  private static final Duration ROUND_TRIP = Duration.ofMillis(40);

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    if (this == FAR_APART) {
      stage.network().moveNodesApart(ROUND_TRIP);
    }
    stage.startFleet();
    stage.trials(
        trial -> {
          Waits waits = stage.waitsDuring(() -> Thread.sleep(stage.setup().duration()));
          ViewHistory views = trial.views();
          stage.gauge("takeovers").atMost(1).count(views.takeoversExceptFrom(Set.of()));
          stage
              .gauge("view changes")
              .atMost(2)
              .count(views.viewChanges() - views.viewChangesByWish());
          stage.gauge("further views, to spread the load").count(views.viewChangesByWish());
          stage
              .gauge("most changes of one group's sequencer")
              .atMost(2)
              .count(views.mostChangesOfSequencerInAGroup());
          // Each of those two takes a wish and a handover.
          stage
              .gauge("most view changes in one group")
              .atMost(4)
              .count(views.mostViewChangesInAGroup());
          stage.gauge("p99, ms").record(waits.p99Millis());
          stage.gauge("longest wait, ms").record(waits.longestMillis());
        });
  }
}
