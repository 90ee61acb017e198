package io.viewq.lab.measure;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.lab.link.Operation;
import io.viewq.lab.measure.Figures.Interval;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MeasurementTest {
  private static final long MILLI = 1_000_000;

  @Test
  void countsWaitsByWhenTheyWereDueAndThroughputByWhenItWasAnswered() throws Exception {
    Measurement measurement = new Measurement(1_000 * MILLI, Duration.ofMillis(200));
    measurement.accept(claim(0, 999));
    measurement.accept(claim(500, 1_010));
    measurement.accept(claim(1_010, 1_012));
    Thread.ofPlatform().start(() -> measurement.accept(claim(1_150, 1_550))).join();

    Figures figures = measurement.figures();

    assertThat(figures.operationsPerSecond()).isEqualTo(10);
    assertThat(figures.waits().count()).isEqualTo(2);
    assertThat(figures.waits().longestMillis()).isBetween(400.0, 400.4);
    assertThat(figures.timeline())
        .containsExactly(new Interval(0, 2, 2), new Interval(100, 0, 400));
  }

  private static Sample claim(long dueMillis, long answeredMillis) {
    return new Sample(
        0, 0, 0, Operation.Verb.CLAIM, false, false, dueMillis * MILLI, answeredMillis * MILLI);
  }
}
