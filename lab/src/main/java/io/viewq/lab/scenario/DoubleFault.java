package io.viewq.lab.scenario;

import io.viewq.admin.ClusterException;
import io.viewq.admin.local.LocalNode;
import io.viewq.lab.cluster.LogTail;
import io.viewq.lab.stage.Outage;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import io.viewq.lab.stage.Trial;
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

    stage.startFleet();
    List<LocalNode> replicas = stage.groups().replicasOf(stage.groups().busiest());
    stage.trials(
        trial -> {
          Outage outage = new Outage(stage, stage.fleet(), 400, 700);
          outage.beginFault();
          harm(stage, trial, replicas.get(0), replicas.get(1));
          Thread.sleep(stage.setup().duration());
          outage.beginReturn();
          trial.restoreAndRest();
          outage.end();
        });
  }

  private void harm(Stage stage, Trial trial, LocalNode sequencer, LocalNode successor)
      throws IOException, InterruptedException {
    LogTail log = new LogTail(successor);
    trial.silence(sequencer);
    switch (this) {
      case BOTH_SILENT -> trial.silence(successor);
      case SUCCESSOR_KILLED -> {
        // It starts the flush as soon as a majority shares its doubt.
        awaitDoubt(log, sequencer);
        trial.kill(successor);
        boolean inTime = log.timeOf("group " + stage.groups().busiest() + " view").isEmpty();
        stage.gauge("killed before it delivered its view (1 if so)").count(inTime ? 1 : 0);
      }
    }
  }

  /** A flush takes milliseconds, so this polls far faster than the stage would. */
  private static void awaitDoubt(LogTail log, LocalNode node) throws IOException {
    Instant deadline = Instant.now().plus(DETECTION_LIMIT);
    while (log.timeOf("doubting " + node.name() + ":").isEmpty()
        && log.timeOf("suspecting " + node.name() + ":").isEmpty()) {
      if (Instant.now().isAfter(deadline)) {
        throw new ClusterException("the successor never doubted " + node.name());
      }
      LockSupport.parkNanos(LOG_POLL.toNanos());
    }
  }
}
