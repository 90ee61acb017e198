package io.viewq.cli.backup;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.FileErrors;
import io.viewq.admin.backup.Backup;
import io.viewq.admin.backup.BackupWriter;
import io.viewq.admin.backup.Gap;
import io.viewq.admin.backup.SourceConnection;
import io.viewq.admin.connect.Reached;
import io.viewq.admin.nodes.Nodes;
import io.viewq.admin.nodes.StandbyPage;
import io.viewq.api.backend.StandbyHealth;
import io.viewq.cli.options.ClusterOptions;
import io.viewq.cli.options.NotEmpty;
import io.viewq.cli.text.Output;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.Durations;
import io.viewq.group.NodeId;
import io.viewq.protocol.Placements;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code viewq backup}. */
@Command(
    name = "backup",
    description = "Copies a running cluster's tasks and queues to a new directory.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class BackupCommand implements Callable<Integer> {
  private static final Duration PROBE_PATIENCE = Duration.ofSeconds(2);
  private static final Duration DEFAULT_MAX_AGE = Duration.ofMinutes(10);

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "BACKUP", description = "The directory to create.")
  private Path target;

  @Option(
      names = "--check",
      description = "Only check that BACKUP is a complete and intact backup.")
  private boolean checkOnly;

  @Option(
      names = "--site",
      converter = NotEmpty.class,
      paramLabel = "NAME",
      description =
          "Only that site's zones. It needs no other site, so it works while that is cut off.")
  private Optional<String> site;

  @Option(
      names = "--max-age",
      paramLabel = "DURATION",
      description =
          "Exit with 4 if a site that is out of reach has a standby that is further behind. The backup is still written. Default: 10m.")
  private Optional<Duration> maxAge;

  @Option(
      names = "--no-standby",
      description = "Read every group from its own site, as for a backup that is kept there.")
  private boolean avoidsStandbys;

  @Mixin private WaivedSites waived;
  @Mixin private ClusterOptions cluster;
  @Mixin private Output output;

  @Override
  public Integer call() throws InterruptedException {
    try {
      if (checkOnly) {
        check();
      } else {
        take();
      }
      return ExitCode.OK.number();
    } catch (IOException e) {
      throw new CommandException(ExitCode.FAILED, FileErrors.describe(e));
    }
  }

  private void check() throws IOException, InterruptedException {
    if (avoidsStandbys) {
      throw CommandException.usage("--no-standby is for a new backup, not for --check");
    }
    Backup backup = Backup.open(target).check(waived.names());
    backup.requireWhole(
        site.orElse(backup.manifest().site()), waived.names(), ExitCode.UNAVAILABLE);
    Backup.Summary intact = backup.summaryOf(site.orElse(""));
    output.print(
        intact,
        out -> {
          out.printf("The backup is intact: %s.%n", intact.inWords());
          if (site.isEmpty() && intact.site().isEmpty()) {
            out.printf("A cluster for it needs 'viewq init %s'.%n", intact.initOptions());
          }
        });
    backup.question().ifPresent(output.progress()::println);
    requireRecent(intact, "intact");
  }

  private void take() throws IOException, InterruptedException {
    if (Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
      throw CommandException.usage(target + " exists; each backup needs a new directory");
    }
    if (!waived.names().isEmpty()) {
      throw CommandException.usage(
          "--without-sites is for --check; a new backup has all that it can reach");
    }
    Instant began = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    Reached reached = cluster.reach(output);
    new BackupWriter(
            target,
            site.orElse(""),
            reached.credentials(),
            began,
            spec.commandLine().getErr(),
            standbysOf(reached))
        .write(sourcesIn(reached));
    Backup.Summary written = Backup.open(target).summary();
    output.print(written, out -> out.printf("Wrote %s: %s.%n", target, written.inWords()));
    if (!written.missing().isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "the backup is not whole: it lacks %s. Keep an earlier backup of that, and see 'viewq status'"
              .formatted(Gap.describe(written.missing())));
    }
    requireRecent(written, "written");
  }

  private void requireRecent(Backup.Summary backup, String state) {
    Duration limit = maxAge.orElse(DEFAULT_MAX_AGE);
    Map<String, Instant> old = backup.sitesOlderThan(limit);
    if (!old.isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "the backup is %s, but has %s, which is more than %s before it began. That site gave nothing, and its standby was behind; see 'viewq status'"
              .formatted(state, Backup.Summary.describe(old), Durations.format(limit)));
    }
  }

  /** One address that stands for all nodes cannot choose a keeper. */
  private List<StandbyHealth> standbysOf(Reached reached) {
    if (avoidsStandbys || reached.tunnel().isPresent()) {
      return List.of();
    }
    try (Nodes nodes = Nodes.of(reached)) {
      return StandbyPage.askFor(nodes, output::warn).standbys();
    }
  }

  /** Returns the map with only the nodes that the command can copy from, at working addresses. */
  static ClusterMap sourcesIn(Reached reached) throws InterruptedException {
    ClusterMap map = reached.map();
    if (reached.tunnel().isEmpty()) {
      return map;
    }
    Address tunnel = reached.contact();
    List<NodeAddress> nodes =
        map.getNodesList().stream()
            .map(it -> it.toBuilder().setHost(tunnel.host()).setPort(tunnel.port()).build())
            .toList();
    try (SourceConnection probe =
        new SourceConnection(tunnel, reached.credentials(), PROBE_PATIENCE)) {
      if (probe.leadsBeyond(new NodeId(map.getNode()))) {
        return map.toBuilder().clearNodes().addAllNodes(nodes).build();
      }
    }
    if (!Placements.all(map).values().stream()
        .allMatch(it -> it.getReplicasList().contains(map.getNode()))) {
      reached.requireNoTunnel("That node has no replica of some groups");
    }
    return map.toBuilder()
        .clearNodes()
        .addAllNodes(nodes.stream().filter(it -> it.getNumber() == map.getNode()).toList())
        .build();
  }
}
