package io.viewq.fleet.measure;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.fleet.link.Answer;
import io.viewq.fleet.link.Operation;
import io.viewq.fleet.load.Exchange;
import io.viewq.fleet.measure.Figures.Interval;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MeasurementTest {
  private static final long MILLI = 1_000_000;

  @Test
  void countsWaitsByWhenTheyWereDueAndThroughputByWhenItWasAnswered() throws Exception {
    Measurement measurement = new Measurement(1_000 * MILLI, Duration.ofMillis(200));
    measurement.accept(exchange(0, 999));
    measurement.accept(exchange(500, 1_010));
    measurement.accept(exchange(1_010, 1_012));
    Thread.ofPlatform().start(() -> measurement.accept(exchange(1_150, 1_550))).join();

    Figures figures = measurement.figures();

    assertThat(figures.operationsPerSecond()).isEqualTo(10);
    assertThat(figures.waits().count()).isEqualTo(2);
    assertThat(figures.waits().longestMillis()).isBetween(400.0, 400.4);
    assertThat(figures.timeline())
        .containsExactly(new Interval(0, 2, 2), new Interval(100, 0, 400));
  }

  private static Exchange exchange(long dueMillis, long answeredMillis) {
    return new Exchange(
        "z",
        0,
        new Operation.Claim("q"),
        new Answer(1, false, true, List.of()),
        dueMillis * MILLI,
        (answeredMillis - 1) * MILLI,
        answeredMillis * MILLI);
  }
}
