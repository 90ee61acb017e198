package io.viewq.cli.operate;

import static io.viewq.admin.CommandException.usage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.viewq.admin.ClusterException;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.connect.Reached;
import io.viewq.admin.map.FiledMaps;
import io.viewq.admin.nodes.Health;
import io.viewq.admin.nodes.HiddenNodes;
import io.viewq.admin.nodes.MapSpread;
import io.viewq.admin.nodes.Nodes;
import io.viewq.admin.nodes.Recovery;
import io.viewq.admin.nodes.RecoveryPlan;
import io.viewq.api.backend.Awaited;
import io.viewq.cli.options.ClusterOptions;
import io.viewq.cli.text.Output;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code viewq recover}. */
@Command(
    name = "recover",
    description = "Restarts waiting groups from the disks that are left, which can lose data.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class RecoverCommand implements Callable<Integer> {
  private static final String RISK =
      """

      These groups cannot show that the disks they can reach hold all that was acknowledged.
      Bringing the missing nodes back, with their disks, ends the wait with nothing lost.
      So does restarting any node that has a wrong --data, or whose disk is not mounted.

      Recovering makes them go on from the newest log that they can reach, and from none older than
      is listed. If a newer one is on a missing node, its operations are lost for good: completed
      tasks can come back, and so can one that a device is carrying out. So all sessions end, and no
      task is given out until you have checked the floor and run 'viewq resume'.
      The log's last operations are left out and listed, unless a majority is known to have had them.
      A revocation that only the missing nodes know holds again once one of them is back.
      Make sure first that the missing nodes are stopped, and not just cut off.
      """;
  private static final String NO_MAJORITY =
      "recovery needs a majority of each group's nodes to be running, if only with empty disks."
          + " One that is being removed or replaced counts, and its successor does not. Start more"
          + " of them, and run this again.";
  private static final String DIRECTORY_FIRST =
      "a group is recovered only with the directory's leave, and that does not serve, so nothing was"
          + " changed. Start most of its nodes, if only with empty disks, or mend the link to them, and"
          + " run this again.";
  private static final String STUCK =
      "the recovery has got no further; the table says what each group waits for. A group goes on"
          + " only from the log that was listed or a newer one, and only while most of its nodes"
          + " reach each other. Check those nodes and their link to the directory, and run this"
          + " again.";
  private static final String SET_ASIDE =
      "If the group that was split has been recovered to before that, its nodes keep those tasks in"
          + " set-aside/, but none that answers lists them. Start those nodes, or see docs/operating/moving-zones.md.";

  private static final Duration DIRECTORY_PATIENCE = Duration.ofSeconds(20);

  private final BufferedReader answers =
      new BufferedReader(new InputStreamReader(System.in, UTF_8));

  @Mixin private ClusterOptions cluster;
  @Mixin private Output output;
  @Mixin private AbsentGroups absentGroups;

  @Option(names = "--yes", description = "Accept the risk without being asked.")
  private boolean confirmed;

  @Option(
      names = "--start-empty",
      description =
          "Also restart the groups of which no node that answers has any data. All their tasks are lost.")
  private boolean mayStartEmpty;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Reached reached = cluster.reach(output);
    planAndRecover(
        reached, FiledMaps.of(cluster.directory(), reached.map().getClusterId(), output::warn));
    return ExitCode.OK.number();
  }

  private void planAndRecover(Reached reached, FiledMaps filed)
      throws IOException, InterruptedException {
    PrintWriter out = output.progress();
    try (Nodes nodes = Nodes.of(reached)) {
      RecoveryPlan plan = nodes.planRecovery();
      Health health = plan.health();
      // A recovery would go on without the logs of a node that runs.
      HiddenNodes.requireNone(nodes, health);
      requireNoStoppedReplica(health);
      if (health.waiting().stream().allMatch(Health.Group::awaitsDirectory)) {
        if (!health.waiting().isEmpty()) {
          throw new CommandException(ExitCode.UNAVAILABLE, noDirectory(plan, health));
        }
        if (nodes.refuseForLackOfAMap(health)) {
          throw new CommandException(
              ExitCode.UNAVAILABLE,
              "no zone's group needs a recovery, but " + HealthText.NO_MAP + ".");
        }
        if (filed.knowMoreThan(plan.map())) {
          output.warn(
              "the maps under --cluster know more than the nodes; give them those with 'viewq cluster recover'");
        }
        String hint =
            (health.directory().serves()
                    ? ""
                    : " For the directory, which does not, see 'viewq cluster recover'.")
                + (health.quarantined().isEmpty() ? "" : " Some still wait for 'viewq resume'.");
        output.print(
            health,
            words ->
                words.println("Every zone's group serves, so there is nothing to recover." + hint));
        LeftOutList.print(nodes, health, out);
        return;
      }
      HealthText.likeGroups(out, health, health.waiting());
      CopiesElsewhere copies = new CopiesElsewhere(plan);
      copies.hintAtStandbys(out);
      if (plan.steps().isEmpty()) {
        throw new CommandException(ExitCode.UNAVAILABLE, whyLeftOut(plan));
      }
      out.println();
      RecoveryText.print(plan, out);
      requireHistoryKept(plan);
      copies.requireNoOldDataPassedOver();
      if (!plan.recoversDirectory() && !health.directory().serves()) {
        throw new CommandException(ExitCode.UNAVAILABLE, DIRECTORY_FIRST);
      }
      LevelForRecovery level = new LevelForRecovery(health);
      level.explain(/* lostSite= */ "", absentGroups.hasConsent(), out);
      out.println(RISK);
      requireConsentToStartEmpty(plan, out);
      if (filed.knowMoreThan(plan.map())) {
        // A recovered group would serve as soon as the directory did, before that had those maps.
        out.println(
            "The maps under --cluster know more than the nodes, so the directory comes first.");
        requireConfirmation(out);
        try (DirectoryClient directory = directoryOf(reached)) {
          filed.leaveForRecovery(directory, plan.map());
        }
        recoverDirectory(nodes, plan.forDirectoryAlone(), out);
        goOnToGroups(filed.knowMoreThan(remindDirectory(reached, filed, plan.map())), out);
        return;
      }
      try (DirectoryClient directory = directoryOf(reached)) {
        absentGroups.requireConsent(plan, directory, out);
      }
      requireConfirmation(out);
      if (plan.recoversDirectory()) {
        recoverDirectory(nodes, plan.forDirectoryAlone(), out);
      }
      try (DirectoryClient directory = directoryOf(reached)) {
        level.raise(directory);
      }
      recover(nodes, plan.withoutDirectory(), out);
    }
  }

  private void goOnToGroups(boolean lacksSome, PrintWriter out)
      throws IOException, InterruptedException {
    out.printf("%nThe directory serves.%n%n");
    try {
      if (lacksSome) {
        absentGroups.requireConsentToForget();
      }
      planAndRecover(cluster.reach(output), new FiledMaps(List.of()));
    } catch (CommandException e) {
      // That code would say that nothing has changed.
      throw e.exitCode() == ExitCode.USAGE
          ? new CommandException(
              ExitCode.UNAVAILABLE,
              "the directory is recovered. As for the rest, " + e.getMessage())
          : e;
    }
  }

  private static void recoverDirectory(Nodes nodes, RecoveryPlan plan, PrintWriter out)
      throws InterruptedException {
    Recovery recovery = new Recovery(nodes, plan, out);
    Health now = recovery.run();
    if (!plan.isDone(now)) {
      throw new CommandException(
          ExitCode.UNAVAILABLE, whyUnfinished(nodes, plan, now, recovery.refusals()));
    }
  }

  private static DirectoryClient directoryOf(Reached reached) {
    return new DirectoryClient(
        List.of(reached.contact()), reached.credentials(), DIRECTORY_PATIENCE);
  }

  private static Topology remindDirectory(Reached reached, FiledMaps filed, Topology map)
      throws IOException, InterruptedException {
    try (DirectoryClient directory = directoryOf(reached)) {
      Topology reminded = filed.remind(directory, map);
      var _ = MapSpread.nodesWithout(reminded.version(), reached);
      return reminded;
    } catch (DirectoryClient.Refusal | ClusterException e) {
      throw new CommandException(
          ExitCode.FAILED,
          "the directory has not taken the maps under --cluster, so no zone's group was recovered: "
              + e.getMessage());
    }
  }

  /** Goes on to the groups that were postponed, with a table and a confirmation of their own. */
  private void recover(Nodes nodes, RecoveryPlan plan, PrintWriter out)
      throws IOException, InterruptedException {
    Recovery recovery = new Recovery(nodes, plan, out);
    Health now = recovery.run();
    if (plan.isDone(now) && !plan.postponed().isEmpty()) {
      RecoveryPlan next = recovery.planPostponed();
      now = next.health();
      if (!next.steps().isEmpty()) {
        out.printf("%nThe groups that were split off can now be recovered too.%n%n");
        RecoveryText.print(next, out);
        out.println();
        if (isConfirmed(out)) {
          recover(nodes, next, out);
          return;
        }
      }
    }
    Health recovered = now.withoutCutOff();
    output.print(recovered, words -> HealthText.summary(words, recovered));
    LeftOutList.print(nodes, recovered, out);
    if (!recovered.quarantined().isEmpty()) {
      RecoveryText.printNextSteps(plan.map(), recovered.quarantined(), out);
    }
    if (!recovered.waiting().isEmpty() || !plan.isDone(recovered)) {
      HealthText.likeGroups(out, recovered, recovered.waiting(), recovered.directory());
      throw new CommandException(
          ExitCode.UNAVAILABLE, whyUnfinished(nodes, plan, recovered, recovery.refusals()));
    }
  }

  private static void requireNoStoppedReplica(Health health) {
    for (Health.Group group : health.waiting()) {
      if (group.notReady().stream().anyMatch(it -> it.awaited() == Awaited.MENDED_PROGRAM)) {
        throw new CommandException(
            ExitCode.UNAVAILABLE,
            "group %d has a replica that has stopped, and a recovery would go on without its log. See 'viewq status', and 'A stopped replica' in docs/operating/recovery.md."
                .formatted(group.group()));
      }
    }
  }

  private static String whyUnfinished(
      Nodes nodes, RecoveryPlan plan, Health now, List<String> refusals) {
    if (refusals.isEmpty()
        && !now.waiting().isEmpty()
        && now.waiting().stream().allMatch(Health.Group::awaitsDirectory)) {
      return noDirectory(plan, now);
    }
    if (plan.isDone(now)) {
      return whyLeftOut(nodes.planRecovery());
    }

    return refusals.isEmpty() ? STUCK : String.join(". ", refusals) + ".";
  }

  private static String noDirectory(RecoveryPlan plan, Health now) {
    return ("no zone's group needs a recovery now, but %s will serve only once the directory has answered."
            + " Start most of the directory's nodes with their data, or mend the link to them; or, if"
            + " that data is lost, run 'viewq cluster recover'. The groups then serve by themselves.")
        .formatted(plan.describe(now.waiting().stream().map(Health.Group::group).toList()));
  }

  private static String whyLeftOut(RecoveryPlan present) {
    if (!present.withoutMajority().isEmpty()) {
      return noMajority(present)
          + (present.postponed().isEmpty()
              ? ""
              : " Until then, %s cannot be started empty: the groups from before the split may have those tasks."
                  .formatted(present.describe(present.postponed())));
    }
    if (!present.beingCopied().isEmpty()) {
      return "a node is still making what may be the last copy of %s, or does not answer GET /v1/node/set-aside. Run this again in a while, without --start-empty."
          .formatted(present.describe(present.beingCopied()));
    }
    if (!present.postponed().isEmpty()) {
      return "a split made %s, whose tasks may be left only in the group that was split. That group hands them over once it serves, so run this again then, without --start-empty."
          .formatted(present.describe(present.postponed()));
    }
    List<Integer> lost = present.lostChildren();
    return lost.isEmpty()
        ? "some groups were not part of this recovery. Run this again to see what is left."
        : "a split made %s, whose own nodes have no data. %s"
            .formatted(present.describe(lost), SET_ASIDE);
  }

  private static String noMajority(RecoveryPlan plan) {
    List<NodeId> displaced = plan.displacedFrom(plan.health());
    return displaced.isEmpty()
        ? NO_MAJORITY
        : NO_MAJORITY
            + " To start one of %s, first give its successor another port with 'viewq cluster replace'."
                .formatted(displaced);
  }

  private static void requireHistoryKept(RecoveryPlan plan) {
    List<RecoveryPlan.Step> steps =
        plan.steps().stream().filter(RecoveryPlan.Step::prefersBackupToHistory).toList();
    if (!steps.isEmpty()) {
      throw usage(
          "%s would go back to a backup, though other nodes have what has happened since the cluster began, so nothing was changed. Start %s on an empty data directory, and run this again. To go back to a backup, make a new cluster with 'viewq init --for-restore'."
              .formatted(
                  plan.describe(steps.stream().map(RecoveryPlan.Step::group).toList()),
                  steps.stream()
                      .map(step -> step.newest().node().name())
                      .distinct()
                      .collect(joining(", "))));
    }
  }

  private void requireConsentToStartEmpty(RecoveryPlan plan, PrintWriter out) {
    if (plan.withoutData().contains(plan.directory())) {
      out.printf("The directory holds no tasks. It goes on from the nodes' newest map.%n%n");
    }
    List<Integer> emptied =
        plan.withoutData().stream().filter(it -> it != plan.directory()).toList();
    if (emptied.isEmpty()) {
      return;
    }
    String groups = plan.describe(emptied);
    if (!mayStartEmpty) {
      throw usage(
          "no node that answers has any data of "
              + groups
              + ", so nothing was changed. Check each node's --data and its mount, bring back the"
              + " missing nodes, or restore a backup. Only to give up every task that was there,"
              + " add --start-empty."
              + hintAtSetAside(plan, emptied));
    }
    out.printf("All that was in %s will be given up.%n%n", groups);
  }

  private static String hintAtSetAside(RecoveryPlan plan, List<Integer> emptied) {
    List<Integer> children = emptied.stream().filter(plan::isSplitOff).toList();
    return children.isEmpty()
        ? ""
        : " A split made %s. %s".formatted(plan.describe(children), SET_ASIDE);
  }

  private void requireConfirmation(PrintWriter out) throws IOException {
    if (!isConfirmed(out)) {
      throw usage("not confirmed, so nothing was changed");
    }
  }

  private boolean isConfirmed(PrintWriter out) throws IOException {
    if (confirmed) {
      return true;
    }
    out.print("Type 'recover' to go on: ");
    out.flush();
    String answer = answers.readLine();
    return answer != null && answer.strip().equals("recover");
  }
}
