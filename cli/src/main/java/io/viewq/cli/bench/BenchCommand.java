package io.viewq.cli.bench;

import io.viewq.cli.ClusterOptions;
import io.viewq.cli.CommandException;
import io.viewq.cli.ExitCode;
import io.viewq.client.ViewqClient;
import io.viewq.fleet.cluster.Launcher;
import io.viewq.fleet.cluster.LocalCluster;
import io.viewq.fleet.link.Credentials;
import io.viewq.fleet.load.Workload;
import io.viewq.server.config.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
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
      "It starts a temporary cluster, unless --nodes or --cluster names one."
    })
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class BenchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Operations a second, in an open loop. Default: as many as are answered.")
  private @Nullable Integer rate;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "How long to measure (default: ${DEFAULT-VALUE}).",
      defaultValue = "10s")
  private Duration duration;

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      description = "How long to run first, checked but not measured (default: ${DEFAULT-VALUE}).",
      defaultValue = "10s")
  private Duration warmup;

  @Option(names = "--json", description = "Print the report, with its timeline, as JSON.")
  private boolean json;

  @Mixin private WorkloadOptions workloadOptions;
  @Mixin private AccessOptions accessOptions;

  @ArgGroup(exclusive = false, heading = "%nThe temporary cluster:%n")
  private @Nullable Temporary temporary;

  @ArgGroup(exclusive = false, heading = "%nOr a running cluster, if one of these is given:%n")
  private @Nullable ClusterOptions running;

  /** The options of a temporary cluster. */
  static final class Temporary {
    @Option(names = "--servers", paramLabel = "N", description = "Its nodes (default: 5).")
    int nodes = LocalCluster.Shape.DEFAULT.nodes();

    @Option(names = "--groups", paramLabel = "N", description = "Its groups (default: 64).")
    int groups = LocalCluster.Shape.DEFAULT.groups();

    @Option(
        names = "--data",
        paramLabel = "DIR",
        description = "A directory on the disk to measure (default: /var/tmp).")
    Path parent = LocalCluster.SCRATCH;

    @Option(names = "--secure", description = "Give it TLS and tokens.")
    boolean secure;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (temporary != null && running != null) {
      throw usage("--servers, --groups, --data and --secure do not apply to a running cluster");
    }
    Plan plan = checked(this::plan);
    return running == null
        ? onTemporary(plan, temporary == null ? new Temporary() : temporary)
        : run(plan, nodesOf(running), running.credentials(), null);
  }

  private int run(
      Plan plan, List<Address> nodes, Credentials credentials, @Nullable LocalCluster local)
      throws IOException, InterruptedException {
    Report report = new Run(plan, nodes, credentials, local, progress()).execute();
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(new JsonMapper().writeValueAsString(report));
    } else {
      new TextReport(out).print(report);
    }
    return (report.passed() ? ExitCode.OK : ExitCode.FAILED).number();
  }

  private Plan plan() {
    Workload workload = workloadOptions.workload();
    return new Plan(workload, accessOptions.access(workload.devices()), rate, warmup, duration);
  }

  private int onTemporary(Plan plan, Temporary options) throws IOException, InterruptedException {
    if (!Files.isDirectory(options.parent)) {
      throw usage(options.parent + " is not a directory; name one with --data");
    }
    LocalCluster.Shape shape =
        checked(() -> new LocalCluster.Shape(options.nodes, options.groups, options.secure));
    try (LocalCluster cluster = LocalCluster.temporary(Launcher.current(), options.parent, shape)) {
      progress().printf("Starting %d nodes with %d groups%n", shape.nodes(), shape.groups());
      cluster.start();
      int exitCode = run(plan, cluster.config().nodes(), cluster.credentials(), cluster);
      cluster.requireRunning();
      return exitCode;
    }
  }

  private static List<Address> nodesOf(ClusterOptions options) {
    try (ViewqClient client = options.client()) {
      return ClusterOptions.reach(client).getNodesList().stream()
          .map(node -> new Address(node.getHost(), node.getPort()))
          .toList();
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

  private static CommandException usage(String message) {
    return new CommandException(ExitCode.USAGE, message);
  }
}
