package io.viewq.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class BackgroundWarmUpTest {
  @Test
  void waitsUntilTheHostHasCoresToSpare() throws InterruptedException {
    assertThat(unreadShares(4, 0.0, 0.7, 0.4, 0.2, 0.1)).containsExactly(0.1);
    assertThat(unreadShares(8, 0.0, 0.7, 0.4, 0.2, 0.1)).containsExactly(0.2, 0.1);
  }

  private static Queue<Double> unreadShares(int cores, Double... busyShares)
      throws InterruptedException {
    Queue<Double> shares = new ArrayDeque<>(List.of(busyShares));
    BackgroundWarmUp.awaitQuiet(Duration.ofMillis(1), cores, shares::remove);
    return shares;
  }
}
