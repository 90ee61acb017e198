package io.viewq.lab.scenario;

import io.viewq.lab.link.Pipelines;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.stage.Flood;
import io.viewq.lab.stage.Gauge;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Setup;
import io.viewq.lab.stage.Stage;
import java.io.IOException;
import java.time.Duration;

/** Three times the load that the cluster can take. Its capacity is measured first. */
final class Overload implements Script {
  private static final int FACTOR = 3;
  private static final Duration RECOVERY = Duration.ofSeconds(2);
  private static final int SAMPLES_PER_DURATION = 6;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    Setup setup = stage.setup();
    Duration sample = setup.duration().dividedBy(SAMPLES_PER_DURATION);
    // The cluster fills the machine, and a thread that needs most of a core would fall behind.
    int threads = 3 * setup.access().threads();
    // Before any flood, whose after-effects would else count as normal.
    Waits normal = stage.waitsDuring(() -> Thread.sleep(sample));
    stage.trials(
        trial -> {
          try (Pipelines pipelines = new Pipelines(stage.credentials(), threads)) {
            Flood flood = new Flood(stage, pipelines);
            // The first round warms up the code that only a saturated node runs.
            flood.saturate(setup.warmup());
            double capacity = servedPerSecond(stage, flood, () -> flood.saturate(sample));
            stage.gauge("capacity, operations a second").record(capacity);
            Thread.sleep(RECOVERY);

            double extra = FACTOR * capacity - setup.rate();
            Gauge served = stage.gauge("served, % of capacity").atLeast(80);
            Stage.Action overload = () -> flood.offer(extra, setup.duration());
            Waits during =
                stage.waitsDuring(
                    () -> served.record(100 * servedPerSecond(stage, flood, overload) / capacity));
            Thread.sleep(RECOVERY);
            Waits after = stage.waitsDuring(() -> Thread.sleep(sample));

            scoreFlood(stage, flood);
            stage.gauge("devices' p50 meanwhile, ms").record(during.p50Millis());
            stage.gauge("devices' p99 meanwhile, ms").record(during.p99Millis());
            stage.gauge("normal p99, ms").record(normal.p99Millis());
            stage
                .gauge("p99 from 2 s later, times normal")
                .atMost(2)
                .record(after.p99Millis() / normal.p99Millis());
            stage.gauge("view changes").atMost(0).count(trial.views().viewChanges());
            flood.audit(stage);
          }
        });
  }

  private static double servedPerSecond(Stage stage, Flood flood, Stage.Action load)
      throws IOException, InterruptedException {
    long before = flood.served() + stage.answered();
    long startNanos = System.nanoTime();
    load.run();
    return (flood.served() + stage.answered() - before) * 1e9 / (System.nanoTime() - startNanos);
  }

  private static void scoreFlood(Stage stage, Flood flood) {
    Waits refusals = flood.takeRefusals();
    stage.gauge("refused").atLeast(1).count(refusals.count());
    stage.gauge("p50 of a refusal, ms").record(refusals.p50Millis());
    stage.gauge("p99 of a refusal, ms").atMost(100).record(refusals.p99Millis());
    Waits lags = flood.takeLags();
    stage.gauge("p50 of the producers' own lag, ms").record(lags.p50Millis());
    stage.gauge("p99 of the producers' own lag, ms").record(lags.p99Millis());
    stage.gauge("p50 of what was served, ms").record(flood.takeServices().p50Millis());
    stage.gauge("answered outcome_unknown").atMost(0).count(flood.undecided());
    stage.gauge("not sent, as the node was not reading").count(flood.unsent());
  }
}
