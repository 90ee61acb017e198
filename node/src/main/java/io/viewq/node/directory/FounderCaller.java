package io.viewq.node.directory;

import io.viewq.cluster.config.Origin;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.loop.IoLoop;
import io.viewq.node.peer.Dialer;
import io.viewq.node.peer.PeerConnection;
import io.viewq.node.peer.PeerIdentity;
import io.viewq.node.peer.Purpose;
import java.util.Collection;
import java.util.function.Function;

/**
 * Keeps an added node calling at a founder's first address. If the first nodes are installed anew
 * from their first files, nothing else can tell them that the cluster lives on elsewhere.
 */
final class FounderCaller implements Dialer.Outcome {
  static final int PERIOD_MILLIS = 250;

  /** So many of the newest nodes call, whatever the size of the cluster. */
  private static final int POSTS = 5;

  private final NodeId self;
  private final Origin.Founder founder;
  private final Dialer dialer;
  private final Function<PeerConnection, MapTreeLink> open;
  private boolean isDialling;
  private boolean callsSuccessor;

  FounderCaller(
      PeerIdentity identity,
      IoLoop loop,
      Origin.Founder founder,
      Function<PeerConnection, MapTreeLink> open) {
    this.self = identity.self();
    this.founder = founder;
    this.dialer = Dialer.silent(identity, Purpose.DIRECTORY, loop);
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
      dialer.dial(present.node(), this);
    } else {
      dialer.dial(founder.node(), founder.address(), this);
    }
  }

  @Override
  public void connected(PeerConnection connection) {
    isDialling = false;
    callsSuccessor = false;
    var _ = open.apply(connection);
  }

  /** A founder that has been removed is refused here, but it has had the call by then. */
  @Override
  public void failed(boolean refused) {
    isDialling = false;
  }

  private boolean isOnDuty(Topology map) {
    return map.nodes().reversed().stream()
        .filter(member -> member.state() == Member.State.ACTIVE)
        .limit(POSTS)
        .anyMatch(member -> member.node().equals(self));
  }
}
