package io.viewq.cli.cluster;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.nodes.Health;
import io.viewq.admin.nodes.ReseatedGroups;
import io.viewq.admin.text.Terminal;
import io.viewq.cli.options.NotEmpty;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Topology;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code viewq cluster remove-site}. */
@Command(
    name = "remove-site",
    description = "Removes a site and its nodes, dead or alive. Its zones become shared ones.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class RemoveSiteCommand extends MoveCommands.MoveCommand {

  @Parameters(paramLabel = "SITE", converter = NotEmpty.class, description = "The site to remove.")
  private String site;

  @Option(
      names = "--discard",
      description =
          "Give up all its tasks. It is needed if some are unfinished, or the site is dead.")
  private boolean discards;

  @Mixin private SiteLoss loss;

  private Topology before;
  private List<Integer> own;
  private Health health;

  @Override
  void prepare(DirectoryClient directory) throws IOException, InterruptedException {
    before = MapCommands.newest(directory);
    own = before.dataGroups().filter(it -> before.namedSiteOf(it).equals(site)).boxed().toList();
    health = SiteLoss.survey(reached);
  }

  /**
   * Any other group that has lost its majority with a dead site could never leave that either. At a
   * living one, it may only be failing over.
   */
  @Override
  MapChange change() {
    Stream<Integer> waiting =
        health.waiting().stream().map(Health.Group::group).filter(_ -> isDead());
    return new MapChange.RemoveSite(
        site, discards ? Stream.concat(own.stream(), waiting).distinct().toList() : List.of());
  }

  private boolean isDead() {
    List<String> running = health.running();
    return before.nodes().stream()
        .filter(member -> member.site().equals(site))
        .noneMatch(member -> running.contains(member.node().toString()));
  }

  @Override
  void examine(MapPage plan) {
    if (discards) {
      return;
    }
    List<Integer> waiting =
        health.waiting().stream().map(Health.Group::group).filter(own::contains).toList();
    if (!waiting.isEmpty()) {
      throw new CommandException(
          ExitCode.REFUSED,
          "groups %s of %s do not serve, and may have unfinished tasks, so nothing was changed. Bring the site back, or give its tasks up with --discard"
              .formatted(Terminal.ranges(waiting), site));
    }
    if (before.site(site).filter(it -> !it.isRemoved()).isPresent()) {
      try (ViewqClient client = cluster.client()) {
        UnfinishedTasks.requireNone(client, before, site);
      }
    }
  }

  @Override
  void describe(PrintWriter out, Topology plan) {
    if (!SiteLoss.reseatedGroups(before, plan).isEmpty()) {
      out.printf("%n%s%n", risk(plan));
    }
  }

  private List<Integer> strandedOthers(Topology plan) {
    return SiteLoss.reseatedGroups(before, plan).stream().filter(it -> !own.contains(it)).toList();
  }

  private String risk(Topology plan) {
    List<Integer> others = strandedOthers(plan);
    return """
    All tasks, queues and events of %s are given up: groups %s begin again, empty.
    If the site is only cut off, it goes on giving out tasks until it reaches another.\
    """
            .formatted(site, Terminal.ranges(own))
        + (others.isEmpty()
            ? ""
            : "%nGroups %s lose the replicas that they have there, which are most, and will need 'viewq recover'."
                .formatted(Terminal.ranges(others)));
  }

  @Override
  void rehearse(DirectoryClient directory, MapPage plan) throws IOException, InterruptedException {
    if (!SiteLoss.reseatedGroups(before, plan.map()).isEmpty()) {
      loss.accept(site, risk(plan.map()), health, directory, output.progress());
    }
  }

  @Override
  void follow(DirectoryClient directory, MapPage made) throws IOException, InterruptedException {
    Topology map = made.map();
    List<Integer> owing = map.dataGroups().filter(it -> map.group(it).owesEra()).boxed().toList();
    if (discards) {
      beginAgain(owing.stream().filter(own::contains).toList(), map.version());
    }
    List<Integer> others = strandedOthers(map);
    if (!others.isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "%s is being removed, but groups %s had lost their majority with it. Run 'viewq recover' for those, and then 'viewq cluster wait'"
              .formatted(site, Terminal.ranges(others)));
    }
    super.follow(directory, made);
  }

  /** The recovery is that of {@code viewq recover --start-empty}, for these groups alone. */
  private void beginAgain(List<Integer> groups, long version) throws InterruptedException {
    List<Integer> left =
        new ReseatedGroups(
                groups,
                version,
                /* mayStartEmpty= */ groups,
                /* holders= */ Map.of(),
                /* positions= */ Map.of())
            .recover(() -> cluster.reach(output), output.progress())
            .groups();
    if (!left.isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "%s is being removed, but groups %s do not serve yet. See 'viewq status', and run this again"
              .formatted(site, Terminal.ranges(left)));
    }
  }

  @Override
  String achievement(Topology settled) {
    if (!settled.stayingAt(site).isEmpty()) {
      throw new CommandException(
          ExitCode.REFUSED, "a later change has kept %s; see 'viewq cluster show'".formatted(site));
    }
    return "Removed %s. Stop its nodes, and delete their directories and their data."
            .formatted(site)
        + (discards && !own.isEmpty()
            ? "%nIts zones give no task out until 'viewq resume --site %s --old-nodes-stopped'."
                .formatted(site)
            : "");
  }
}
