package io.viewq.lab.scenario;

import com.google.protobuf.ByteString;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.stage.EventReader;
import io.viewq.lab.stage.Groups;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import io.viewq.protocol.wire.NewTask;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Future;
import org.HdrHistogram.Histogram;

/** Times a reader that waits for new events, and one that reads all so far, at peak load. */
final class Feed implements Script {
  private static final Duration PROBE_EVERY = Duration.ofMillis(10);

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    try (ViewqClient client = stage.cluster().client()) {
      Groups groups = stage.groups();
      List<Session> sessions =
          groups.inUse().stream()
              .map(it -> client.zone(groups.zoneIn(it)).openSession().run())
              .toList();
      stage.trials(
          _ -> {
            Waits lags = probe(stage, sessions);
            stage
                .gauge("p50 from sending an enqueue to reading its event, ms")
                .record(lags.p50Millis());
            stage.gauge("p99 of that, ms").atMost(50).record(lags.p99Millis());
            Waits devices = stage.waitsDuring(() -> readAll(stage));
            stage.gauge("devices' p99 meanwhile, ms").record(devices.p99Millis());
          });
    }
  }

  private static Waits probe(Stage stage, List<Session> sessions)
      throws IOException, InterruptedException {
    List<Future<Long>> lagsNanos = new ArrayList<>();
    for (int i = 0; i <= stage.setup().duration().dividedBy(PROBE_EVERY); i++) {
      String id = UUID.randomUUID().toString();
      NewTask task =
          NewTask.newBuilder().setId(id).setPayload(ByteString.copyFromUtf8("0")).build();
      long sentNanos = System.nanoTime();
      lagsNanos.add(
          stage
              .follower()
              .nextEventOf(id)
              .thenCombine(
                  sessions.get(i % sessions.size()).enqueue("probes", List.of(task)).start(),
                  (readNanos, _) -> readNanos - sentNanos));
      Thread.sleep(PROBE_EVERY);
    }
    Histogram micros = Waits.histogram();
    for (Future<Long> lag : lagsNanos) {
      micros.recordValue(Stage.await("a task's event", lag) / 1_000);
    }
    return Waits.of(micros);
  }

  private static void readAll(Stage stage) throws IOException, InterruptedException {
    try (EventReader reader = new EventReader(stage.cluster().addresses(), stage.credentials())) {
      long startNanos = System.nanoTime();
      long events = 0;
      long elapsedNanos;
      EventReader.Page page;
      do {
        page = reader.next(Duration.ZERO);
        events += page.events().size();
        elapsedNanos = System.nanoTime() - startNanos;
      } while (page.more() && elapsedNanos < stage.setup().duration().toNanos());
      stage
          .gauge("events a second, from the oldest")
          .atLeast(100_000)
          .count(events * 1_000_000_000 / elapsedNanos);
    }
  }
}
