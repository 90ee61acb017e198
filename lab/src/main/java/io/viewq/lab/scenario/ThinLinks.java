package io.viewq.lab.scenario;

import io.viewq.client.ViewqClient;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.stage.Bulk;
import io.viewq.lab.stage.Gauge;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import io.viewq.protocol.Limits;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Future;

/** Batches of a megabyte go to the busiest zone, while each node can send its peers 20 Mbit/s. */
final class ThinLinks implements Script {
  private static final int BYTES_PER_SECOND = 20_000_000 / 8;
  private static final int PAYLOAD_BYTES = 1_000;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    stage.network().limitUplinks(stage.cluster().config().nodes(), BYTES_PER_SECOND);
    String zone = stage.groups().zoneIn(stage.groups().busiest());
    stage.trials(
        trial -> {
          try (ViewqClient client = stage.cluster().client()) {
            measure(stage, new Bulk(client, zone, PAYLOAD_BYTES), 1);
            measure(stage, new Bulk(client, zone, PAYLOAD_BYTES), 2);
            stage.gauge("takeovers").atMost(0).count(trial.views().takeoversExceptFrom(Set.of()));
          }
        });
    stage.network().mend();
  }

  private static void measure(Stage stage, Bulk bulk, int batches)
      throws IOException, InterruptedException {
    String label = batches + " at a time: ";
    long errorsBefore = stage.inspector().total(Restarts::countsErrors);
    Gauge rate = stage.gauge(label + "payloads enqueued, KB/s");
    Waits waits = stage.waitsDuring(() -> load(stage, bulk, batches, rate));
    stage
        .gauge(label + "other devices' longest wait, ms")
        .atMost(300)
        .record(waits.longestMillis());
    stage.gauge(label + "their p99, ms").record(waits.p99Millis());
    // Two take the links about as long as a node lets a call wait, so one may need a retry.
    Gauge errors = stage.gauge(label + "error replies");
    (batches == 1 ? errors.atMost(0) : errors)
        .count(stage.inspector().total(Restarts::countsErrors) - errorsBefore);
  }

  private static void load(Stage stage, Bulk bulk, int batches, Gauge rate)
      throws IOException, InterruptedException {
    Instant start = Instant.now();
    Instant end = start.plus(stage.setup().duration());
    Queue<Future<?>> inFlight = new ArrayDeque<>();
    long tasks = 0;
    do {
      while (inFlight.size() < batches && (tasks == 0 || Instant.now().isBefore(end))) {
        inFlight.add(bulk.start(Limits.TASKS_PER_REQUEST, start));
        tasks += Limits.TASKS_PER_REQUEST;
      }
      Stage.await("a batch of tasks", inFlight.remove());
    } while (!inFlight.isEmpty());
    long millis = Duration.between(start, Instant.now()).toMillis();
    rate.record((double) tasks * PAYLOAD_BYTES / (double) millis);
    stage.check(bulk.counts().getReady() == tasks, "the batches' tasks are not all ready");
  }
}
