package io.viewq.fleet.scenario;

import io.viewq.fleet.cluster.Inspector;
import io.viewq.fleet.cluster.Inspector.View;
import io.viewq.fleet.measure.Figures.Waits;
import io.viewq.fleet.stage.Script;
import io.viewq.fleet.stage.Stage;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;

/**
 * Someone else injects the faults. A trial begins shortly before each failover that the nodes
 * report, and lasts until the next, so it includes the failed node's return. A large cluster is not
 * watched: whoever merges the reports says when its trials began.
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
    Waits waits = stage.waitsDuring(() -> markFailovers(stage));
    stage.gauge("p99 of the whole run, ms").record(waits.p99Millis());
    stage.gauge("longest wait of the whole run, ms").record(waits.longestMillis());
    stage.longestWaitsByTrial().forEach(stage.gauge("longest wait, ms")::record);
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
