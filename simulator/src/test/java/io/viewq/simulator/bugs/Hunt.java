package io.viewq.simulator.bugs;

import static java.util.Comparator.comparing;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectPackage;

import io.viewq.simulator.Outcome;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.script.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** Runs seeds and scenarios on whatever code its class path holds, until a checker objects. */
final class Hunt {
  /** Most bugs fall to the first few seeds, which are cheaper than the scenarios. */
  private static final long SEEDS_BEFORE_SCENARIOS = 100;

  private final List<Catch> catches = new ArrayList<>();

  /** Takes the last seed to try, and a file for the best catch, which is empty if there is none. */
  public static void main(String[] arguments) throws IOException {
    Optional<Catch> best = new Hunt().run(Long.parseLong(arguments[0]));
    Files.writeString(Path.of(arguments[1]), best.map(Catch::toString).orElse(""));
  }

  private Optional<Catch> run(long lastSeed) {
    runSeeds(1, Math.min(SEEDS_BEFORE_SCENARIOS, lastSeed));
    if (!hasCheckerObjected()) {
      runScenarios();
    }
    if (catches.stream().noneMatch(it -> it.by() == Catch.By.ASSERTION)) {
      runSeeds(SEEDS_BEFORE_SCENARIOS + 1, lastSeed);
    }
    return catches.stream().min(comparing(Catch::by));
  }

  private boolean hasCheckerObjected() {
    return catches.stream().anyMatch(it -> it.by() == Catch.By.CHECKER);
  }

  private void runSeeds(long first, long last) {
    int processors = Runtime.getRuntime().availableProcessors();
    int stride = processors == 1 ? 1 : 8 * processors;
    for (long from = first; from <= last && !hasCheckerObjected(); from += stride) {
      LongStream.rangeClosed(from, Math.min(from + stride - 1, last))
          .parallel()
          .mapToObj(seed -> Outcome.of(seed, Trace.Printing.NONE))
          .filter(outcome -> outcome.failure() != null)
          .map(it -> Catch.of("seed " + it.seed(), Objects.requireNonNull(it.failure())))
          .forEachOrdered(catches::add);
    }
  }

  private void runScenarios() {
    SummaryGeneratingListener listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(selectPackage(Scenario.class.getPackageName()))
                .build(),
            listener);
    TestExecutionSummary summary = listener.getSummary();
    if (summary.getTestsStartedCount() == 0) {
      throw new IllegalStateException("no scenario was found");
    }
    summary
        .getFailures()
        .forEach(it -> catches.add(Catch.of(nameOf(it.getTestIdentifier()), it.getException())));
  }

  private static String nameOf(TestIdentifier test) {
    return test.getSource().orElse(null) instanceof MethodSource method
        ? method.getMethodName()
        : test.getDisplayName();
  }
}
