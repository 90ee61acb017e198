package io.viewq.lab.scenario;

import io.viewq.admin.ClusterException;
import io.viewq.client.ViewqClient;
import io.viewq.lab.driver.Driver;
import io.viewq.lab.stage.Bulk;
import io.viewq.lab.stage.Gauge;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;

/** A million delayed tasks in the busiest zone come due at the same moment. */
final class ComingDue implements Script {
  private static final int TASKS = 1_000_000;
  private static final int LATEST_MILLIS = 1_000;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    int group = stage.groups().busiest();
    int tasks = stage.setup().scaled(TASKS);
    stage.trials(
        _ -> {
          try (ViewqClient client = stage.cluster().client()) {
            Bulk bulk = new Bulk(client, stage.groups().zoneIn(group), stage.setup().workload());
            Instant due = Instant.now().plus(stage.setup().duration());
            bulk.enqueue(tasks, due);
            if (Instant.now().isAfter(due)) {
              throw new ClusterException(
                  "the tasks came due while being enqueued; raise --duration");
            }
            Thread.sleep(Duration.between(Instant.now(), due));
            Stage.Condition allReady = () -> bulk.counts().getReady() == tasks;
            Gauge untilReady = stage.gauge("all tasks ready after, ms").atMost(LATEST_MILLIS);
            Wave.scoreClaims(
                stage,
                group,
                untilReady,
                () -> Stage.await("the tasks", Driver.PATIENCE, allReady));
          }
        });
  }
}
