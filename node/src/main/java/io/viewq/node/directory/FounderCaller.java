package io.viewq.node.directory;

import io.viewq.cluster.config.Origin;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.util.Collection;
import java.util.function.Function;

/**
 * Keeps an added node calling at a founder's first address. If the first nodes are installed anew
 * from their first files, nothing else can tell them that the cluster lives on elsewhere.
 */
final class FounderCaller implements DirectoryLinks.Outcome {
  static final int PERIOD_MILLIS = 250;

  /** So many of the newest nodes call, whatever the size of the cluster. */
  private static final int POSTS = 5;

  private final NodeId self;
  private final Origin.Founder founder;
  private final DirectoryLinks links;
  private final Function<DirectoryLinks.Link, MapTreeLink> open;
  private boolean isDialling;
  private boolean callsSuccessor;

  FounderCaller(
      NodeId self,
      DirectoryLinks links,
      Origin.Founder founder,
      Function<DirectoryLinks.Link, MapTreeLink> open) {
    this.self = self;
    this.founder = founder;
    this.links = links;
    this.open = open;
  }

  /** No call is needed while there is a link to the member that has the founder's address. */
  void tick(Topology map, Collection<MapTreeLink> branches) {
    if (isDialling || !isOnDuty(map)) {
      return;
    }
    Member present =
        map.nodes().reversed().stream()
            .filter(member -> member.address().overlaps(founder.address()))
            .findFirst()
            .orElse(null);
    if (present != null
        && (present.node().equals(self)
            || branches.stream().map(MapTreeLink::peer).anyMatch(present.node()::equals))) {
      return;
    }

    isDialling = true;
    callsSuccessor = present != null && !callsSuccessor;
    if (present != null && callsSuccessor) {
      links.dialSilently(present.node(), present.address(), this);
    } else {
      links.dialSilently(founder.node(), founder.address(), this);
    }
  }

  @Override
  public void connected(DirectoryLinks.Link link) {
    isDialling = false;
    callsSuccessor = false;
    var _ = open.apply(link);
  }

  /** A founder that has been removed is refused here, but it has had the call by then. */
  @Override
  public void failed() {
    isDialling = false;
  }

  private boolean isOnDuty(Topology map) {
    return map.nodes().reversed().stream()
        .filter(member -> member.state() == Member.State.ACTIVE)
        .limit(POSTS)
        .anyMatch(member -> member.node().equals(self));
  }
}
