package io.viewq.lab.scenario;

import io.viewq.admin.ClusterException;
import io.viewq.admin.local.LocalNode;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Peak load for three retry windows. Once the first is full, results expire as fast as they come,
 * so neither memory nor the disk that results take may grow.
 */
final class DedupGrowth implements Script {
  private static final int WINDOWS = 3;
  // At full length, a reading for each minute.
  private static final int READINGS = 30;
  private static final int READINGS_TO_FILL = READINGS / WINDOWS + 1;
  private static final double MIB = 1 << 20;

  static Duration retryWindow(Duration length) {
    if (length.toSeconds() < READINGS) {
      throw new IllegalArgumentException("dedup-growth must last at least " + READINGS + "s");
    }
    return Duration.ofSeconds(length.toSeconds() / WINDOWS);
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    stage.trials(
        _ -> {
          List<Double> memory = new ArrayList<>();
          List<Double> disk = new ArrayList<>();
          for (int i = 0; i < READINGS; i++) {
            Thread.sleep(stage.setup().duration().dividedBy(READINGS));
            long residentBytes = 0;
            long resultBytes = 0;
            for (LocalNode node : stage.cluster().nodes()) {
              residentBytes = Math.max(residentBytes, node.residentBytes());
              resultBytes = Math.max(resultBytes, node.storeBytes("*.blob"));
            }
            memory.add(residentBytes / MIB);
            disk.add(resultBytes / MIB);
            stage.gauge("a node's resident memory, MiB").record(memory.getLast());
            stage.gauge("a node's results on disk, MiB").record(disk.getLast());
          }
          stage.gauge("growth of memory, %").atMost(5).record(growthPercent(memory));
          stage.gauge("growth of results on disk, %").atMost(5).record(growthPercent(disk));
        });
  }

  /** Compares the means of two halves, since files come and go whole and make a sawtooth. */
  private static double growthPercent(List<Double> readings) throws ClusterException {
    int middle = (READINGS_TO_FILL + READINGS) / 2;
    double earlier = mean(readings.subList(READINGS_TO_FILL, middle));
    if (earlier == 0) {
      throw new ClusterException("no results reached the disk; raise --rate or --duration");
    }
    return 100 * (mean(readings.subList(middle, READINGS)) / earlier - 1);
  }

  private static double mean(List<Double> values) {
    return values.stream().mapToDouble(Double::doubleValue).average().orElseThrow();
  }
}
