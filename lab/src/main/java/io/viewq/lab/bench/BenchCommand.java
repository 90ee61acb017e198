package io.viewq.lab.bench;

import static io.viewq.admin.CommandException.usage;
import static java.util.Objects.requireNonNull;

import io.viewq.admin.ClusterException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.ClusterFinder;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.cli.Viewq;
import io.viewq.cli.options.ClusterOptions;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.config.ConfigException;
import io.viewq.lab.cluster.ColdStores;
import io.viewq.lab.cluster.MemoryDisks;
import io.viewq.lab.cluster.Meter;
import io.viewq.lab.cluster.PrivateNetwork;
import io.viewq.lab.cluster.Relaunch;
import io.viewq.lab.cluster.SpareCores;
import io.viewq.lab.driver.Part;
import io.viewq.lab.link.Access;
import io.viewq.lab.load.Profile;
import io.viewq.lab.load.Workload;
import io.viewq.lab.measure.Figures.Interval;
import io.viewq.lab.measure.Plot;
import io.viewq.lab.scenario.Scenario;
import io.viewq.lab.stage.Outcome;
import io.viewq.lab.stage.Setup;
import io.viewq.lab.stage.Stage;
import io.viewq.lab.stage.TargetCluster;
import io.viewq.protocol.wire.ClusterMap;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** {@code viewq bench}. */
@Command(
    name = "bench",
    sortOptions = false,
    abbreviateSynopsis = true,
    description = {
      "Measures a cluster under a simulated fleet, and checks every answer.",
      "It starts a temporary cluster, unless --nodes, --cluster or VIEWQ_NODES names one."
    })
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class BenchCommand implements Callable<Integer> {
  private static final Duration DURATION = Duration.ofSeconds(10);
  private static final Duration WARMUP = Duration.ofSeconds(10);
  private static final Duration FULL_SIZE_WARMUP = Duration.ofSeconds(30);

  @Spec private CommandSpec spec;

  @Option(
      names = "--scenario",
      converter = ScenarioName.class,
      paramLabel = "NAME",
      description = {
        "Play a scenario and compare it with its targets: ${COMPLETION-CANDIDATES}.",
        "Its defaults are the warehouse load and a rate of 30000."
      })
  private @Nullable Scenario scenario;

  @Option(names = "--trials", paramLabel = "N", description = "How often to play the scenario.")
  private Optional<Integer> trials = Optional.empty();

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Operations a second, in an open loop. Default: as many as are answered.")
  private Optional<Integer> rate = Optional.empty();

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "How long to measure (default: 10s), or how long a scenario's fault lasts.")
  private Optional<Duration> duration = Optional.empty();

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      description =
          "How long to run first, checked but not measured (default: 10s; 30s in a scenario or a warehouse).")
  private Optional<Duration> warmup = Optional.empty();

  @Option(
      names = "--measure-from",
      paramLabel = "TIME",
      description =
          "Warm up until at least then, such as 2030-01-31T14:30:00Z, so that several benches measure together.")
  private Instant measureFrom = Instant.EPOCH;

  @Option(
      names = "--rest",
      paramLabel = "DURATION",
      description =
          "The least time for clients to go back to a node after its return (default: 20s). The next trial waits until they have.")
  private Duration rest = Duration.ofSeconds(20);

  @Option(
      names = "--spare-cores",
      paramLabel = "N",
      description = "Keep N cores for a node that is started again, as if it had its own server.")
  private int spareCores;

  @Option(
      names = "--node",
      paramLabel = "DIR",
      description =
          "Play the scenario on a cluster whose other nodes run elsewhere. The bench runs and harms this one, such as cluster/n2.")
  private @Nullable Path victim;

  @Option(
      names = "--part",
      converter = PartNumbers.class,
      paramLabel = "I/N",
      description =
          "Be one of N benches that share the fleet's zones. Give each the whole fleet's options.")
  private Part part = Part.WHOLE;

  @Option(
      names = "--costs-of",
      paramLabel = "PID",
      split = ",",
      description = "Put no load on anything, but measure nodes that run on this machine.")
  private List<Long> pids = new ArrayList<>();

  @Option(names = "--json", description = "Print the report, with its timeline, as JSON.")
  private boolean json;

  @Option(names = "--plot", paramLabel = "FILE", description = "Draw the waits over time, as SVG.")
  private @Nullable Path plot;

  @Option(
      names = "--merge",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Run nothing, but merge the JSON reports of '--scenario external'.")
  private @Nullable List<Path> parts;

  @Option(
      names = "--trials-at",
      split = ",",
      paramLabel = "TIME",
      description = "When the merged trials began. Default: as the first report says.")
  private List<Instant> trialsAt = new ArrayList<>();

  @Mixin private WorkloadOptions workloadOptions;
  @Mixin private AccessOptions accessOptions;

  @ArgGroup(exclusive = false, heading = "%nThe temporary cluster:%n")
  private @Nullable TemporaryOptions temporary;

  @ArgGroup(exclusive = false, heading = "%nOr a running cluster, if one of these is given:%n")
  private @Nullable ClusterOptions running;

  private @Nullable PrivateNetwork network;

  /** What to do once there is a cluster. */
  private interface Job {
    ExitCode on(TargetCluster venue) throws IOException, InterruptedException;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (temporary != null && running != null) {
      throw usage("the options of a temporary cluster do not apply to a running one");
    }
    if ((trials.isPresent() || victim != null) && scenario == null) {
      throw usage("--trials and --node need --scenario");
    }
    if (spareCores != 0 && (scenario == null || scenario.needsRunningCluster())) {
      throw usage("--spare-cores needs a scenario that runs its own nodes");
    }
    if (!trialsAt.isEmpty() && parts == null) {
      throw usage("--trials-at needs --merge");
    }
    if (plot != null && !Files.isDirectory(plot.toAbsolutePath().resolveSibling("."))) {
      throw usage("the directory of " + plot + " does not exist");
    }
    if (parts != null) {
      return print(ScenarioReport.merge(parts, trialsAt)).number();
    }
    if (!pids.isEmpty()) {
      return printCosts().number();
    }
    if (!part.equals(Part.WHOLE)
        && !(scenario == null ? isOnRunningCluster() : scenario == Scenario.EXTERNAL)) {
      throw usage("--part needs a running cluster");
    }
    if (scenario != null && scenario.needsPrivateNetwork()) {
      network = PrivateNetwork.adopt().orElse(null);
      if (network == null && PrivateNetwork.canBeMade()) {
        return Relaunch.inPrivateNetwork(spec);
      } else if (network == null) {
        throw usage(scenario + " needs unshare, ip, nft and tc, and user namespaces");
      }
    }
    return (scenario == null ? measure() : play(scenario)).number();
  }

  private ExitCode printCosts() throws IOException, InterruptedException {
    for (long pid : pids) {
      if (ProcessHandle.of(pid).isEmpty()) {
        throw usage("no process has the id " + pid);
      }
    }
    Thread.sleep(Instant.now().until(measureFrom));
    List<Meter> meters = new ArrayList<>();
    for (long pid : pids) {
      meters.add(new Meter(Long.toString(pid), pid));
    }
    Thread.sleep(duration.orElse(DURATION));
    record Costs(List<Meter.Cost> nodes) {}
    Costs costs = new Costs(Meter.costs(meters));
    if (costs.nodes().size() < pids.size()) {
      throw new ClusterException("a process ended while it was being measured");
    }
    print(costs, out -> new SharedRows(out).nodes(costs.nodes()));
    return ExitCode.OK;
  }

  private ExitCode measure() throws IOException, InterruptedException {
    Plan plan = checked(this::plan);
    Job job = venue -> print(new Run(plan, venue, progress()).execute());
    return isOnRunningCluster()
        ? onRunning(job)
        : onTemporary(plan.workload(), options -> options.shape(plan.workload()), job);
  }

  private boolean isOnRunningCluster() {
    return running != null || (temporary == null && ClusterOptions.isNamedByEnvironment());
  }

  private ExitCode play(Scenario chosen) throws IOException, InterruptedException {
    boolean isExternal = chosen.needsRunningCluster();
    if (isExternal ? temporary != null : running != null) {
      throw usage(
          "'external' and a head office need a running cluster, and other scenarios start their own");
    }
    if (victim != null && (temporary != null || !chosen.harmsOneNode())) {
      throw usage(
          "--node takes no options of a temporary cluster, and needs a scenario that harms only one node");
    }
    Setup setup = checked(() -> setup(chosen));
    SpareCores cores = SpareCores.reserve(spareCores);
    Job job =
        venue -> {
          Outcome outcome = Stage.play(chosen.script(), setup, venue, cores, progress()::println);
          return print(
              ScenarioReport.of(
                  chosen.toString(), venue.credentials().security(), setup, venue.part(), outcome));
        };
    if (victim != null) {
      return around(victim, job);
    }
    return isExternal
        ? onRunning(job)
        : onTemporary(setup.workload(), options -> options.shape(chosen, setup), job);
  }

  private Plan plan() {
    Workload workload = workload();
    boolean isSimple = workload.profile() == Profile.SIMPLE;
    Access access =
        isSimple
            ? accessOptions.access(workload.devices())
            : accessOptions.spreadAccess(workload, !isOnRunningCluster());
    return new Plan(
        workload,
        access,
        rate.orElse(null),
        warmup.orElse(isSimple ? WARMUP : FULL_SIZE_WARMUP),
        measureFrom,
        duration.orElse(DURATION));
  }

  private Setup setup(Scenario chosen) {
    Workload workload = workload();
    return new Setup(
        workload,
        chosen.access(
            accessOptions.spreadAccess(workload, !chosen.needsRunningCluster() && victim == null),
            workload),
        rate.orElse(chosen.rate()),
        trials.orElse(chosen.trials()),
        warmup.orElse(FULL_SIZE_WARMUP),
        measureFrom,
        duration.orElse(chosen.duration()),
        rest,
        spareCores);
  }

  private Workload workload() {
    Workload workload = workloadOptions.workload(scenario, temporary != null && temporary.isKept());
    if (part.count() > workload.zones()) {
      throw usage("each part needs a zone: use fewer parts or more zones");
    }
    return workload;
  }

  private ExitCode onTemporary(
      Workload workload, Function<TemporaryOptions, LocalCluster.Shape> shaping, Job job)
      throws IOException, InterruptedException {
    TemporaryOptions options = temporary == null ? new TemporaryOptions() : temporary;
    LocalCluster.Shape shape = checked(() -> shaping.apply(options));
    try (LocalCluster cluster =
            scenario != null && scenario.hasTwoSites()
                ? options.openTwoSites(shape, workload, requireNonNull(network))
                : options.open(shape, workload, network);
        MemoryDisks disks = new MemoryDisks()) {
      if (scenario != null && scenario.hasTwoSites()) {
        scenario.script().prepare(cluster, requireNonNull(network), disks);
      }
      progress()
          .printf(
              "Starting %d nodes with %d groups%n",
              cluster.nodes().size(), cluster.reshaper().map().dataGroups().count());
      options.evictionPeriod().ifPresent(period -> ColdStores.evictEvery(period, cluster));
      return on(cluster, job);
    }
  }

  private ExitCode around(Path node, Job job) throws IOException, InterruptedException {
    try (LocalCluster cluster = LocalCluster.around(Launcher.current(), node)) {
      return on(cluster, job);
    } catch (ConfigException e) {
      throw usage(String.valueOf(e.getMessage()));
    }
  }

  private ExitCode on(LocalCluster cluster, Job job) throws IOException, InterruptedException {
    cluster.start();
    ExitCode exitCode = job.on(TargetCluster.of(cluster, network));
    cluster.requireRunning();
    return exitCode;
  }

  private ExitCode onRunning(Job job) throws IOException, InterruptedException {
    ClusterOptions options = running == null ? new ClusterOptions() : running;
    ClusterMap map;
    try (ViewqClient client = options.client()) {
      map = ClusterFinder.mapOf(client);
    }
    return job.on(TargetCluster.of(map, workload(), withOwnTokens(options), part));
  }

  /** Devices get tokens of their own if the cluster's directory has the key that signs them. */
  private static Credentials withOwnTokens(ClusterOptions options) throws IOException {
    Credentials given = options.credentials();
    try {
      return options.directory().isEmpty() || given.security() == Credentials.Security.NONE
          ? given
          : given.issuingFrom(options.directory().get());
    } catch (ConfigException _) {
      return given;
    }
  }

  private ExitCode print(Report report) throws IOException {
    print(report, out -> new TextReport(out).print(report));
    draw(report.figures().timeline(), List.of());
    return report.passed() ? ExitCode.OK : ExitCode.FAILED;
  }

  private ExitCode print(ScenarioReport report) throws IOException {
    print(report, out -> new ScenarioText(out).print(report));
    draw(report.outcome().timeline(), report.outcome().trialsMillis());
    return report.exitCode();
  }

  private void print(Record report, Consumer<PrintWriter> asText) {
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(new JsonMapper().writeValueAsString(report));
    } else {
      asText.accept(out);
    }
  }

  private void draw(List<Interval> timeline, List<Long> marksMillis) throws IOException {
    if (plot != null) {
      Files.writeString(plot, Plot.svg(timeline, marksMillis));
    }
  }

  private PrintWriter progress() {
    return spec.commandLine().getErr();
  }

  private static <T> T checked(Supplier<T> fromOptions) {
    try {
      return fromOptions.get();
    } catch (IllegalArgumentException e) {
      throw usage(String.valueOf(e.getMessage()));
    }
  }

  static final class ScenarioName implements ITypeConverter<Scenario> {
    @Override
    public Scenario convert(String text) throws Exception {
      return Viewq.converter(Scenario::named).convert(text);
    }
  }

  static final class PartNumbers implements ITypeConverter<Part> {
    @Override
    public Part convert(String text) throws Exception {
      return Viewq.converter(Part::parse).convert(text);
    }
  }
}
