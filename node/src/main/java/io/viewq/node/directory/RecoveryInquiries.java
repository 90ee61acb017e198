package io.viewq.node.directory;

import static java.util.stream.Collectors.toMap;

import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Each {@link RecoveryInquiry} that is under way at this node. It is for the directory's thread.
 */
final class RecoveryInquiries {
  /** An operator's command has one at a time. More are refused. */
  private static final int MAX_OPEN = 16;

  private final NodeId self;
  private final Clock clock;
  private final Map<Long, RecoveryInquiry> open = new HashMap<>();
  private Topology followed;
  private long lastId;

  RecoveryInquiries(NodeId self, Clock clock, Topology followed) {
    this.self = self;
    this.clock = clock;
    this.followed = followed;
  }

  /** Notes the map that this node's replicas have been told. */
  void follow(Topology saved) {
    followed = saved;
  }

  /** {@code directory} passes a proposal on, and completes the verdict on this thread. */
  void begin(
      List<Integer> groups,
      Function<Proposal, CompletableFuture<ProposalResult>> directory,
      CompletableFuture<Map<Integer, String>> obstacles) {
    if (open.size() >= MAX_OPEN) {
      String why = "too many recoveries are being ordered at once. Run only one";
      obstacles.complete(groups.stream().collect(toMap(group -> group, _ -> why)));
      return;
    }
    RecoveryInquiry inquiry =
        new RecoveryInquiry(++lastId, self, groups, clock.monotonicMillis(), obstacles);
    open.put(lastId, inquiry);
    var _ = directory.apply(Proposal.of(new MapChange.Ask())).thenAccept(inquiry::take);
  }

  void heardHeld(long id, NodeId peer, BitSet groups) {
    RecoveryInquiry inquiry = open.get(id);
    if (inquiry != null) {
      inquiry.heardHeld(peer, groups);
    }
  }

  /** {@code call} is given the nodes that have yet to answer, to make links to them. */
  void tick(Collection<MapTreeLink> branches, Consumer<List<NodeId>> call) {
    open.values().removeIf(inquiry -> inquiry.conclude(followed, clock.monotonicMillis()));
    open.values().forEach(inquiry -> call.accept(inquiry.askHeirs(followed, branches)));
  }
}
