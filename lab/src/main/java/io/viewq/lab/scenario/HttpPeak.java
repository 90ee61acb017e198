package io.viewq.lab.scenario;

import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;

/** Peak load from plain HTTP devices, each with its own connection, and no fault. */
final class HttpPeak implements Script {
  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    stage.trials(
        trial -> {
          Instant start = Instant.now();
          Duration cpuBefore = stage.cluster().usage().cpu();
          Waits waits = stage.waitsDuring(() -> Thread.sleep(stage.setup().duration()));
          Duration cpu = stage.cluster().usage().cpu().minus(cpuBefore);
          double cores = (double) cpu.toNanos() / Duration.between(start, Instant.now()).toNanos();

          stage.gauge("p50, ms").record(waits.p50Millis());
          stage.gauge("p99, ms").atMost(5).record(waits.p99Millis());
          stage.gauge("p99.9, ms").atMost(20).record(waits.p999Millis());
          stage.gauge("cores a node").atMost(1.5).record(cores / stage.cluster().nodes().size());
          stage.gauge("view changes").atMost(0).count(trial.views().viewChanges());
        });
  }
}
