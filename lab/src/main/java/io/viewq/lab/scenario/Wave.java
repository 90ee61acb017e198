package io.viewq.lab.scenario;

import io.viewq.client.ViewqClient;
import io.viewq.lab.link.Operation.Verb;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.stage.Bulk;
import io.viewq.lab.stage.Gauge;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;

/** A producer pours 500,000 tasks into the busiest zone, as fast as they are taken. */
final class Wave implements Script {
  private static final int TASKS = 500_000;
  private static final Duration SHORTEST_SURGE = Duration.ofSeconds(1);

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    int group = stage.groups().busiest();
    int tasks = stage.setup().scaled(TASKS);
    stage.trials(
        _ -> {
          try (ViewqClient client = stage.cluster().client()) {
            Bulk wave = new Bulk(client, stage.groups().zoneIn(group), stage.setup().workload());
            scoreClaims(
                stage,
                group,
                stage.gauge("all tasks ready after, ms"),
                () -> wave.enqueue(tasks, Instant.now()));
            stage.check(wave.counts().getReady() == tasks, "the wave's tasks are not all ready");
          }
        });
  }

  /** Measures a group's claims during a surge, and for a second at least. */
  static void scoreClaims(Stage stage, int group, Gauge untilReady, Stage.Action surge)
      throws IOException, InterruptedException {
    Waits claims =
        stage.waitsDuring(
            sample -> sample.group() == group && sample.verb() == Verb.CLAIM,
            () -> {
              Instant start = Instant.now();
              surge.run();
              Duration length = Duration.between(start, Instant.now());
              Thread.sleep(SHORTEST_SURGE.minus(length));
              untilReady.count(length.toMillis());
            });
    stage.gauge("p99 of the group's claims, ms").atMost(50).record(claims.p99Millis());
  }
}
