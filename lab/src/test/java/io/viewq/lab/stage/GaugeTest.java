package io.viewq.lab.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import org.junit.jupiter.api.Test;

class GaugeTest {
  private final Gauge gauge = new Gauge("wait", _ -> {});

  @Test
  void oneBadTrialMissesTheWorstCaseButNotTheMedian() {
    gauge.medianAtMost(300).atMost(500).atLeast(200);
    List.of(900.0, 200.0, 320.0, 280.0).forEach(gauge::record);

    assertThat(gauge.score().targets())
        .extracting(Score.Target::measured, Score.Target::met)
        .containsExactly(tuple(300.0, true), tuple(900.0, false), tuple(200.0, true));
  }

  @Test
  void aTargetThatWasNeverMeasuredIsMissed() {
    assertThat(gauge.atMost(1).score().targets()).singleElement().matches(target -> !target.met());
  }
}
