package io.viewq.fleet.scenario;

import io.viewq.fleet.cluster.LocalNode;
import io.viewq.fleet.measure.Figures.Waits;
import io.viewq.fleet.stage.Script;
import io.viewq.fleet.stage.Stage;
import io.viewq.fleet.stage.Trial;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Peak load for an hour, in which nothing happens that should cost a node its membership. */
enum Soak implements Script {
  UNDISTURBED,
  WITH_PAUSES;

  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final int SHORTEST_GAP_MILLIS = 500;
  private static final int LONGEST_GAP_MILLIS = 3_500;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    stage.trials(
        trial -> {
          Waits waits = stage.waitsDuring(() -> soak(stage));
          judgeViews(stage, trial);
          stage.gauge("p99, ms").record(waits.p99Millis());
          stage.gauge("longest wait, ms").record(waits.longestMillis());
        });
  }

  /** A pause may move the role of sequencer. Without one, only a stall of the machine does. */
  private void judgeViews(Stage stage, Trial trial) throws InterruptedException {
    stage.gauge("members removed").atMost(0).count(trial.healthyMembersRemoved());
    if (this == UNDISTURBED) {
      stage.gauge("most takeovers in a group").atMost(1).count(trial.mostTakeoversInAGroup());
    }
    stage.gauge("view changes").count(trial.countViewChanges());
  }

  private void soak(Stage stage) throws IOException, InterruptedException {
    switch (this) {
      case UNDISTURBED -> Thread.sleep(stage.setup().duration());
      case WITH_PAUSES -> pauseAtRandom(stage);
    }
  }

  private static void pauseAtRandom(Stage stage) throws IOException, InterruptedException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    List<LocalNode> nodes = stage.cluster().nodes();
    Instant end = Instant.now().plus(stage.setup().duration());
    int pauses = 0;
    for (; Instant.now().isBefore(end); pauses++) {
      nodes.get(random.nextInt(nodes.size())).pauseFor(PAUSE);
      Thread.sleep(random.nextInt(SHORTEST_GAP_MILLIS, LONGEST_GAP_MILLIS));
    }
    stage.gauge("pauses").count(pauses);
  }
}
