package io.viewq.simulator;

import io.viewq.simulator.observe.Effect;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** Adds up the outcomes of many seeds. Any thread may call it. */
final class Summary {
  private static final int SEEDS_LISTED = 20;
  private static final int SEEDS_FOR_EVERY_EFFECT = 100;

  /** The seeds that failed in one way, and the one that failed soonest. */
  private static final class Kind {
    final TreeSet<Long> seeds = new TreeSet<>();
    Outcome soonest;

    Kind(Outcome first) {
      soonest = first;
    }
  }

  private final SortedMap<String, Kind> failures = new TreeMap<>();
  private final SortedMap<String, LongSummaryStatistics> reached = new TreeMap<>();
  private long seeds;
  private long seedsWithDevices;
  private long failed;
  private long simulatedMillis;

  /** Returns whether the outcome is the first failure of its kind. */
  synchronized boolean add(Outcome outcome) {
    seeds++;
    seedsWithDevices += outcome.seed() < Outcome.FIRST_SEED_WITH_DIRECTORY ? 1 : 0;
    simulatedMillis += outcome.simulatedMillis();
    outcome
        .reached()
        .forEach(
            (situation, times) ->
                reached.computeIfAbsent(situation, _ -> new LongSummaryStatistics()).accept(times));
    if (outcome.failure() == null) {
      return false;
    }
    failed++;
    Kind kind = failures.computeIfAbsent(outcome.failureKind(), _ -> new Kind(outcome));
    kind.seeds.add(outcome.seed());
    if (outcome.simulatedMillis() < kind.soonest.simulatedMillis()) {
      kind.soonest = outcome;
    }
    return kind.seeds.size() == 1;
  }

  synchronized long failed() {
    return failed;
  }

  /** Returns what no request has achieved, in so many seeds that some should have. */
  synchronized List<Effect> missingEffects() {
    return seedsWithDevices < SEEDS_FOR_EVERY_EFFECT
        ? List.of()
        : Effect.missingFrom(reached.keySet());
  }

  synchronized void printCoverage(PrintStream out) {
    out.printf("%-40s %10s %12s%n", "reached", "seeds", "times");
    reached.forEach(
        (situation, times) ->
            out.printf("%-40s %10d %12d%n", situation, times.getCount(), times.getSum()));
  }

  synchronized void printVerdict(PrintStream out, Duration took) {
    failures.forEach(
        (name, kind) -> {
          out.printf("%n%d x %s%n", kind.seeds.size(), name);
          out.printf("  seeds %s%n", kind.seeds.stream().limit(SEEDS_LISTED).toList());
          out.printf("  at %d ms: %s%n", kind.soonest.simulatedMillis(), kind.soonest.failure());
          out.printf("  %s%n", kind.soonest.replayCommand());
        });
    if (!missingEffects().isEmpty()) {
      out.printf("%nnever succeeded: %s%n", missingEffects());
    }
    out.printf(
        "%n%d of %d seeds failed; %d simulated seconds in %d ms%n",
        failed, seeds, simulatedMillis / 1_000, took.toMillis());
  }
}
