package io.viewq.cli.operate;

import static io.viewq.admin.CommandException.usage;

import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.connect.Reached;
import io.viewq.admin.nodes.Health;
import io.viewq.admin.nodes.Nodes;
import io.viewq.admin.nodes.RecoveryPlan;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Site;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.UnheardNodes;
import io.viewq.group.NodeId;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/**
 * The consent to let groups serve on a recovered directory's word while other groups cannot be
 * asked. Those may be the only ones to know that a token is revoked, or that a zone has moved.
 */
public final class AbsentGroups {
  private static final String RISK =
      " cannot be asked, and may know what the recovered directory has forgotten. Until one of"
          + " their nodes is back, a revoked token can work again, and a zone that has moved there"
          + " can be served here too. You must then choose between the two sides."
          + " A group that has moved to absent nodes, and is listed to be recovered, loses what they hold.";

  @Option(
      names = "--without-absent-groups",
      description =
          "Go on though groups that cannot be asked may know of revocations, sites or moves that the directory has lost, or miss the rise to level 3.")
  private boolean hasConsent;

  boolean hasConsent() {
    return hasConsent;
  }

  /** For a directory that could not take back all that the operator's files know. */
  void requireConsentToForget() {
    if (!hasConsent) {
      throw usage(
          "the directory still lacks groups or nodes that the maps under --cluster know of, so no zone's group was recovered. Upgrade the nodes, or add --without-absent-groups, with which a zone can get two owners.");
    }
  }

  /** For a recovery of the directory alone. */
  public void requireConsent(Reached cluster, PrintWriter out) {
    try (Nodes nodes = Nodes.of(cluster)) {
      RecoveryPlan plan = nodes.planRecovery();
      requireConsent(plan, unheardIn(plan.map()), /* recoversGroups= */ false, out);
    }
  }

  void requireConsent(RecoveryPlan plan, DirectoryClient directory, PrintWriter out)
      throws InterruptedException {
    requireConsent(
        plan,
        unheard(plan, directory),
        plan.steps().stream().anyMatch(it -> it.group() != plan.directory()),
        out);
  }

  /**
   * A recovered directory serves some seconds before it makes the map that marks the unheard nodes.
   * It answers an empty change only with that map. Without an answer, any node may be unheard.
   */
  private static Predicate<NodeId> unheard(RecoveryPlan plan, DirectoryClient directory)
      throws InterruptedException {
    if (!plan.health().directory().serves() || absent(plan, _ -> true).isEmpty()) {
      return unheardIn(plan.map());
    }
    try {
      return unheardIn(directory.propose(Proposal.of(new MapChange.Drain(List.of()))).map());
    } catch (IOException _) {
      return _ -> true;
    }
  }

  private static Predicate<NodeId> unheardIn(Topology map) {
    return UnheardNodes.in(map)::contains;
  }

  private static List<Integer> absent(RecoveryPlan plan, Predicate<NodeId> isUnheard) {
    return Stream.concat(
            plan.withoutMajority().stream()
                .filter(
                    group ->
                        plan.recoversDirectory()
                            || plan.map().replicasOf(group).stream().anyMatch(isUnheard)),
            mayHaveMovedAway(plan, isUnheard))
        .toList();
  }

  private void requireConsent(
      RecoveryPlan plan, Predicate<NodeId> isUnheard, boolean recoversGroups, PrintWriter out) {
    if (recoversGroups && (plan.recoversDirectory() || plan.map().directoryEra() > 0)) {
      // No answer can show such a site, so only the operator can rule it out.
      out.printf(
          "The directory's map is a recovered one, and has %s. If the cluster has a further site, or"
              + " a move that 'viewq cluster show' lacks, its nodes may be serving zones that these groups"
              + " will take for their own. Then stop those nodes, or mend the link to them, first.%n%n",
          plan.map().openSites().isEmpty()
              ? "no site"
              : "the sites " + plan.map().openSites().stream().map(Site::name).toList());
    }
    List<Integer> absent = absent(plan, isUnheard);
    // Any other group goes by its own log.
    boolean isWordAwaited =
        recoversGroups || plan.health().groups().stream().anyMatch(Health.Group::awaitsDirectory);
    if (absent.isEmpty() || !isWordAwaited) {
      return;
    }
    String risk = plan.describe(absent) + RISK;
    if (!hasConsent) {
      throw usage(
          risk
              + " So no zone's group was recovered. Start those nodes or mend the link to them, or"
              + " add --without-absent-groups.");
    }
    out.printf("Note that %s%n%n", risk);
  }

  /** Returns the groups that would go on from old disks, though they may be whole elsewhere. */
  private static Stream<Integer> mayHaveMovedAway(RecoveryPlan plan, Predicate<NodeId> isUnheard) {
    List<String> running = plan.health().running();
    return plan.steps().stream()
        .map(RecoveryPlan.Step::group)
        .filter(
            group ->
                plan
                    .map()
                    .group(group)
                    .silentHeirs(node -> running.contains(node.toString()))
                    .stream()
                    .anyMatch(isUnheard));
  }
}
