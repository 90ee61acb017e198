package io.viewq.group.sequencer;

import io.viewq.group.Epoch;
import io.viewq.group.Invariant;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.local.Local;
import io.viewq.group.log.LogOutline;
import io.viewq.group.message.ReplicaReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicas that a sequencer deals with: itself, and a {@link Feed} to each other node that its
 * roster names or wishes for.
 */
final class ReplicaFeeds {
  /** A replica that has left is fed this much longer, to deliver what its clients wait for. */
  private static final long FAREWELL_MILLIS = 1_000;

  private final Local local;
  private final Epoch epoch;
  private final ReplicaProgress own;
  private final List<ReplicaProgress> all = new ArrayList<>();
  private final List<Feed> feeds = new ArrayList<>();

  /** The nodes of the latest view's lineup. */
  private List<NodeId> needed = List.of();

  private long unstableAt;

  /** Call it before the flush's view is appended. */
  ReplicaFeeds(Local local, View first, Map<NodeId, ReplicaReport> reports) {
    this.local = local;
    epoch = first.epoch();
    own = new ReplicaProgress(local, local.self());
    all.add(own);
    include(first, reports);
  }

  /** Starts to feed the nodes that are new in a view, which is about to be appended. */
  void include(View view, Map<NodeId, ReplicaReport> reports) {
    needed = view.lineup().nodes();
    unstableAt = local.awake().now();
    for (NodeId node : needed) {
      if (!node.equals(local.self()) && feedTo(node) == null) {
        startFeed(node, reports.get(node));
      }
    }
  }

  private void startFeed(NodeId node, @Nullable ReplicaReport report) {
    ReplicaProgress replica = new ReplicaProgress(local, node);
    long common = LogOutline.UNKNOWN;
    if (report != null) {
      replica.introduce(report);
      common = local.log().outline().resumePoint(report.log());
    }
    all.add(replica);
    feeds.add(
        new Feed(
            local, epoch, replica, common == LogOutline.UNKNOWN ? local.log().last() : common));
  }

  /** Runs the timers. The view that releases a member may need that member to become stable. */
  void tick(View latest) {
    all.forEach(ReplicaProgress::tick);
    int inStep = 0;
    for (ReplicaProgress replica : all) {
      inStep += replica.isInStep() && replica.votesIn(latest) ? 1 : 0;
    }
    for (Feed feed : feeds) {
      feed.tick(inStep < latest.lineup().majority());
    }
    if (latest.index() > local.log().stable()) {
      unstableAt = local.awake().now();
    } else if (all.size() > needed.size() && local.awake().since(unstableAt) > FAREWELL_MILLIS) {
      feeds.removeIf(feed -> !needed.contains(feed.replica().node()));
      all.removeIf(replica -> !needed.contains(replica.node()));
    }
  }

  ReplicaProgress own() {
    return own;
  }

  List<ReplicaProgress> all() {
    return all;
  }

  List<Feed> feeds() {
    return feeds;
  }

  /** Returns the replicas that have a seat in the latest view, in order of preference. */
  Stream<ReplicaProgress> seatedIn(View latest) {
    return latest.lineup().replicas().stream().map(this::of);
  }

  /** Returns a node of the latest view's lineup. */
  ReplicaProgress of(NodeId node) {
    return node.equals(local.self()) ? own : Invariant.present(feedTo(node)).replica();
  }

  @Nullable Feed feedTo(NodeId node) {
    for (Feed feed : feeds) {
      if (feed.replica().node().equals(node)) {
        return feed;
      }
    }
    return null;
  }

  /** Returns the index after which some replica that is waited for still needs the log. */
  long wantedIndex() {
    long wanted = local.log().stable();
    for (Feed feed : feeds) {
      if (feed.replica().isWaitedFor()) {
        wanted = Math.min(wanted, feed.wantedIndex());
      }
    }
    return wanted;
  }

  /**
   * Followers come first, in an order that spreads a rebuild over them; the sequencer is busier.
   */
  List<NodeId> donorsFor(NodeId receiver, View latest) {
    List<NodeId> donors = new ArrayList<>();
    for (NodeId node : latest.lineup().replicas()) {
      if (of(node).isInStep() && !node.equals(receiver) && !node.equals(local.self())) {
        donors.add(node);
      }
    }
    Collections.shuffle(donors, local.environment().random());
    donors.add(local.self());
    return donors;
  }
}
