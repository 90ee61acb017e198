package io.viewq.cli.backup;

import static io.viewq.admin.CommandException.usage;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.FileErrors;
import io.viewq.admin.backup.Backup;
import io.viewq.admin.backup.Manifest;
import io.viewq.admin.backup.RestoreProgress;
import io.viewq.admin.text.Terminal;
import io.viewq.cli.options.NotEmpty;
import io.viewq.cli.text.Output;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ClusterDirectory;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.Durations;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.config.PastGroups;
import io.viewq.cluster.security.NodeSecurity;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.migrate.MigratedBackup;
import io.viewq.node.NodePlaces;
import io.viewq.node.backup.BackupSource;
import io.viewq.node.backup.Restorer;
import io.viewq.storage.Staging;
import io.viewq.storage.identity.Owner;
import io.viewq.storage.identity.RefusedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code viewq restore}. */
@Command(
    name = "restore",
    description = {
      "Fills the nodes of a new cluster, or of one site, from a backup, before they first start.",
      "No task is given out until 'viewq resume'. No old session or claim token works."
    })
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class RestoreCommand implements Callable<Integer> {
  private static final String NEXT_STEPS =
      """
      Start the nodes once all are restored, and keep the old cluster stopped. No task is given out,
      and no holder goes on, until you have checked the tasks against the site and run 'viewq resume'.
      A backup has no standbys: add any again with 'viewq standby add'.\
      """;

  @Option(
      names = "--site",
      converter = NotEmpty.class,
      paramLabel = "NAME",
      description =
          "Only that site. The rest of its cluster may be running: see 'viewq cluster replace-site'.")
  private String site = "";

  @Option(
      names = "--also",
      paramLabel = "BACKUP",
      description =
          "With --site, a further backup for the groups that the first lacks, such as those of a site that served there.")
  private List<Path> otherSources = List.of();

  @Mixin private WaivedSites waived;
  @Mixin private Output output;

  @Parameters(index = "0", paramLabel = "BACKUP", description = "What 'viewq backup' wrote.")
  private Path source;

  @Parameters(
      index = "1",
      paramLabel = "DIR",
      description =
          "From 'viewq init': one node's directory, such as site/n1, or the whole cluster's.")
  private Path directory;

  @Option(
      names = "--data",
      paramLabel = "PATH",
      description = "As for 'viewq node', if DIR is one node's (default: DIR/data).")
  private Optional<Path> data;

  @Option(names = "--state", paramLabel = "PATH", description = "Likewise (default: DIR).")
  private Optional<Path> state;

  /** {@code files} is the node's directory, and {@code home} where it keeps its own state. */
  private record Target(NodeConfig node, Path files, Path home, Path data) {
    boolean isInClusterOf(Backup backup) {
      return node.cluster().name().equals(backup.manifest().clusterId());
    }

    String name() {
      return node.self().toString();
    }
  }

  private record Filled(String node, int groups, String data) {}

  private record Restored(Backup.Summary backup, List<Filled> nodes) {}

  @Override
  public Integer call() throws InterruptedException {
    try {
      restore(Backup.open(source));
      return ExitCode.OK.number();
    } catch (ConfigException | RefusedException e) {
      throw usage(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      throw new CommandException(ExitCode.FAILED, FileErrors.describe(e));
    } catch (CompletionException | IllegalStateException | UncheckedIOException e) {
      Throwable cause = requireNonNullElse(e.getCause(), e);
      throw new CommandException(ExitCode.FAILED, "the restore failed: " + cause.getMessage());
    }
  }

  /** Returns the groups with which a cluster for that backup must begin. */
  public static PastGroups groupsOf(Path backup) {
    try {
      return Backup.open(backup).manifest().pastGroups();
    } catch (IOException e) {
      throw new CommandException(ExitCode.FAILED, FileErrors.describe(e));
    }
  }

  private void restore(Backup backup) throws IOException, InterruptedException {
    backup.requireWhole(site, waived.names(), ExitCode.USAGE);
    List<Target> targets = targets(backup);
    boolean isIntoOwnCluster = !site.isEmpty() && targets.getFirst().isInClusterOf(backup);
    SeveralBackups files = withOthers(backup, isIntoOwnCluster);
    RestoreProgress progress = new RestoreProgress(directory, backup.manifest());
    Map<Target, Restorer> restorers = new HashMap<>();
    for (Target target : targets) {
      BackupSource migrated =
          new MigratedBackup(
              files, backup.manifest().keepFinishedMs(), Staging.scratchOf(target.data()));
      Topology map = isIntoOwnCluster ? replacedSite(target).requireMap() : null;
      if (map == null) {
        requireFit(backup, target);
        requireNewTokenKey(backup, target);
      }
      if (!progress.hasFilled(target.name(), target.data())) {
        Staging.requireUnused(target.data());
      }
      restorers.put(
          target,
          map == null
              ? Restorer.inNewCluster(migrated, target.node(), target.home())
              : Restorer.inOwnCluster(migrated, target.node(), target.home(), map));
    }
    if (isIntoOwnCluster) {
      checkForSite(files, restorers);
    }
    Backup checked = isIntoOwnCluster ? backup : checkForNewCluster(backup, targets);
    Backup.Summary summary = checked.summaryOf(site);
    output.progress().printf("Restoring %s.%n", summary.inWords());
    List<Filled> nodes = new ArrayList<>();
    for (Target target : targets) {
      Restorer restorer = requireNonNull(restorers.get(target));
      if (targets.size() == 1) {
        restorer.write(target.data()); // It is whole or not, and its directory may be read-only.
      } else if (!progress.hasFilled(target.name(), target.data()) && !isInGap(restorer)) {
        progress.begin(target.name());
        restorer.write(target.data());
      }
      nodes.add(report(target, restorer));
    }
    progress.end();
    output.print(
        new Restored(summary, nodes),
        out -> out.println(isIntoOwnCluster ? nextStepsOfSite(targets.getFirst()) : NEXT_STEPS));
    if (isIntoOwnCluster) {
      requireAllOfSite(files, targets);
    }
  }

  private SeveralBackups withOthers(Backup first, boolean isIntoOwnCluster) throws IOException {
    if (!isIntoOwnCluster && !otherSources.isEmpty()) {
      throw usage("--also is for --site, in the cluster that was backed up");
    }
    List<Backup> all = new ArrayList<>(List.of(first));
    for (Path other : otherSources) {
      all.add(Backup.open(other));
      output.progress().printf("Also reading %s.%n", all.getLast().summary().inWords());
    }
    return new SeveralBackups(all);
  }

  /** Such a node gets no data directory, so that it can yet be filled from another backup. */
  private boolean isInGap(Restorer restorer) {
    return restorer.groups().isEmpty() && !waived.names().isEmpty();
  }

  private String nextStepsOfSite(Target target) {
    return """
    Once all the site's new nodes are restored, start them and run 'viewq recover'. No task is given
    out until you have checked the tasks against the floor and, with the old nodes stopped, run
    'viewq resume --site %s --old-nodes-stopped'.\
    """
        .formatted(replacedSite(target).place());
  }

  private Backup checkForNewCluster(Backup backup, List<Target> targets)
      throws IOException, InterruptedException {
    Backup checked = backup.check(waived.names());
    targets.forEach(target -> requireEventsKept(checked, target));
    checked.question().ifPresent(output.progress()::println);
    return checked;
  }

  /** It reads only the files that are needed, which may be a small part of a full backup. */
  private static void checkForSite(SeveralBackups backup, Map<Target, Restorer> restorers)
      throws IOException, InterruptedException {
    backup.checkFilesOf(
        restorers.values().stream().flatMap(it -> it.files().stream()).distinct().toList());
  }

  /** The other groups are restored all the same, since there may be no better backup. */
  private void requireAllOfSite(BackupSource backup, List<Target> targets) {
    SortedSet<Integer> lacking = new TreeSet<>();
    targets.forEach(target -> lacking.addAll(replacedSite(target).groupsLackingIn(backup)));
    if (lacking.isEmpty()) {
      return;
    }
    String problem =
        "the backup lacks the tasks of groups %s, which are now at %s; all others are restored. A full backup may have them, or that of the site which they belong to or came from: delete the restored data, and run this again with '--also BACKUP'. Otherwise go on. 'viewq recover' looks for a copy, and needs --start-empty if there is none"
            .formatted(
                Terminal.ranges(List.copyOf(lacking)), replacedSite(targets.getFirst()).place());
    if (!waived.names().contains(site)) {
      throw new CommandException(ExitCode.UNAVAILABLE, problem);
    }
    output.warn(problem);
  }

  private ReplacedSite replacedSite(Target target) {
    return ReplacedSite.read(site, target.node(), target.home());
  }

  private Filled report(Target target, Restorer restorer) {
    Filled filled = new Filled(target.name(), restorer.groups().size(), target.data().toString());
    output
        .progress()
        .printf("%s has its %d groups in %s.%n", filled.node(), filled.groups(), filled.data());
    return filled;
  }

  private List<Target> targets(Backup backup) throws IOException {
    if (Files.notExists(directory) && !site.isEmpty()) {
      throw ReplacedSite.notReplaced(directory, site);
    } else if (Files.notExists(directory)) {
      throw usage(
          "%s does not exist. First make the new cluster: viewq init DIR --nodes HOST:PORT,... %s"
              .formatted(directory, backup.initOptions()));
    }
    if (Files.notExists(directory.resolve(ClusterDirectory.CLIENT_FILE))) {
      NodeConfig node = NodeFile.read(directory);
      NodePlaces places = NodePlaces.of(directory, state, data);
      places.bringStateUpToDate(new Owner(node.cluster().name(), node.self()));
      return List.of(new Target(node, directory, places.state(), places.data()));
    }
    if (data.isPresent() || state.isPresent()) {
      throw usage(
          "%s is for one node; name its directory, such as %s"
              .formatted(data.isPresent() ? "--data" : "--state", directory.resolve("n1")));
    }
    if (site.isEmpty()) {
      int count = NodeFile.read(directory.resolve("n1")).cluster().nodes().size();
      return IntStream.rangeClosed(1, count).mapToObj(NodeId::new).map(this::targetOf).toList();
    }
    List<Target> ofSite =
        ClusterDirectory.nodesIn(directory).stream()
            .map(this::targetOf)
            .filter(it -> it.isInClusterOf(backup) ? replacedSite(it).hasNode() : isOfSite(it))
            .toList();
    if (ofSite.isEmpty()) {
      throw ReplacedSite.notReplaced(directory, site);
    }
    return ofSite;
  }

  private Target targetOf(NodeId node) {
    Path home = directory.resolve(node.toString());
    return new Target(NodeFile.read(home), home, home, home.resolve("data"));
  }

  /** For a first node of a new cluster. */
  private boolean isOfSite(Target target) {
    return target.node().cluster().firstSites().of(target.node().self()).equals(site);
  }

  private static void requireNewTokenKey(Backup backup, Target target) throws IOException {
    if (target.node().cluster().isSecure()
        && backup.tokenKey() != 0
        && NodeSecurity.tokenKeyIn(target.files()) == backup.tokenKey()) {
      throw usage(
          "%s has the token key of the cluster that was backed up, and the backup cannot know all tokens that were revoked there. Keep the key that 'viewq init' makes, and issue new tokens: viewq init DIR --nodes HOST:PORT,... %s"
              .formatted(target.name(), backup.initOptions()));
    }
  }

  private static void requireEventsKept(Backup backup, Target target) {
    Duration keep = target.node().cluster().keepEvents();
    if (keep.compareTo(backup.keepEvents()) < 0) {
      throw usage(
          "%s keeps events for %s, and would delete some that the backup's cluster kept. Set keep_events = \"%s\" in each node.toml. It can be shortened after the restore"
              .formatted(
                  target.name(), Durations.format(keep), Durations.format(backup.keepEvents())));
    }
  }

  private void requireFit(Backup backup, Target target) {
    ClusterConfig cluster = target.node().cluster();
    Manifest manifest = backup.manifest();
    String remedy = "Make a new one: viewq init DIR --nodes HOST:PORT,... " + backup.initOptions();
    if (target.isInClusterOf(backup)) {
      throw usage(
          "%s belongs to the cluster that was backed up, whose sessions and tokens must not work again. %s%s"
              .formatted(
                  directory,
                  manifest.sites().isEmpty() ? "" : "For one site of it, give --site. Otherwise: ",
                  remedy));
    }
    if (!site.isEmpty() && !(cluster.isRestored() && isOfSite(target))) {
      throw usage(
          "the backup is of the cluster %s. %s is neither of that, nor a first node of %s in one that was made for a restore"
              .formatted(manifest.clusterId(), directory, site));
    }
    if (cluster.origin() instanceof Origin.Added) {
      throw usage(
          "%s was added to a running cluster, and gets its groups from that. %s"
              .formatted(directory, remedy));
    }
    if (!manifest.hasGroupsOf(cluster)
        || cluster.keepFinished().toMillis() != manifest.keepFinishedMs()) {
      throw usage(
          "the cluster of %s does not fit the backup: it has %s%s%s. %s"
              .formatted(
                  directory,
                  cluster.replicatedSettings(),
                  cluster.firstSites().isEmpty()
                      ? ""
                      : ", and the sites "
                          + String.join(", ", cluster.firstSites().sizes().keySet()),
                  cluster.pastGroups().equals(manifest.pastGroups())
                      ? ""
                      : ", but not the backup's moved zones or order of sites",
                  remedy));
    }
    if (!cluster.isRestored()) {
      throw usage(
          "the cluster of %s was not made for a restore, so a group that was left out would start empty. %s"
              .formatted(directory, remedy));
    }
  }
}
