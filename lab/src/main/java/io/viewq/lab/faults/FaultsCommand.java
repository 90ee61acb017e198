package io.viewq.lab.faults;

import static io.viewq.admin.CommandException.usage;

import io.viewq.admin.Directories;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.ClusterFinder;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.text.Terminal;
import io.viewq.cli.options.ClusterOptions;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.config.Protection;
import io.viewq.lab.audit.Audit;
import io.viewq.lab.audit.Findings;
import io.viewq.lab.audit.Findings.Evidence;
import io.viewq.lab.cluster.PrivateNetwork;
import io.viewq.lab.cluster.Relaunch;
import io.viewq.lab.traffic.Traffic;
import io.viewq.protocol.wire.ClusterMap;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code viewq faults}. */
@Command(
    name = "faults",
    sortOptions = false,
    abbreviateSynopsis = true,
    description = {
      "Breaks a cluster under load, and checks all that its clients were told.",
      "It starts a temporary cluster, unless --nodes or --cluster names one. That one it only loads and checks, while you break it."
    })
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class FaultsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      defaultValue = "2m",
      description = "How long the load runs (default: ${DEFAULT-VALUE}).")
  private Duration duration;

  @Option(names = "--seed", paramLabel = "N", description = "Fixes the faults (default: random).")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--load",
      paramLabel = "pallets|aisles",
      description =
          "With aisles, tasks have several locks, whose capacities keep changing. That needs level 3 (default: pallets).")
  private Load load = Load.PALLETS;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Requests a second, at most (default: ${DEFAULT-VALUE}).")
  private int rate = 3_000;

  @Option(
      names = "--devices",
      paramLabel = "N",
      description = "Devices (default: ${DEFAULT-VALUE}).")
  private int devices = 120;

  @Option(
      names = "--zones",
      paramLabel = "N",
      description =
          "Zones; the k-th has 1/k of the first one's devices (default: ${DEFAULT-VALUE}).")
  private int zones = 12;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "Where to put the run's directory (default: ${DEFAULT-VALUE}).")
  private Path parent = LocalCluster.SCRATCH;

  @Option(names = "--keep", description = "Keep the run's directory even if all was right.")
  private boolean keep;

  @Option(
      names = "--check",
      paramLabel = "FILE",
      description = "Only check an earlier run's record.")
  private @Nullable Path earlier;

  @ArgGroup(exclusive = false, heading = "%nThe temporary cluster:%n")
  private @Nullable Temporary temporary;

  @ArgGroup(exclusive = false, heading = "%nOr a running cluster, if one of these is given:%n")
  private @Nullable ClusterOptions running;

  enum Load {
    PALLETS,
    AISLES
  }

  /** The options of a temporary cluster. */
  static final class Temporary {
    @Option(names = "--groups", paramLabel = "N", description = "Its groups (default: 8).")
    int groups = 8;

    @Option(
        names = "--retry-window",
        paramLabel = "DURATION",
        description = "Its retry window, which should outlast any outage (default: 40s).")
    Duration retryWindow = Duration.ofSeconds(40);

    @Option(
        names = "--no-partitions",
        description = "Make no network namespace, and no partitions.")
    boolean noPartitions;

    @Option(names = "--secure", description = "Give it TLS and tokens.")
    boolean secure;

    @Option(
        names = "--moves",
        description = "Add, drain, remove and replace nodes just before the faults.")
    boolean moves;

    @Option(names = "--splits", description = "Move zones and split groups just before the faults.")
    boolean splits;

    @Option(
        names = "--launcher",
        paramLabel = "FILE",
        description =
            "Begin on another build's viewq. At each restart, a node switches between that and this one.")
    Optional<Path> launcher = Optional.empty();
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (earlier != null) {
      return report(earlier).number();
    }
    if (temporary != null && running != null) {
      throw usage("the options of a temporary cluster do not apply to a running cluster");
    }
    if (!Files.isDirectory(parent)) {
      throw usage(parent + " is not a directory; name one with --data");
    }
    FaultRun.Plan plan = plan();
    if (running != null) {
      ClusterMap map;
      try (ViewqClient client = running.client()) {
        map = ClusterFinder.mapOf(client);
      }

      Credentials credentials = running.credentials();
      return execute(plan, run -> run.against(map, credentials));
    }
    Temporary options = temporary == null ? new Temporary() : temporary;
    PrivateNetwork network = options.noPartitions ? null : PrivateNetwork.adopt().orElse(null);
    if (network == null && !options.noPartitions && PrivateNetwork.canBeMade()) {
      return Relaunch.inPrivateNetwork(spec);
    }
    if (network == null) {
      out()
          .println(
              "This run has no partitions."
                  + (options.noPartitions
                      ? ""
                      : " They need unshare, ip and nft, and user namespaces."));
    }
    Protection protection = options.secure ? Protection.SECURE : Protection.LOOPBACK;
    FaultRun.Local local =
        new FaultRun.Local(
            options.groups,
            options.retryWindow,
            protection,
            options.moves,
            options.splits,
            options.launcher.map(Launcher::of).orElseGet(Launcher::current));
    return execute(plan, run -> run.locally(local, network));
  }

  private FaultRun.Plan plan() {
    try {
      return new FaultRun.Plan(
          seed, duration, new Traffic.Load(zones, devices, rate, load == Load.AISLES));
    } catch (IllegalArgumentException e) {
      throw usage(String.valueOf(e.getMessage()));
    }
  }

  private interface Mode {
    void start(FaultRun run) throws IOException, InterruptedException;
  }

  private int execute(FaultRun.Plan plan, Mode mode) throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(parent, "viewq-faults-");
    out().printf("Seed %d, in %s%n", seed, directory);
    mode.start(new FaultRun(plan, directory, out()));
    Path record = directory.resolve(FaultRun.RECORD);
    ExitCode verdict = report(record);
    if (verdict == ExitCode.OK && !keep) {
      Directories.delete(directory);
    } else {
      out().printf("The record and any logs are in %s. To check it again:%n", directory);
      out().printf("  viewq faults --check %s%n", record);
    }
    return verdict.number();
  }

  private ExitCode report(Path record) throws IOException {
    Findings findings = Audit.of(record);
    out().println();
    for (Evidence kind : Evidence.values()) {
      out().printf(Locale.ROOT, "%,12d  %s%n", findings.count(kind), words(kind));
    }
    out().println();
    findings.gaps().forEach(gap -> out().println("Not checked: " + Terminal.escape(gap)));
    findings
        .examples()
        .forEach(
            (rule, examples) ->
                examples.forEach(
                    what ->
                        out().printf("Violation (%s): %s%n", words(rule), Terminal.escape(what))));
    out().printf(Locale.ROOT, "Violations: %,d%n", findings.violations());
    return findings.violations() == 0 ? ExitCode.OK : ExitCode.FAILED;
  }

  private static String words(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
