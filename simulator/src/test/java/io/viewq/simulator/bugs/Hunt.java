package io.viewq.simulator.bugs;

import static java.util.Comparator.comparing;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectPackage;

import io.viewq.protocol.testing.KnownIssue;
import io.viewq.simulator.Outcome;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.directory.DirectoryRun;
import io.viewq.simulator.script.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.platform.engine.CancellationToken;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/** Runs seeds and scenarios on whatever code its class path holds, until one fails. */
final class Hunt {
  /** How far a hunt goes. */
  enum Depth {
    /** Tries the hint and a few seeds. Finding nothing proves nothing. */
    HINT,
    /** Tries everything, until the first failure. */
    FIRST_CATCH,
    /** Goes on after a failure, in search of a more telling one. */
    BEST_CATCH
  }

  private static final String SEED = "seed ";
  private static final long SEEDS_AFTER_A_HINT = 10;

  /** Most bugs fall to the first few seeds, which are cheaper than the scenarios. */
  private static final long SEEDS_BEFORE_SCENARIOS = 100;

  private final Depth depth;
  private final long lastSeed;
  private final List<Catch> catches = new ArrayList<>();

  private Hunt(Depth depth, long lastSeed) {
    this.depth = depth;
    this.lastSeed = lastSeed;
  }

  /**
   * Takes a depth, the last seed to try, a hint, and a file for the best catch, which is empty if
   * there is none. A hint is the {@link Catch#where} of an earlier catch.
   */
  public static void main(String[] arguments) throws IOException {
    Hunt hunt = new Hunt(Depth.valueOf(arguments[0]), Long.parseLong(arguments[1]));
    if (hunt.depth == Depth.HINT) {
      hunt.follow(arguments[2]);
    } else {
      hunt.search();
    }
    Optional<Catch> best = hunt.catches.stream().min(comparing(Catch::by));
    Files.writeString(Path.of(arguments[3]), best.map(Catch::toString).orElse(""));
  }

  private void follow(String hint) {
    if (hint.startsWith(SEED)) {
      long seed = Long.parseLong(hint.substring(SEED.length()));
      runSeeds(seed, seed);
    } else {
      runScenarios(hint::equals);
    }
    runSeeds(1, SEEDS_AFTER_A_HINT);
  }

  private void search() {
    runSeeds(1, SEEDS_BEFORE_SCENARIOS);
    if (!isOver() && runScenarios(_ -> true) == 0) {
      throw new IllegalStateException("no scenario was found");
    }
    if (catches.stream().noneMatch(it -> it.by() == Catch.By.ASSERTION)) {
      runSeeds(SEEDS_BEFORE_SCENARIOS + 1, lastSeed);
    }
  }

  private boolean isOver() {
    return catches.stream()
        .anyMatch(it -> depth != Depth.BEST_CATCH || it.by() == Catch.By.CHECKER);
  }

  /** No seed past {@link #lastSeed} counts, since the unchanged code was not shown to pass it. */
  private void runSeeds(long first, long wanted) {
    long last = Math.min(wanted, lastSeed);
    int processors = Runtime.getRuntime().availableProcessors();
    int stride = processors == 1 ? 1 : 8 * processors;
    for (long from = first; from <= last && !isOver(); from += stride) {
      LongStream.rangeClosed(from, Math.min(from + stride - 1, last))
          .parallel()
          .mapToObj(seed -> Outcome.of(seed, Trace.Printing.NONE))
          .filter(outcome -> outcome.failure() != null)
          .map(it -> Catch.of(SEED + it.seed(), Objects.requireNonNull(it.failure())))
          .forEachOrdered(catches::add);
    }
  }

  /** Runs the scenarios that have such a name, and returns how many it began. */
  private long runScenarios(Predicate<String> isWanted) {
    PostDiscoveryFilter wanted =
        test ->
            FilterResult.includedIf(
                isWanted.test(nameOf(test.getSource())) && !isKnownIssue(test.getSource()));
    CancellationToken stop = CancellationToken.create();
    TestExecutionListener stopAtAFailure =
        new TestExecutionListener() {
          @Override
          public void executionFinished(TestIdentifier test, TestExecutionResult result) {
            if (depth != Depth.BEST_CATCH
                && result.getStatus() == TestExecutionResult.Status.FAILED) {
              stop.cancel();
            }
          }
        };
    SummaryGeneratingListener listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(
                    selectPackage(Scenario.class.getPackageName()),
                    selectPackage(DirectoryRun.class.getPackageName()))
                .filters(wanted)
                .configurationParameter("junit.jupiter.execution.parallel.enabled", "true")
                .configurationParameter(
                    "junit.jupiter.execution.parallel.mode.default", "concurrent")
                .configurationParameter(
                    "junit.jupiter.execution.parallel.config.executor-service", "FORK_JOIN_POOL")
                .forExecution()
                .listeners(listener, stopAtAFailure)
                .cancellationToken(stop)
                .build());
    listener.getSummary().getFailures().stream()
        .map(it -> Catch.of(nameOf(it.getTestIdentifier().getSource()), it.getException()))
        .sorted(comparing(Catch::where))
        .forEach(catches::add);
    return listener.getSummary().getTestsStartedCount();
  }

  /** Such a scenario fails if a bug's change of timing hides the issue, which is no catch. */
  private static boolean isKnownIssue(Optional<TestSource> source) {
    return source.orElse(null) instanceof MethodSource method
        && method.getJavaMethod().isAnnotationPresent(KnownIssue.class);
  }

  private static String nameOf(Optional<TestSource> source) {
    return source.orElse(null) instanceof MethodSource method
        ? method.getMethodName()
        : "a class of scenarios";
  }
}
