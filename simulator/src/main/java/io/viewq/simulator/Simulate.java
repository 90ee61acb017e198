package io.viewq.simulator;

import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.scale.ScaleCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code scripts/simulate}. */
@Command(
    name = "scripts/simulate",
    description = "Runs the real replicas, log and dispatchers through each seed's faults.",
    sortOptions = false,
    subcommands = ScaleCommand.class)
public final class Simulate implements Callable<Integer> {
  /** Both ends are included. */
  record Seeds(long first, long last) {
    static Seeds parse(String text) {
      if (!text.matches("\\d{1,18}(\\.\\.\\d{1,18})?")) {
        throw new CommandLine.TypeConversionException("expected a seed or a range, such as 1..100");
      }
      String[] ends = text.split("\\.\\.", -1);
      Seeds seeds = new Seeds(Long.parseLong(ends[0]), Long.parseLong(ends[ends.length - 1]));
      if (seeds.first > seeds.last) {
        throw new CommandLine.TypeConversionException("the range ends before it begins");
      }
      return seeds;
    }
  }

  @Option(names = "--seeds", paramLabel = "A[..B]", description = "Default: 1..100.")
  private Seeds seeds = new Seeds(1, 100);

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", paramLabel = "N", description = "Stop after this many.")
  private long maxFailures = Long.MAX_VALUE;

  @Option(names = "--coverage", description = "List the faults, views and replies reached.")
  private boolean coverage;

  @Option(names = "--trace", description = "Print the timeline.")
  private boolean trace;

  @Option(names = "--from", paramLabel = "MS", description = "Begin the timeline at this time.")
  private long fromMillis;

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean help;

  private final Summary summary = new Summary();

  public static void main(String[] arguments) {
    CommandLine command =
        new CommandLine(new Simulate()).registerConverter(Seeds.class, Seeds::parse);
    System.exit(command.execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    if (threads < 1 || maxFailures < 1) {
      System.err.println("--threads and --max-failures must be at least 1");
      return CommandLine.ExitCode.USAGE;
    }
    long beganNanos = System.nanoTime();
    AtomicLong next = new AtomicLong(seeds.first);
    List<Thread> workers = new ArrayList<>();
    for (int i = trace ? 1 : threads; i > 0; i--) {
      workers.add(Thread.ofPlatform().start(() -> work(next)));
    }
    for (Thread worker : workers) {
      worker.join();
    }
    if (coverage) {
      summary.printCoverage(System.out);
    }
    summary.printVerdict(System.out, Duration.ofNanos(System.nanoTime() - beganNanos));
    return summary.failed() == 0 && summary.missingEffects().isEmpty() ? 0 : 1;
  }

  private void work(AtomicLong next) {
    Trace.Printing printing =
        trace ? new Trace.Printing(fromMillis, System.out::println) : Trace.Printing.NONE;
    long seed;
    while (summary.failed() < maxFailures && (seed = next.getAndIncrement()) <= seeds.last) {
      Outcome outcome = Outcome.of(seed, printing);
      boolean isNewKind = summary.add(outcome);
      Throwable failure = outcome.failure();
      if (seeds.first != seeds.last && isNewKind) {
        System.out.println("seed " + seed + " failed: " + outcome.failureKind());
      } else if (isNewKind && failure != null && !(failure instanceof CheckFailure)) {
        failure.printStackTrace(System.out);
      }
    }
  }
}
