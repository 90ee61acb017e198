package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sender that always has more, on a path with a round trip and one bottleneck. */
final class WindowTest {
  private final Window window = new Window();
  private final Queue<Long> sentMillis = new ArrayDeque<>();
  private long nowMillis;
  private long delayMillis;

  @ParameterizedTest
  @CsvSource({"1, 2", "1, 500", "5, 50", "40, 2", "40, 200"})
  void itFillsThePathAndKeepsItsQueueShort(int roundTripMillis, int perMilli) {
    run(1_500, roundTripMillis, perMilli);

    assertThat(run(500, roundTripMillis, perMilli)).isEqualTo(500L * perMilli);
    assertThat(delayMillis).isLessThan(2L * roundTripMillis + 25);
  }

  @Test
  void itGetsUsedToASlowerDisk() {
    run(1_000, 1, 20);
    run(6_000, 80, 20);

    assertThat(run(1_000, 80, 20)).isEqualTo(20_000);
  }

  @Test
  void aLongOverloadCannotRaiseTheDelayForEver() {
    run(300_000, 1, 2);

    assertThat(delayMillis).isLessThan(250);
  }

  /** Returns how many messages were delivered. */
  private long run(int millis, int roundTripMillis, int perMilli) {
    long delivered = 0;
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis++) {
      for (int i = 0; i < perMilli && hasArrived(roundTripMillis); i++, delivered++) {
        delayMillis = nowMillis - sentMillis.remove();
        window.observe(1, delayMillis, nowMillis);
        window.giveBack(1);
      }
      while (window.hasRoom(0)) {
        window.take(1);
        sentMillis.add(nowMillis);
      }
    }
    return delivered;
  }

  private boolean hasArrived(int roundTripMillis) {
    return !sentMillis.isEmpty() && nowMillis - sentMillis.element() >= roundTripMillis;
  }
}
