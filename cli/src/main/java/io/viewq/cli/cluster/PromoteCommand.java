package io.viewq.cli.cluster;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.nodes.Nodes;
import io.viewq.admin.nodes.ReseatedGroups;
import io.viewq.admin.text.Terminal;
import io.viewq.cli.options.NotEmpty;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.MapChange;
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
      description =
          "Begin the groups empty for which the plan shows no copy. All their tasks are lost.")
  private boolean mayStartEmpty;

  @Option(
      names = "--force",
      description =
          "Undo a promotion although it has been resumed, the host has changed tasks since, or the last old disk may end in aborted operations.")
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
    PromotionPlan plan = PromotionPlan.make(directory, reached, before, site, place).orElse(null);
    if (plan == null) {
      requirePromoted(before, place);
      report(dryRun ? before : awaitPositions(directory), /* hasBegun= */ false);
      return;
    }
    plan.requirePossible(mayStartEmpty);
    requireSoundOldDisks(plan);
    requireNoWorkGivenUp(plan);
    if (dryRun) {
      output.print(
          plan.summary(),
          out -> {
            plan.print(out);
            out.printf("%n%s%nNothing was changed.%n", plan.risk(mayStartEmpty));
          });
      return;
    }
    plan.print(output.progress());
    output.progress().println();
    loss.accept(site, plan.risk(mayStartEmpty), plan.health(), directory, output.progress());
    requireNoWorkGivenUp(plan); // Producers went on while the operator was asked.
    carryOut(plan, directory);
  }

  /** Where the host no longer serves, a stale disk is the best that is left. */
  private void requireSoundOldDisks(PromotionPlan plan) throws InterruptedException {
    if (!plan.isUndo()) {
      return;
    }
    List<Integer> serving = plan.servingNumbers();
    List<Integer> groups;
    try (Nodes nodes = Nodes.of(reached)) {
      groups =
          plan.groupsWithDisks(
              (old, position) ->
                  serving.contains(old.group())
                      ? old.cannotVouchFor(position)
                      : !force && old.mayEndInAborted(position),
              nodes);
    }
    if (groups.stream().anyMatch(serving::contains)) {
      throw new CommandException(
          ExitCode.REFUSED,
          "most old disks of groups %s are missing, and the others lack confirmed operations, or end in some that may have been reported as aborted. So nothing was changed. Start the other old nodes with their data. Or go on where %s serves, bring the rest over with 'viewq standby gap %2$s', and go home with 'viewq standby discard' and 'viewq standby switch'"
              .formatted(Terminal.ranges(groups), site));
    } else if (!groups.isEmpty()) {
      throw new CommandException(
          ExitCode.REFUSED,
          "most old disks of groups %s are missing, and the others end in operations that may have been reported as aborted. So nothing was changed. Start the other old nodes with their data, or the nodes of %s. If all those are lost, restore a backup as docs/operating/losing-a-site.md says. Only to apply those operations all the same, add --force"
              .formatted(Terminal.ranges(groups), plan.before().site(site).orElseThrow().place()));
    }
  }

  private void requireNoWorkGivenUp(PromotionPlan plan) {
    if (!force && !plan.serving().isEmpty()) {
      try (ViewqClient client = cluster.client();
          Nodes nodes = Nodes.of(reached)) {
        new WorkSincePromotion(site, plan.before(), plan.serving()).requireNone(client, nodes);
      }
    }
  }

  private void requirePromoted(Topology map, String place) {
    if (!Fences.keepsOldData(map, site)) {
      throw new CommandException(
          ExitCode.REFUSED,
          "%s is at %s already, and no promotion is under way, so nothing was changed. If %2$s is lost, name the site of its standby with --to"
              .formatted(site, place));
    }
  }

  private void carryOut(PromotionPlan plan, DirectoryClient directory)
      throws IOException, InterruptedException {
    Topology promoted = reseat(plan, directory);
    if (KeptPositions.fenceIn(promoted, site).isEmpty()) {
      conclude(
          promoted,
          "No group of %s has lost its majority, so nothing is missing. 'viewq cluster wait' shows their moves."
              .formatted(site));
      return;
    } else if (!force) {
      turnBackForLateWork(plan, promoted, directory);
    }
    ReseatedGroups recovery = plan.recoveryIn(promoted, mayStartEmpty);
    report(begin(plan, recovery, directory), /* hasBegun= */ !recovery.groups().isEmpty());
  }

  private Topology reseat(PromotionPlan plan, DirectoryClient directory)
      throws IOException, InterruptedException {
    if (!plan.isNew()) {
      return plan.before();
    }
    MapPage made = commit(directory, Proposal.of(plan.change()));
    updateMaps(made);
    return made.map();
  }

  /** Returns the map that shows what the groups have kept. */
  private Topology begin(PromotionPlan plan, ReseatedGroups recovery, DirectoryClient directory)
      throws IOException, InterruptedException {
    requireAllServe(recovery, recovery.recover(() -> cluster.reach(output), output.progress()));
    Topology map = awaitPositions(directory);
    Optional<MapChange> dating =
        KeptPositions.fenceIn(map, site)
            .filter(it -> it.version() <= recovery.version())
            .flatMap(plan::datingOf);
    return dating.isEmpty() ? map : commit(directory, Proposal.of(dating.get())).map();
  }

  /** The side that an undoing leaves confirms writes until it hears of that. */
  private void turnBackForLateWork(PromotionPlan plan, Topology undone, DirectoryClient directory)
      throws IOException, InterruptedException {
    List<Integer> groups;
    try (Nodes nodes = Nodes.of(reached)) {
      groups = new LateWork(site, undone, plan.servingNumbers()).groupsWithAny(nodes);
    }
    if (groups.isEmpty()) {
      return;
    }
    String place = KeptPositions.fenceIn(undone, site).orElseThrow().place();
    requireNoneBegun(undone, groups, place);
    output.progress().printf("%s has confirmed more meanwhile, so %s stays there.%n", place, site);
    PromotionPlan back =
        PromotionPlan.make(directory, cluster.reach(output), undone, site, place).orElseThrow();
    back.requirePossible(/* mayStartEmpty= */ false);
    var _ =
        begin(
            back, back.recoveryIn(reseat(back, directory), /* mayStartEmpty= */ false), directory);
    throw new CommandException(
        ExitCode.REFUSED,
        "groups %s confirmed changes of tasks just before the undoing, so that was taken back. %s serves at %s with nothing lost, but its sessions have ended. %s"
            .formatted(Terminal.ranges(groups), site, place, WorkSincePromotion.waysOn(site)));
  }

  /** Turning back takes all groups, and would give up what such a one has confirmed since. */
  private void requireNoneBegun(Topology undone, List<Integer> withLateWork, String place) {
    List<Integer> begun =
        KeptPositions.groupsIn(undone, site).stream()
            .map(Fence.Group::group)
            .filter(it -> !undone.group(it).owesEra())
            .toList();
    if (!begun.isEmpty()) {
      throw new CommandException(
          ExitCode.REFUSED,
          "groups %s have confirmed changes of tasks at %s, and do not serve yet. The undoing cannot be taken back, since groups %s have gone on from it. Add --force to finish it, and then bring that work over with 'viewq standby gap %s --export DIR'"
              .formatted(Terminal.ranges(withLateWork), place, Terminal.ranges(begun), site));
    }
  }

  private void report(Topology map, boolean hasBegun) {
    List<QueueInfo> queues = queuesIn(map).queues();
    KeptPositions kept = KeptPositions.of(map, site, queues);
    boolean isQuarantined = hasBegun || queues.stream().anyMatch(QueueInfo::getQuarantined);
    output.print(kept, out -> print(kept, isQuarantined, out));
  }

  private void requireAllServe(ReseatedGroups recovery, ReseatedGroups.Left left) {
    List<String> gone =
        left.withoutData().stream()
            .flatMap(it -> recovery.holders().getOrDefault(it, List.of()).stream())
            .distinct()
            .toList();
    if (!gone.isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "%s is promoted, but groups %s have not begun, since the copies that were shown are out of reach. Start %s, and run this again. If they are lost, running it again shows what is left, and asks anew"
              .formatted(site, Terminal.ranges(left.withoutData()), String.join(", ", gone)));
    } else if (!left.withoutData().isEmpty()) {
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
      List<Fence.Group> groups = KeptPositions.groupsIn(map, site);
      if (groups.isEmpty()) {
        throw new CommandException(
            ExitCode.FAILED, "the old data of %s has been discarded meanwhile".formatted(site));
      } else if (groups.stream().allMatch(it -> it.keptTo() != Fence.UNKNOWN)) {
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
    out.printf("It has no standby until 'viewq standby discard %s'.%n", site);
    if (!isQuarantined) {
      return;
    }
    out.printf(
        "No task is given out before 'viewq resume --site %s%s'. Check the floor first, with 'viewq standby gap %1$s'.%n",
        site, kept.fence() == Fence.State.UNFENCED ? " --old-nodes-stopped" : "");
  }
}
