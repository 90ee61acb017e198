package io.viewq.lab.scenario;

import io.viewq.admin.local.LocalNode;
import io.viewq.lab.link.RecipeTimes;
import io.viewq.lab.stage.Outage;
import io.viewq.lab.stage.PythonDevices;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import io.viewq.lab.stage.Trial;
import io.viewq.lab.stage.Waiters;
import java.io.IOException;
import java.util.List;

/** The busiest sequencer's node fails, for long enough to be removed, and then returns. */
enum SequencerFault implements Script {
  SILENT(60, 150),
  SILENT_FOR_PYTHON(250, 400),
  KILLED(60, 150),
  KILLED_WITH_MANY_GROUPS(400, 600);

  private final int medianMillis;
  private final int worstMillis;

  SequencerFault(int medianMillis, int worstMillis) {
    this.medianMillis = medianMillis;
    this.worstMillis = worstMillis;
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    if (this != SILENT_FOR_PYTHON) {
      playFor(List.of(stage.fleet()), stage);
      return;
    }
    try (PythonDevices client = new PythonDevices(stage, "python");
        PythonDevices recipe = new PythonDevices(stage, "recipe")) {
      client.awaitAnswers(System.nanoTime());
      recipe.awaitAnswers(System.nanoTime());
      playFor(List.of(client, recipe), stage);
    }
  }

  private void playFor(List<Waiters> judged, Stage stage) throws IOException, InterruptedException {
    stage.trials(
        trial -> {
          if (this == SILENT_FOR_PYTHON) {
            // Without a standby, the recipe waits for a second or two before it dials.
            Thread.sleep(RecipeTimes.STANDBY_WITHIN);
          }
          LocalNode victim = stage.groups().busiestSequencer();
          List<Outage> outages =
              judged.stream().map(it -> new Outage(stage, it, medianMillis, worstMillis)).toList();
          outages.forEach(Outage::beginFault);
          harm(trial, victim);
          Thread.sleep(stage.setup().duration());
          outages.forEach(Outage::beginReturn);
          trial.restoreAndRest();
          for (Outage outage : outages) {
            outage.end();
          }
        });
  }

  private void harm(Trial trial, LocalNode node) throws IOException, InterruptedException {
    switch (this) {
      case SILENT, SILENT_FOR_PYTHON -> trial.silence(node);
      case KILLED, KILLED_WITH_MANY_GROUPS -> trial.kill(node);
    }
  }
}
