package io.viewq.cli.cluster;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.nodes.ReseatedGroups;
import io.viewq.admin.text.Terminal;
import io.viewq.cli.options.NotEmpty;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Promotions;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Standby;
import io.viewq.cluster.topology.Topology;
import io.viewq.protocol.wire.QueueInfo;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code viewq standby promote}. */
@Command(
    name = "promote",
    description =
        "Has a lost site go on from its standby's copies. What those lack is missing, and no task is given out until 'viewq resume'.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class PromoteCommand extends DirectoryCommand {
  /** For the groups to tell the directory where their new era began. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  @Parameters(paramLabel = "SITE", converter = NotEmpty.class, description = "The lost site.")
  private String site;

  @Option(
      names = "--to",
      paramLabel = "SITE",
      converter = NotEmpty.class,
      description =
          "Where it is to serve. Default: at its standby's host. Its own name undoes a false alarm, or brings it home from a host that is lost.")
  private Optional<String> to;

  @Option(
      names = "--start-empty",
      description = "Begin the groups that have no copy empty. All their tasks are lost.")
  private boolean mayStartEmpty;

  @Option(
      names = "--force",
      description = "Undo a promotion although it has been resumed, and tasks were given out.")
  private boolean force;

  @Option(names = "--dry-run", description = "Only show what it would go on from.")
  private boolean dryRun;

  @Mixin private SiteLoss loss;

  @Override
  void run(DirectoryClient directory) throws IOException, InterruptedException {
    Topology before = MapCommands.newest(directory);
    if (before.level() < Standby.LEVEL) {
      throw new CommandException(
          ExitCode.REFUSED,
          "the cluster is at level %d, so no site has a standby".formatted(before.level()));
    }
    String place = to.or(() -> before.site(site).flatMap(Promotions::hostOf)).orElse(site);
    Optional<PromotionPlan> plan = PromotionPlan.make(directory, reached, before, site, place);
    if (plan.isEmpty()) {
      requirePromoted(before, place);
      finish(directory, before);
      return;
    }
    try (ViewqClient client = cluster.client()) {
      plan.get().requirePossible(client, mayStartEmpty, force);
    }
    if (dryRun) {
      output.print(
          plan.get().summary(),
          out -> {
            plan.get().print(out);
            out.printf("%n%s%nNothing was changed.%n", plan.get().risk());
          });
      return;
    }
    plan.get().print(output.progress());
    output.progress().println();
    loss.accept(site, plan.get().risk(), plan.get().health(), directory, output.progress());
    MapPage made = commit(directory, Proposal.of(plan.get().change()));
    updateMaps(made);
    finish(directory, made.map());
  }

  private void requirePromoted(Topology map, String place) {
    if (!Fences.keepsOldData(map, site)) {
      throw new CommandException(
          ExitCode.REFUSED,
          "%s is at %s already, and no promotion is under way, so nothing was changed. If %2$s is lost, name the site of its standby with --to"
              .formatted(site, place));
    }
  }

  /** Does what is left, also of a command that was killed. */
  private void finish(DirectoryClient directory, Topology promoted)
      throws IOException, InterruptedException {
    List<Fence.Group> groups =
        KeptPositions.fenceIn(promoted, site).map(Fence::groups).orElse(List.of());
    if (groups.isEmpty()) {
      conclude(
          promoted,
          "No group of %s has lost its majority, so nothing is missing. 'viewq cluster wait' shows their moves."
              .formatted(site));
      return;
    }
    List<Integer> owing =
        groups.stream().map(Fence.Group::group).filter(it -> promoted.group(it).owesEra()).toList();
    if (!dryRun) {
      requireAllServe(
          new ReseatedGroups(owing, promoted.version(), mayStartEmpty)
              .recover(() -> cluster.reach(output), output.progress()));
    }
    Topology map = dryRun ? promoted : awaitPositions(directory);
    List<QueueInfo> queues = queuesIn(map).queues();
    KeptPositions kept = KeptPositions.of(map, site, queues);
    boolean isQuarantined = !owing.isEmpty() || queues.stream().anyMatch(QueueInfo::getQuarantined);
    output.print(kept, out -> print(kept, isQuarantined, out));
  }

  private void requireAllServe(ReseatedGroups.Left left) {
    if (!left.withoutData().isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "%s is promoted, but no node that answers has any data of groups %s. Start the nodes that kept them, and run this again. Only to give up their tasks, add --start-empty"
              .formatted(site, Terminal.ranges(left.withoutData())));
    } else if (!left.groups().isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "%s is promoted, but groups %s do not serve yet. See 'viewq status', and run this again"
              .formatted(site, Terminal.ranges(left.groups())));
    }
  }

  private Topology awaitPositions(DirectoryClient directory)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(PATIENCE);
    while (true) {
      Topology map = MapCommands.newest(directory);
      Fence fence =
          KeptPositions.fenceIn(map, site)
              .orElseThrow(
                  () ->
                      new CommandException(
                          ExitCode.FAILED,
                          "the old data of %s has been discarded meanwhile".formatted(site)));
      if (fence.groups().stream().allMatch(it -> it.keptTo() != Fence.UNKNOWN)) {
        return map;
      } else if (Instant.now().isAfter(deadline)) {
        throw new CommandException(
            ExitCode.UNAVAILABLE,
            "%s is promoted, but some groups have not said how much they kept. See 'viewq status', and run this again"
                .formatted(site));
      }
      Thread.sleep(POLL.dividedBy(5));
    }
  }

  /** The positions matter more than the zones' names, so a failure here ends nothing. */
  private SiteQueues queuesIn(Topology map) {
    try (ViewqClient client = cluster.client()) {
      SiteQueues found = SiteQueues.of(client, map, site);
      if (!found.silent().isEmpty()) {
        output.warn(
            "groups %s did not list their zones".formatted(Terminal.ranges(found.silent())));
      }
      return found;
    } catch (ViewqException e) {
      output.warn("the zones are left out: " + e.getMessage());
      return new SiteQueues(List.of(), List.of());
    }
  }

  private void print(KeptPositions kept, boolean isQuarantined, PrintWriter out) {
    kept.print(out);
    out.printf("%s serves at %s. ", site, kept.servesAt());
    out.println(
        switch (kept.fence()) {
          case UNFENCED -> "Its old nodes are NOT fenced, and robots may be driving on their word.";
          case VOUCHED -> "An operator has said that its old nodes are stopped.";
          case CONFIRMED -> "Its old nodes are fenced.";
        });
    if (!isQuarantined) {
      return;
    }
    out.printf(
        "No task is given out before 'viewq resume --site %s%s'. Check the floor first, with 'viewq standby gap %1$s'.%n",
        site, kept.fence() == Fence.State.UNFENCED ? " --old-nodes-stopped" : "");
  }
}
