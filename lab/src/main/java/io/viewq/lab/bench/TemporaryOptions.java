package io.viewq.lab.bench;

import static io.viewq.admin.CommandException.usage;

import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.Ports;
import io.viewq.admin.local.TwoSites;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.lab.cluster.PrivateNetwork;
import io.viewq.lab.load.Workload;
import io.viewq.lab.scenario.Scenario;
import io.viewq.lab.stage.Setup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a cluster that the bench starts. */
final class TemporaryOptions {
  // A rough figure for what a replica stores of a task besides its payload.
  private static final int TASK_OVERHEAD_BYTES = 50;

  @Option(names = "--servers", paramLabel = "N", description = "Its nodes (default: 5).")
  private int nodes = LocalCluster.Shape.DEFAULT.nodes();

  @Option(
      names = "--groups",
      paramLabel = "N",
      description = "Its groups (default: 64, or as the scenario says).")
  private Optional<Integer> groups = Optional.empty();

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "A directory on the disk to measure (default: /var/tmp).")
  private Optional<Path> parent = Optional.empty();

  @Option(
      names = "--keep",
      paramLabel = "DIR",
      description =
          "Keep the cluster in DIR. If DIR has one, start that, and use its backlog again.")
  private @Nullable Path kept;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "Run the nodes with another build's viewq.")
  private @Nullable Path launcher;

  @Option(
      names = "--secure",
      description = "Give it TLS and tokens, as in a scenario or a warehouse.")
  private boolean secure;

  @Option(names = "--insecure", description = "Give it no TLS and no tokens, even there.")
  private boolean insecure;

  @Option(
      names = "--evict-every",
      paramLabel = "DURATION",
      description = "Drop its stores' files from the page cache this often, such as 3s.")
  private Optional<Duration> evictionPeriod = Optional.empty();

  Optional<Duration> evictionPeriod() {
    return evictionPeriod;
  }

  boolean isKept() {
    return kept != null;
  }

  /** Creates a head office and the workload's site, with so many nodes each, and starts none. */
  LocalCluster openTwoSites(LocalCluster.Shape shape, Workload workload, PrivateNetwork network)
      throws IOException {
    if (launcher != null) {
      throw usage("a scenario with sites takes no --launcher");
    }
    return LocalCluster.temporary(
        launcher(),
        scratchFor(shape, workload),
        TwoSites.config(network.addresses(2 * nodes), workload.site(), shape));
  }

  private Path scratchFor(LocalCluster.Shape shape, Workload workload) throws IOException {
    Path directory = parent.orElse(LocalCluster.SCRATCH);
    if (!Files.isDirectory(directory)) {
      throw usage(directory + " is not a directory; name one with --data");
    }
    requireRoom(directory, shape, workload);
    return directory;
  }

  /** Creates or opens the cluster, and starts no node. */
  LocalCluster open(LocalCluster.Shape shape, Workload workload, @Nullable PrivateNetwork network)
      throws IOException {
    if (kept != null && parent.isPresent()) {
      throw usage("give --data or --keep, not both");
    }
    Launcher nodeLauncher = launcher();
    if (kept == null) {
      return LocalCluster.temporary(
          nodeLauncher,
          scratchFor(shape, workload),
          shape,
          network == null ? Ports.free(nodes) : network.addresses(nodes));
    }
    if (Files.exists(kept) && !Files.isDirectory(kept)) {
      throw usage(kept + " is not a directory; name one with --keep");
    }
    // This file has the options with which the backlog was loaded.
    Path record = kept.resolve("backlog-" + workload.backlogName() + ".txt");
    if (Files.exists(record)) {
      String loaded = Files.readString(record).strip();
      if (!loaded.equals(workload.describeBacklog())) {
        throw usage("the backlog in %s needs the options %s".formatted(kept, loaded));
      }
      return LocalCluster.kept(nodeLauncher, kept, shape);
    }
    requireRoom(Files.createDirectories(kept), shape, workload);
    LocalCluster cluster = LocalCluster.kept(nodeLauncher, kept, shape);
    if (workload.backlogName() != null) {
      Files.writeString(record, workload.describeBacklog() + "\n");
    }
    return cluster;
  }

  LocalCluster.Shape shape(Workload workload) {
    boolean byDefault = workload.profile().isWarehouse() && !insecure;
    return shape(
        LocalCluster.Shape.DEFAULT.groups(),
        secure || byDefault,
        LocalCluster.Shape.DEFAULT.retryWindow());
  }

  LocalCluster.Shape shape(Scenario scenario, Setup setup) {
    if (kept != null
        && (scenario == Scenario.GROW
            || scenario == Scenario.DEDUP_GROWTH
            || scenario.needsPrivateNetwork())) {
      throw new IllegalArgumentException(
          scenario
              + " changes its cluster's nodes, addresses or settings, so it cannot take --keep");
    }
    if (nodes < scenario.fewestNodes()) {
      throw new IllegalArgumentException(
          "%s needs at least %d servers".formatted(scenario, scenario.fewestNodes()));
    }
    return shape(scenario.groups(), !insecure, scenario.retryWindow(setup.duration()));
  }

  private Launcher launcher() {
    Launcher plain = launcher == null ? Launcher.current() : Launcher.of(launcher);
    // A heap that grows stalls its node. One on loopback claims no memory ahead, though a node with
    // a machine of its own does; with 100 GB or more, this lets it have all from the start.
    return plain.withJavaOptions("-XX:InitialRAMPercentage=3");
  }

  /** Otherwise the loading would fill the disk, and fail only then. */
  private static void requireRoom(Path directory, LocalCluster.Shape shape, Workload workload)
      throws IOException {
    double needed =
        (double) workload.backlog()
            * (workload.payloadBytes() + TASK_OVERHEAD_BYTES)
            * ClusterConfig.defaultReplicas(shape.nodes());
    long free = Files.getFileStore(directory).getUsableSpace();
    if (needed > free) {
      throw usage(
          ("%,d tasks with payloads of %,d bytes need about %,.0f GB, and %s has %,.0f GB free."
                  + " Use a larger disk, a smaller --payload or a smaller --backlog")
              .formatted(
                  workload.backlog(),
                  workload.payloadBytes(),
                  needed / 1e9,
                  directory,
                  free / 1e9));
    }
  }

  private LocalCluster.Shape shape(int defaultGroups, boolean withTls, Duration retryWindow) {
    if (secure && insecure) {
      throw new IllegalArgumentException("give --secure or --insecure, not both");
    }
    return new LocalCluster.Shape(nodes, groups.orElse(defaultGroups), withTls, retryWindow);
  }
}
