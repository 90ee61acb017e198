package io.viewq.fleet.scenario;

import static java.util.Objects.requireNonNull;

import io.viewq.fleet.FleetException;
import io.viewq.fleet.cluster.Inspector.View;
import io.viewq.fleet.cluster.Inspector.ViewChange;
import io.viewq.fleet.cluster.LocalNode;
import io.viewq.fleet.cluster.LogTail;
import io.viewq.fleet.stage.Script;
import io.viewq.fleet.stage.Stage;
import io.viewq.fleet.stage.Trial;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A sequencer dies with 50,000 messages in flight in one group, sent through its other members.
 * Each trial first kills it with none in flight, for comparison.
 */
final class FlushBacklog implements Script {
  private static final int MESSAGES = 50_000;

  /** When the first survivor suspected the sequencer, and when the last delivered the new view. */
  private record Flush(Instant detected, Instant delivered) {
    long millis() {
      return Duration.between(detected, delivered).toMillis();
    }
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    stage.trials(
        trial -> {
          long unloaded = kill(stage, trial, 0).millis();
          stage.gauge("detection to view with none in flight, ms").count(unloaded);
          trial.restore();
          long loaded = kill(stage, trial, stage.setup().scaled(MESSAGES)).millis();
          stage.gauge("detection to view, ms").atMost(50).count(loaded);
          stage.gauge("that, times the former").medianAtMost(2).record((double) loaded / unloaded);
        });
  }

  private static Flush kill(Stage stage, Trial trial, int messages)
      throws IOException, InterruptedException {
    int group = stage.groups().busiest();
    List<LocalNode> replicas = stage.groups().replicasOf(group);
    LocalNode sequencer = replicas.getFirst();
    List<LocalNode> survivors = replicas.subList(1, replicas.size());
    View before = requireNonNull(stage.inspector().views().get(group));
    List<LogTail> logs = new ArrayList<>();
    for (LocalNode survivor : survivors) {
      logs.add(new LogTail(survivor));
    }
    try (Backlog backlog = new Backlog(stage, stage.groups().zoneIn(group), survivors, messages)) {
      // Frozen first, or it would order the messages as fast as they come.
      trial.silence(sequencer);
      backlog.send();
      trial.kill(sequencer);
      Instant drained = backlog.awaitAnswers();
      Thread.sleep(stage.setup().duration());
      backlog.audit();

      Flush flush =
          new Flush(
              Collections.min(times(logs, "suspecting " + sequencer.name() + ":")),
              Collections.max(times(logs, "group %d view %d:".formatted(group, before.id() + 1))));
      if (messages > 0) {
        score(stage, backlog, flush, drained);
        List<ViewChange> views = stage.inspector().changesSince(group, before);
        stage.gauge("flushes").atMost(1).count(views.stream().filter(ViewChange::isFlush).count());
      }
      return flush;
    }
  }

  private static void score(Stage stage, Backlog backlog, Flush flush, Instant drained) {
    stage
        .gauge("in flight at detection")
        .atLeast(stage.setup().scaled(MESSAGES))
        .count(backlog.sentBefore(flush.detected()));
    stage
        .gauge("view to last answer, ms")
        .atMost(1_000)
        .count(Duration.between(flush.delivered(), drained).toMillis());
    stage.gauge("messages refused").atMost(0).count(backlog.refused());
  }

  private static List<Instant> times(List<LogTail> logs, String text) throws IOException {
    List<Instant> times = new ArrayList<>();
    for (LogTail log : logs) {
      times.add(
          log.timeOf(text)
              .orElseThrow(() -> new FleetException("a survivor did not log '" + text + "'")));
    }
    return times;
  }
}
