package io.viewq.lab.scenario;

import io.viewq.admin.local.Inspector;
import io.viewq.admin.local.Inspector.View;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.measure.Recorder.Watch;
import io.viewq.lab.stage.Outcome;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Someone else injects the faults. A trial begins shortly before each failover that the nodes
 * report, and lasts until the next, so it includes the failed node's return. A large cluster is not
 * watched: whoever merges the reports says when its trials began.
 *
 * <p>The number of trials that was asked for divides the run into equal periods, each with its p99.
 */
final class External implements Script {
  private static final Duration POLL = Duration.ofSeconds(1);
  // Covers the detection of a fault whose failover came just after a poll.
  private static final Duration LEAD = Duration.ofSeconds(1);
  // Failovers that are closer together than this are taken for one fault.
  private static final Duration SHORTEST_TRIAL = Duration.ofSeconds(10);

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    List<Watch> periods = watchPeriods(stage);
    Waits waits = stage.waitsDuring(() -> markFailovers(stage));
    periods.forEach(it -> stage.gauge(Outcome.PERIODS_P99).record(it.close().p99Millis()));
    stage.gauge("p99 of the whole run, ms").record(waits.p99Millis());
    stage.gauge("longest wait of the whole run, ms").record(waits.longestMillis());
    stage.longestWaitsByTrial().forEach(stage.gauge("longest wait, ms")::record);
  }

  private static List<Watch> watchPeriods(Stage stage) {
    int count = stage.setup().trials();
    long startNanos = System.nanoTime();
    long lengthNanos = stage.setup().duration().toNanos() / count;
    return IntStream.range(0, count == 1 ? 0 : count)
        .mapToObj(
            period ->
                stage
                    .fleet()
                    .recorder()
                    .watch(it -> Math.floorDiv(it.dueNanos() - startNanos, lengthNanos) == period))
        .toList();
  }

  private static void markFailovers(Stage stage) throws InterruptedException {
    Inspector inspector = stage.inspector();
    if (!inspector.isCheapToPoll()) {
      Thread.sleep(stage.setup().duration());
      return;
    }
    Instant lastPoll = Instant.now();
    Instant end = lastPoll.plus(stage.setup().duration());
    Instant lastTrial = Instant.EPOCH;
    Map<Integer, View> views = inspector.views();
    while (Instant.now().isBefore(end)) {
      Thread.sleep(POLL);
      Instant poll = Instant.now();
      Map<Integer, View> now = inspector.views();
      if (hasFailover(views, now) && lastPoll.isAfter(lastTrial.plus(SHORTEST_TRIAL))) {
        lastTrial = lastPoll.minus(LEAD);
        stage.markTrial(lastTrial.toEpochMilli());
      }
      views = now;
      lastPoll = poll;
    }
  }

  private static boolean hasFailover(Map<Integer, View> before, Map<Integer, View> now) {
    return now.entrySet().stream()
        .anyMatch(
            group ->
                group.getValue().isFailover()
                    && !group.getValue().equals(before.get(group.getKey())));
  }
}
