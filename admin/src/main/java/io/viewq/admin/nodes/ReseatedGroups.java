package io.viewq.admin.nodes;

import io.viewq.admin.connect.Reached;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.group.NodeId;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * Recovers groups that the directory has just given other seats, as {@code viewq recover} would,
 * and no others.
 *
 * @param version that of a map which has the new seats
 * @param mayStartEmpty those that begin empty if no seat has anything. Others are then left out
 * @param holders by group, the nodes whose data the operator was shown. It is left out unless one
 *     of them takes part with its data, or another node that has reached the position
 * @param positions by group, how far that data went, if that is known
 */
public record ReseatedGroups(
    List<Integer> groups,
    long version,
    List<Integer> mayStartEmpty,
    Map<Integer, List<String>> holders,
    Map<Integer, Long> positions) {
  /** For the groups' new nodes to hear of them, and to make replicas of their copies. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final Duration POLL = Duration.ofMillis(200);

  /**
   * The groups that have not begun their new era.
   *
   * @param withoutData those of them that were left out, since they would have had less than was
   *     allowed
   */
  public record Left(List<Integer> groups, List<Integer> withoutData) {}

  /**
   * Finds the cluster anew each time, since a survey goes by the seats in the map that it found.
   */
  public interface Finder {
    Reached reach() throws InterruptedException;
  }

  /** Goes on until the map shows that all have begun their new era, or no more can. */
  public Left recover(Finder cluster, PrintWriter progress) throws InterruptedException {
    Instant deadline = Instant.now().plus(PATIENCE);
    List<Integer> left = groups;
    List<Integer> withoutData = List.of();
    while (!withoutData.containsAll(left) && Instant.now().isBefore(deadline)) {
      try (Nodes nodes = Nodes.of(cluster.reach())) {
        RecoveryPlan plan = nodes.planRecovery();
        Topology map = plan.map();
        if (map.version() < version) {
          Thread.sleep(POLL);
          continue;
        }
        left =
            left.stream()
                .filter(it -> map.group(it).owesEra() || !plan.health().groupNumbered(it).serves())
                .toList();
        RecoveryPlan ready = plan.onlyFor(left.stream().filter(it -> isReady(plan, it)).toList());
        List<Integer> lacking =
            ready.steps().stream()
                .filter(it -> lacksData(it) && !hasHeir(it, nodes))
                .map(RecoveryPlan.Step::group)
                .toList();
        RecoveryPlan due =
            ready.onlyFor(left.stream().filter(it -> !lacking.contains(it)).toList());
        withoutData = lacking;
        if (due.steps().isEmpty()) {
          Thread.sleep(left.isEmpty() ? Duration.ZERO : POLL);
        } else if (due.isDone(new Recovery(nodes, due, progress).run())) {
          deadline = Instant.now().plus(PATIENCE);
        }
        if (!plan.onlyFor(left).beingCopied().isEmpty()) {
          deadline = Instant.now().plus(PATIENCE);
        }
      }
    }
    return new Left(left, withoutData);
  }

  private boolean lacksData(RecoveryPlan.Step step) {
    List<String> shown = holders.getOrDefault(step.group(), List.of());
    return !mayStartEmpty.contains(step.group())
        && step.sources().stream()
            .noneMatch(it -> it.hasData() && (shown.isEmpty() || shown.contains(it.node().name())));
  }

  /** A keeper that was being replaced may have passed its copy on since the operator saw it. */
  private boolean hasHeir(RecoveryPlan.Step step, Nodes nodes) {
    Long position = positions.get(step.group());
    List<NodeId> sources =
        step.sources().stream()
            .filter(RecoveryPlan.Source::hasData)
            .map(it -> TopologyJson.node(it.node().name()))
            .toList();
    return position != null
        && !sources.isEmpty()
        && HeldCopies.at(sources, nodes).of(step.group()).stream()
            .anyMatch(it -> sources.contains(it.node()) && it.position() >= position);
  }

  /**
   * A node that runs and has no replica yet may be making it from the best copy. A group that has
   * begun its era needs a new word for another recovery.
   */
  private static boolean isReady(RecoveryPlan plan, int group) {
    List<String> running = plan.health().running();
    return plan.map().group(group).owesEra()
        && plan.steps().stream()
            .filter(step -> step.group() == group)
            .anyMatch(
                step ->
                    plan.map().replicasOf(group).stream()
                        .map(Object::toString)
                        .noneMatch(seat -> running.contains(seat) && step.absent().contains(seat)));
  }
}
