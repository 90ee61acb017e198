package io.viewq.lab.measure;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.lab.measure.Figures.Waits;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class MinuteTest {
  @Test
  void mergedPercentilesAreThoseOfAllTheClaims() {
    List<Minute> merged =
        Minute.merge(
            List.of(minute(60_000, 1, 2_000), minute(0, 5, 500), minute(60_000, 999, 1_000)));

    assertThat(merged).extracting(Minute::startMillis).containsExactly(0L, 60_000L);
    assertThat(merged.getLast().claims()).isEqualTo(new Waits(1_000, 1, 1, 1, 2));
    assertThat(Minute.overall(merged).count()).isEqualTo(1_005);
  }

  private static Minute minute(long startMillis, int claims, long waitMicros) {
    Histogram micros = Waits.histogram();
    micros.recordValueWithCount(waitMicros, claims);
    return Minute.of(startMillis, micros);
  }
}
