package io.viewq.node.host;

import io.viewq.cluster.topology.Promotions;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Checkpoint;
import io.viewq.node.directory.MapSource;
import io.viewq.state.NamedEra;
import io.viewq.state.validation.ValidRequest;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Notices clients that have met a later era of a group than this node has. The group may have been
 * promoted elsewhere while this node is cut off. To tell such a client that its session or cursor
 * is unknown would have it begin anew, on the old side. For any thread.
 */
final class LaterEras {
  /** Clients choose the eras, so there may be any number. */
  private static final int MOST_REMEMBERED = 1_000;

  private record Promotable(Topology map, BitSet groups) {}

  private final MapSource directory;

  /** By era, the question that was put to the directory once a client had named it. */
  private final Map<Long, Long> tickets = new ConcurrentHashMap<>();

  private volatile Promotable promotable;

  LaterEras(MapSource directory) {
    this.directory = directory;
    this.promotable = promotableIn(directory.map());
  }

  /**
   * Whether the request must wait for the directory's word. If that leaves the replica serving, the
   * era was another cluster's, or made up. A recovered directory's word counts only once it has
   * been reminded, since it may have forgotten the promotion, the standby and even its host.
   */
  boolean doubts(HostedGroup group, ValidRequest request) {
    if (!promotable().groups().get(group.number())) {
      return false;
    }
    Checkpoint own = group.delivered();
    long era = NamedEra.in(request, own.position());
    long ownEra = own.view().map(it -> it.epoch().era()).orElse(0L);
    // The position is a moment old, so the replica's own sessions may come out one era ahead.
    if (era == 0 || era <= ownEra + 1) {
      return false;
    }
    if (tickets.size() >= MOST_REMEMBERED) {
      tickets.clear();
    }
    return directory.mayBeIncomplete()
        || !directory.isAnswered(tickets.computeIfAbsent(era, _ -> directory.ask()))
        || hasEnded(group.number(), ownEra);
  }

  /** A replica stops only once the map that ends its era is on the disk. */
  private boolean hasEnded(int group, long era) {
    Topology map = directory.map();
    return map.hasGroup(group) && map.group(group).assignment().lineup().era() > era;
  }

  @SuppressWarnings("ReferenceEquality") // A map is immutable.
  private Promotable promotable() {
    Promotable known = promotable;
    Topology map = directory.map();
    if (known.map() != map) {
      known = promotableIn(map);
      promotable = known;
    }
    return known;
  }

  /** A site may have been cut off before it heard of its standby, so each site's groups count. */
  private static Promotable promotableIn(Topology map) {
    BitSet groups = new BitSet();
    map.dataGroups().filter(group -> !map.siteOf(group).isEmpty()).forEach(groups::set);
    Promotions.groupsAtStake(map).forEach(groups::set);
    return new Promotable(map, groups);
  }
}
