package io.viewq.lab.stage;

import io.viewq.lab.measure.Recorder.Watch;
import io.viewq.lab.measure.Sample;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * Times one trial in which nodes go away and come back, and tells the two apart. An operation
 * belongs to the phase in which it was due, or to the first if it was under way by then.
 */
public final class Outage {
  private static final String FAULT = "at the fault";
  private static final String RETURN = "at the return";

  private record Phase(String name, long startNanos, Watch watch) {}

  private final Stage stage;
  private final Waiters waiters;
  private final Gauge longest;
  private final List<Phase> phases = new ArrayList<>();

  /** Takes the targets for the longest wait of a trial. */
  public Outage(Stage stage, Waiters waiters, int medianMillis, int worstMillis) {
    this.stage = stage;
    this.waiters = waiters;
    longest = gauge("longest wait").medianAtMost(medianMillis).atMost(worstMillis);
  }

  /** Call this just before a node is harmed. */
  public void beginFault() {
    begin(FAULT);
  }

  /** Call this just before it is brought back. */
  public void beginReturn() {
    begin(RETURN);
  }

  /** Waits for all that is due by now, and records the figures. */
  public void end() throws IOException, InterruptedException {
    waiters.awaitAnswers(phases.getLast().watch().stop());
    phases.forEach(phase -> phase.watch().close());
    longest.record(Math.max(score(FAULT), score(RETURN)));
  }

  private void begin(String name) {
    boolean isFirst = phases.isEmpty();
    long now = System.nanoTime();
    Watch watch = waiters.recorder().watch(sample -> isFirst || sample.dueNanos() >= now);
    if (!isFirst) {
      phases.getLast().watch().stop();
    }
    phases.add(new Phase(name, now, watch));
  }

  private double score(String name) throws IOException {
    Phase worst =
        phases.stream()
            .filter(phase -> phase.name().equals(name) && phase.watch().slowest().isPresent())
            .max(
                Comparator.comparingLong(
                    phase -> phase.watch().slowest().orElseThrow().waitMicros()))
            .orElseThrow(Stage::nothingMeasured);
    Sample slowest = worst.watch().slowest().orElseThrow();
    double millis = slowest.waitMicros() / 1e3;
    gauge(name)
        .record(
            millis,
            " (%s in group %d, due at %+,d ms)"
                .formatted(
                    slowest.verb().name().toLowerCase(Locale.ROOT).replace('_', '-'),
                    slowest.group(),
                    (slowest.dueNanos() - worst.startNanos()) / 1_000_000));
    return millis;
  }

  private Gauge gauge(String name) {
    return stage.gauge(waiters.label() + name + ", ms");
  }
}
