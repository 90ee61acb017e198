package io.viewq.fleet.scenario;

import io.viewq.fleet.FleetException;
import io.viewq.fleet.cluster.LocalNode;
import io.viewq.fleet.cluster.LogTail;
import io.viewq.fleet.measure.Figures.Waits;
import io.viewq.fleet.stage.Gauge;
import io.viewq.fleet.stage.Script;
import io.viewq.fleet.stage.Stage;
import io.viewq.fleet.stage.Trial;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** The busiest sequencer goes silent, and its busiest group's successor fails too. */
enum DoubleFault implements Script {
  BOTH_SILENT,
  SUCCESSOR_KILLED;

  private static final Duration DETECTION_LIMIT = Duration.ofSeconds(10);
  private static final Duration LOG_POLL = Duration.ofNanos(100_000);

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    Gauge longest = stage.gauge("longest wait, ms").atMost(1_000);
    stage.startFleet();
    List<LocalNode> replicas = stage.groups().replicasOf(stage.groups().busiest());
    stage.trials(
        trial -> {
          Waits waits =
              stage.waitsDuring(
                  () -> {
                    harm(stage, trial, replicas.get(0), replicas.get(1));
                    Thread.sleep(stage.setup().duration());
                    trial.restoreAndRest();
                  });
          longest.record(waits.longestMillis());
        });
  }

  private void harm(Stage stage, Trial trial, LocalNode sequencer, LocalNode successor)
      throws IOException, InterruptedException {
    LogTail log = new LogTail(successor);
    trial.silence(sequencer);
    switch (this) {
      case BOTH_SILENT -> trial.silence(successor);
      case SUCCESSOR_KILLED -> {
        // It starts the flush as soon as a majority shares its suspicion.
        awaitLine(log, "suspecting " + sequencer.name() + ":");
        trial.kill(successor);
        boolean inTime = log.timeOf("group " + stage.groups().busiest() + " view").isEmpty();
        stage.gauge("killed before it delivered its view (1 if so)").count(inTime ? 1 : 0);
      }
    }
  }

  /** A flush takes milliseconds, so this polls far faster than the stage would. */
  private static void awaitLine(LogTail log, String text) throws IOException {
    Instant deadline = Instant.now().plus(DETECTION_LIMIT);
    while (log.timeOf(text).isEmpty()) {
      if (Instant.now().isAfter(deadline)) {
        throw new FleetException("the successor never logged '" + text + "'");
      }
      LockSupport.parkNanos(LOG_POLL.toNanos());
    }
  }
}
