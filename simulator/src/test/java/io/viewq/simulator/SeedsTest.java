package io.viewq.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.simulator.core.Trace;
import io.viewq.simulator.observe.Effect;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SeedsTest {
  static LongStream seeds() {
    long withSites = Outcome.FIRST_SEED_WITH_SITES;
    long withSplits = Outcome.FIRST_SEED_WITH_SPLITS;
    long withDirectory = Outcome.FIRST_SEED_WITH_DIRECTORY;

    long withStandbys = Outcome.FIRST_SEED_WITH_STANDBYS;
    long withPromotions = Outcome.FIRST_SEED_WITH_PROMOTIONS;
    return Stream.of(
            LongStream.rangeClosed(1, 100),
            LongStream.range(0, 8).map(i -> Outcome.AISLES_OFFSET + i),
            LongStream.range(0, 4).map(i -> withSplits + Outcome.AISLES_OFFSET + i),
            LongStream.range(withSites, withSites + 12),
            LongStream.range(withSplits, withSplits + 16),
            LongStream.range(withDirectory, withDirectory + 24),
            LongStream.range(withStandbys, withStandbys + 8),
            LongStream.range(withPromotions, withPromotions + 8))
        .flatMapToLong(range -> range);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyPromiseHolds(long seed) {
    Outcome outcome = Outcome.of(seed, Trace.Printing.NONE);
    if (outcome.failure() != null) {
      throw new AssertionError("replay with: " + outcome.replayCommand(), outcome.failure());
    }
  }

  /** A seed tells another story once the code changes, so each finding is also a scenario. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          345,  a replica was ready before its admission was durable
          818,  an image that had caught up was exposed again
          487,  a replica was ready before its admission was durable
          3782, a replica was ready before its admission was durable
          5733, a retry after the window shared a flight with its original
          5942, a checker took a wiped disk for lost although a true copy was put back
          6675, a checker took a wiped disk for lost although a true copy was put back
          202048, a dead sequencer's late messages hid an outage
          1290037, a late probe made a follower give up on its sequencer for good
          1311523, a late request made a donor mix two snapshots in one transfer
          3081520, retries kept a slow group's queue longer than their timeout for ever
          3690538, a late request made a donor mix two snapshots in one transfer
          5068301, a late copy of the first entry broke an invariant
          2041140640, a copy outlived its deadline by the time that a flush lost
          """)
  void aSeedThatOnceFailedPasses(long seed) {
    everyPromiseHolds(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, Outcome.FIRST_SEED_WITH_DIRECTORY})
  void aSeedRunsTheSameWayAgainAlsoWhenTraced(long seed) {
    List<String> lines = new ArrayList<>();
    Outcome silent = Outcome.of(seed, Trace.Printing.NONE);
    Outcome traced = Outcome.of(seed, new Trace.Printing(0, lines::add));

    assertThat(traced).isEqualTo(silent);
    String told = seed < Outcome.FIRST_SEED_WITH_DIRECTORY ? "VIEW" : "OPERATOR";
    assertThat(lines).anyMatch(line -> line.contains(told));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, Outcome.FIRST_SEED_WITH_SITES, Outcome.FIRST_SEED_WITH_SPLITS})
  void everyVerbSucceedsInSomeSeed(long first) {
    Set<String> reached = new HashSet<>();
    for (long seed = first; seed < first + 100 && !Effect.missingFrom(reached).isEmpty(); seed++) {
      reached.addAll(Outcome.of(seed, Trace.Printing.NONE).reached().keySet());
    }

    assertThat(Effect.missingFrom(reached)).isEmpty();
  }

  @Test
  void seedsInWhichNothingSucceedsDoNotPass() {
    Summary summary = new Summary();
    LongStream.range(0, 100)
        .forEach(seed -> summary.add(new Outcome(seed, 0, 0, new TreeMap<>(), null)));

    assertThat(summary.missingEffects()).containsExactly(Effect.values());
  }

  @Test
  void seedsDiffer() {
    assertThat(Outcome.of(1, Trace.Printing.NONE).traceHash())
        .isNotEqualTo(Outcome.of(2, Trace.Printing.NONE).traceHash());
  }
}
