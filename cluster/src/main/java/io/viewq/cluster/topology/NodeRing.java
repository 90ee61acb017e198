package io.viewq.cluster.topology;

import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The nodes that take replicas, in a circle. A group has its <em>home</em> at one place, and its
 * replicas in the <em>window</em> that begins there: the next few nodes, passing over those whose
 * rack has its share already. So a node shares groups only with the nodes near it, however large
 * the cluster is, and one that comes or goes disturbs only those.
 */
record NodeRing(List<Member> nodes, int replicas) {
  /** To keep replicas in different racks, a node may be given so many times the average load. */
  private static final int TOLERATED_SKEW = 2;

  /** Bounds the time that planning takes. A rebalance does the rest. */
  private static final int MAX_SWAPS = 16;

  List<NodeId> names() {
    return nodes.stream().map(Member::node).toList();
  }

  /** Returns the window of each place. */
  List<List<NodeId>> windows() {
    int perRack = mostPerRack();
    return IntStream.range(0, nodes.size()).mapToObj(home -> window(home, perRack)).toList();
  }

  /** Whether every group keeps a majority when a whole rack fails. */
  boolean outlivesARack() {
    return mostPerRack() <= replicas / 2;
  }

  /** Returns the ring with a node in the middle of the longest stretch that lacks its rack. */
  NodeRing with(Member newcomer) {
    List<Integer> mates =
        IntStream.range(0, nodes.size())
            .filter(place -> nodes.get(place).rack().equals(newcomer.rack()))
            .boxed()
            .toList();
    int best = nodes.size();
    int longest = 1;
    for (int i = 0; i < mates.size(); i++) {
      int end = i + 1 < mates.size() ? mates.get(i + 1) : mates.getFirst() + nodes.size();
      int stretch = end - mates.get(i);
      if (stretch > longest) {
        longest = stretch;
        best = (mates.get(i) + stretch / 2) % nodes.size() + 1;
      }
    }
    List<Member> grown = new ArrayList<>(nodes);
    grown.add(best, newcomer);
    return new NodeRing(grown, replicas);
  }

  /**
   * Returns the ring with a few neighbours swapped, if it has a hot spot. When racks are few, all
   * the windows of a node that leaves would otherwise fall to the next one in its rack.
   */
  NodeRing smoothed() {
    NodeRing ring = this;
    for (int swaps = 0; swaps < MAX_SWAPS; swaps++) {
      List<Integer> loads = ring.loads();
      int most = Collections.max(loads);
      if (most <= replicas + 1) {
        break;
      }
      int hot = loads.indexOf(most);
      NodeRing best =
          IntStream.rangeClosed(hot - 2 * replicas, hot + 2 * replicas)
              .mapToObj(ring::swapped)
              .min(Comparator.comparingLong(NodeRing::unevenness))
              .orElseThrow();
      if (best.unevenness() >= ring.unevenness()) {
        break;
      }
      ring = best;
    }
    return ring;
  }

  /** Returns the ring in which each rack's nodes are at even distances, in their present order. */
  NodeRing interleaved() {
    List<List<Member>> racks = racks();
    Map<NodeId, Double> angles = new HashMap<>();
    for (int rack = 0; rack < racks.size(); rack++) {
      List<Member> mates = racks.get(rack);
      for (int i = 0; i < mates.size(); i++) {
        angles.put(mates.get(i).node(), (i + (rack + 0.5) / racks.size()) / mates.size());
      }
    }
    return new NodeRing(
        nodes.stream().sorted(comparingDouble(m -> requireNonNull(angles.get(m.node())))).toList(),
        replicas);
  }

  /** Returns in how many windows the node at each place is. */
  private List<Integer> loads() {
    Map<NodeId, Integer> loads = new HashMap<>();
    windows().forEach(window -> window.forEach(node -> loads.merge(node, 1, Integer::sum)));
    return names().stream().map(loads::get).toList();
  }

  private long unevenness() {
    return loads().stream().mapToLong(load -> (long) load * load).sum();
  }

  private NodeRing swapped(int place) {
    List<Member> order = new ArrayList<>(nodes);
    Collections.swap(
        order, Math.floorMod(place, order.size()), Math.floorMod(place + 1, order.size()));
    return new NodeRing(order, replicas);
  }

  private List<NodeId> window(int home, int perRack) {
    List<NodeId> window = new ArrayList<>();
    Map<String, Integer> taken = new HashMap<>();
    for (int place = home; window.size() < replicas; place++) {
      Member member = nodes.get(place % nodes.size());
      if (taken.merge(member.rack(), 1, Integer::sum) <= perRack) {
        window.add(member.node());
      }
    }
    return window;
  }

  /**
   * Returns how many of a group's replicas may share a rack: as few as the racks allow. A small
   * rack is overloaded to keep that number below a majority, but not to lower it further.
   */
  private int mostPerRack() {
    List<List<Member>> racks = racks();
    for (int most = 1; most < replicas; most++) {
      double room = 0;
      for (List<Member> rack : racks) {
        double fairShare = (double) replicas * rack.size() / nodes.size();
        int possible = Math.min(most, rack.size());
        room += most < replicas / 2 ? Math.min(possible, TOLERATED_SKEW * fairShare) : possible;
      }
      if (room >= replicas) {
        return most;
      }
    }
    return replicas;
  }

  private List<List<Member>> racks() {
    return List.copyOf(
        nodes.stream().collect(groupingBy(Member::rack, LinkedHashMap::new, toList())).values());
  }
}
