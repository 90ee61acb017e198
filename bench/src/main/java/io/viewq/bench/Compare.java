package io.viewq.bench;

import static io.viewq.bench.Scoreboard.format;

import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.bench.load.Result;
import io.viewq.bench.load.Timing;
import io.viewq.bench.systems.Contender;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command {@code bench/compare}. */
@Command(
    name = "bench/compare",
    sortOptions = false,
    description = {
      "Runs viewq and other replicated queues in turn, each on a fresh cluster of five.",
      "Exits with 0 only if every target is met. nats-server, rabbitmq-server and epmd must be on"
          + " the PATH."
    })
public final class Compare implements Callable<Integer> {
  private static final int STEAL_COLUMN = 8;
  private static final double TICKS_PER_SECOND = 100;

  @Option(names = "--systems", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
  private List<Contender> systems = List.of(Contender.values());

  @Option(names = "--workloads", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
  private List<Workload> workloads = List.of(Workload.values());

  @Option(names = "--rounds", description = "Default: ${DEFAULT-VALUE}.")
  private int rounds = 3;

  @Option(names = "--warmup", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
  private int warmupSeconds = 15;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
  private int measuredSeconds = 10;

  @Option(names = "--data", description = "A directory on the disk to measure.")
  private Path data = LocalCluster.SCRATCH;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "Run viewq's nodes with another build's viewq.")
  private Optional<Path> launcher = Optional.empty();

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  @SuppressWarnings("unused") // Picocli reads it.
  private boolean help;

  private final PrintWriter out;

  private Compare(PrintWriter out) {
    this.out = out;
  }

  public static void main(String[] arguments) {
    PrintWriter out = new PrintWriter(System.out, true, System.out.charset());
    CommandLine command = new CommandLine(new Compare(out));
    // The other systems' clients keep threads that would keep the process alive.
    System.exit(command.setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Timing timing =
        new Timing(Duration.ofSeconds(warmupSeconds), Duration.ofSeconds(measuredSeconds));
    Launcher build = launcher.map(Launcher::of).orElseGet(Launcher::current);
    Scoreboard scoreboard = new Scoreboard();
    for (int round = 0; round < rounds; round++) {
      for (Workload workload : workloads) {
        for (Contender system : systems) {
          double stolenBefore = stolenSeconds();
          Result result = workload.run(system, build, data, timing);
          scoreboard.add(workload, system, result);
          report(workload, system, result, stolenSeconds() - stolenBefore);
        }
      }
    }
    scoreboard.print(out);
    return scoreboard.meetsAllTargets() ? 0 : 1;
  }

  private void report(Workload workload, Contender system, Result result, double stolenSeconds) {
    out.printf(
        "%s %s: %s a second, %s CPU-s per million, p50 %s, p99 %s, %d errors, %d wrong, %.1f s stolen%n",
        workload,
        system,
        format(result.operationsPerSecond()),
        format(result.cpuSecondsPerMillion()),
        format(result.claimP50Millis()),
        format(result.claimP99Millis()),
        result.errors(),
        result.wrongClaims(),
        stolenSeconds);
  }

  /**
   * Returns how long this machine's cores have waited for their host, which spoils a run's tail.
   */
  private static double stolenSeconds() throws IOException {
    String allCores = Files.readAllLines(Path.of("/proc/stat")).getFirst();
    return Long.parseLong(allCores.split(" +", -1)[STEAL_COLUMN]) / TICKS_PER_SECOND;
  }
}
