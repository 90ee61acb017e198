package io.viewq.cli.cluster;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.nodes.Nodes;
import io.viewq.admin.nodes.OldGroup;
import io.viewq.admin.text.Terminal;
import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.SplitLineage;
import io.viewq.cluster.topology.Topology;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * The {@link WorkSincePromotion} as the replicas that an undoing has fenced show it. Only then can
 * they confirm no more, and until the undoing's era has begun, it can be taken back at no loss.
 *
 * @param map has the undoing
 * @param serving the groups that served just before it, whose replicas must therefore answer
 */
record LateWork(String site, Topology map, List<Integer> serving) {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration POLL = Duration.ofMillis(100);

  /** Returns no group if the last promotion undoes none, or its old side is lost. */
  List<Integer> groupsWithAny(Nodes nodes) throws InterruptedException {
    if (earlierFences().isEmpty()) {
      return List.of();
    }
    return awaitFenced(nodes).stream()
        .filter(old -> map.group(old.group()).owesEra() && !old.isMajorityUnread())
        .filter(old -> undoneIn(old.group()).stream().anyMatch(old::mayHaveChangedTasksSince))
        .map(OldGroup::group)
        .toList();
  }

  private List<OldGroup> awaitFenced(Nodes nodes) throws InterruptedException {
    Instant deadline = Instant.now().plus(PATIENCE);
    while (true) {
      List<OldGroup> groups = OldGroup.allOf(KeptPositions.fencesIn(map, site), map, nodes);
      List<Integer> unread =
          groups.stream()
              .filter(it -> serving.contains(it.group()) && it.isMajorityUnread())
              .map(OldGroup::group)
              .toList();
      if (unread.isEmpty()) {
        return groups;
      } else if (Instant.now().isAfter(deadline)) {
        throw new CommandException(
            ExitCode.UNAVAILABLE,
            "the undoing is unfinished, since most nodes that served groups %s have not said that they have stopped, and may have confirmed more. Start them or mend the link to them, and run this again"
                .formatted(Terminal.ranges(unread)));
      }
      Thread.sleep(POLL);
    }
  }

  /** Returns those of the promotions before the last, the newest first. */
  private List<Fence> earlierFences() {
    return Fences.of(map, site).reversed().stream()
        .filter(Fence::keepsData)
        .skip(KeptPositions.fencesIn(map, site).size())
        .toList();
  }

  /**
   * Returns the group's earlier promotions, back to the last that is known to have begun. Later
   * ones may be left from commands that were interrupted. A group that has been split off since
   * goes on in its ancestor's positions.
   */
  private List<Fence.Group> undoneIn(int group) {
    List<Fence.Group> all =
        SplitLineage.of(map, group).line().reversed().stream()
            .flatMap(it -> earlierFences().stream().flatMap(fence -> fence.group(it).stream()))
            .toList();
    long unbegun = all.stream().takeWhile(it -> it.keptTo() == Fence.UNKNOWN).count();
    return all.stream().limit(unbegun + 1).toList();
  }
}
