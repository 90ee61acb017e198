package io.viewq.lab.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.viewq.lab.link.Counts;
import io.viewq.lab.measure.Figures.Interval;
import io.viewq.lab.measure.Loading;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class OutcomeTest {
  @Test
  void mergingTakesEachTrialsLongestWaitFromAnyBench() {
    Outcome first = outcome(List.of(), new Interval(1_000, 5, 250), new Interval(2_000, 5, 10));
    Outcome second =
        outcome(List.of("wrong"), new Interval(1_000, 7, 20), new Interval(2_100, 7, 400));

    Outcome merged = Outcome.merge(Map.of("fleet", List.of(first, second)), List.of(900L, 1_900L));

    assertThat(merged.scores().getFirst().values()).containsExactly(250.0, 400.0);
    assertThat(merged.timeline().getFirst()).isEqualTo(new Interval(1_000, 12, 250));
    assertThat(merged.complaints()).containsExactly("wrong");
  }

  @Test
  void eachOfSeveralSitesAlsoHasItsOwnLongestWaits() {
    Map<String, List<Outcome>> bySite = new TreeMap<>();
    bySite.put(
        "a", List.of(outcome(List.of(), new Interval(1_000, 5, 250), new Interval(2_000, 5, 10))));
    bySite.put(
        "b", List.of(outcome(List.of(), new Interval(1_000, 7, 20), new Interval(2_100, 7, 400))));

    assertThat(Outcome.merge(bySite, List.of(900L, 1_900L)).scores())
        .extracting(Score::name, Score::values)
        .containsExactly(
            tuple("longest wait, ms", List.of(250.0, 400.0)),
            tuple("a, longest wait, ms", List.of(250.0, 10.0)),
            tuple("b, longest wait, ms", List.of(20.0, 400.0)));
  }

  private static Outcome outcome(List<String> complaints, Interval... timeline) {
    return new Outcome(
        complaints,
        List.of(),
        0,
        Counts.ZERO,
        Loading.NONE,
        List.of(),
        0,
        1,
        List.of(),
        List.of(),
        List.of(timeline));
  }
}
