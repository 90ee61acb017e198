package io.viewq.node.relay;

import static java.util.Comparator.comparingInt;

import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.group.detector.Waits;
import io.viewq.node.peer.BadFrameException;
import io.viewq.node.peer.RelayLinks;
import io.viewq.node.peer.RelayLinks.End;
import io.viewq.service.holders.HolderWaits;
import io.viewq.service.holders.HolderWaits.Scope;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells each of a set of nodes the longest {@linkplain HolderWaits waits} of them all, so that a
 * sequencer also allows for nodes that it never hears from. The waits go up a tree, and their
 * maximum comes down again.
 *
 * <p>A node's parent has a lower number, so there is no cycle even while maps differ, and the
 * lowest node that runs is the root. When a node fails, the last reports on its links go on
 * counting at their other ends, for far longer than its children take to find another parent. For
 * as long as it stays away, its first choice of parent and its own children report it {@linkplain
 * MissingNeighbours missing}. So any cut is seen from both sides.
 */
final class WaitTree {

  /** How often the router calls {@link #report}. */
  static final int PERIOD_MILLIS = 60;

  /** A thousand nodes are three levels deep. */
  private static final int FAN_OUT = 16;

  private static final int DIAL_MILLIS = 240;

  /** A former parent is kept for this long, until the new one has had time to tell all nodes. */
  private static final int OVERLAP_MILLIS = 2_000;

  private record Report(Waits waits, long atMillis) {
    Waits waitsAt(long nowMillis) {
      return waits.after(nowMillis - atMillis);
    }
  }

  private final Scope scope;
  private final RelayLinks links;
  private final Clock clock;
  private final List<Edge> children = new ArrayList<>();

  /** Those that are being dialled too. */
  private final Map<NodeId, Parent> parents = new TreeMap<>();

  /** The last reports of links that broke or fell silent, which nothing will renew. */
  private final List<Report> interrupted = new ArrayList<>();

  /** The possible parents, best first. */
  private List<NodeId> candidates = List.of();

  /** How many nodes have this one as their best parent. */
  private int ownChildren;

  private final MissingNeighbours missing = new MissingNeighbours();
  private int dials;
  private long nextDialMillis = Long.MIN_VALUE;

  WaitTree(Scope scope, RelayLinks links, Clock clock) {
    this.scope = scope;
    this.links = links;
    this.clock = clock;
  }

  /** Takes the tree's nodes in ascending order. */
  void setNodes(List<NodeId> nodes, NodeId self) {
    List<NodeId> lower = nodes.stream().filter(node -> node.compareTo(self) < 0).toList();
    int upToParent = Math.ceilDiv(lower.size(), FAN_OUT);
    List<NodeId> parentsByRank = new ArrayList<>(lower.subList(0, upToParent).reversed());
    parentsByRank.addAll(lower.subList(upToParent, lower.size()));
    int expected = Math.clamp(nodes.size() - 1L - (long) lower.size() * FAN_OUT, 0, FAN_OUT);
    if (expected != ownChildren || !parentsByRank.equals(candidates)) {
      missing.expectOthers();
    }
    candidates = parentsByRank;
    ownChildren = expected;
  }

  /** Takes a link that a node has opened to become this one's child. */
  Edge adopt(End link) {
    Edge child = new Edge(link);
    children.add(child);
    return child;
  }

  /** Reports on every link, and returns the waits of all the tree's nodes. */
  Waits report(Waits own) {
    long nowMillis = clock.monotonicMillis();
    children.removeIf(child -> child.isOver(nowMillis));
    parents.values().removeIf(parent -> parent.edge != null && parent.edge.isOver(nowMillis));
    interrupted.removeIf(report -> nowMillis - report.atMillis > HolderWaits.SILENCE_MILLIS);
    seekBetterParent(nowMillis);

    Waits below = own.and(missing.waitsAt(nowMillis, lacksNeighbour()));
    for (Report report : interrupted) {
      below = below.and(report.waitsAt(nowMillis));
    }
    for (Edge child : children) {
      below = below.and(child.waitsAt(nowMillis));
    }
    Waits all = below;
    for (Parent parent : parents.values()) {
      if (parent.edge != null) {
        parent.edge.send(below, /* isLast= */ false);
        all = all.and(parent.edge.waitsAt(nowMillis));
      }
    }
    for (Edge child : children) {
      child.send(all, /* isLast= */ false);
    }
    // A node that runs tells the group itself of a longer wait, so no one node stops all groups.
    return all.atMost(HolderWaits.SILENCE_MILLIS);
  }

  /** A child that has come from another parent can make up the count, but then misses that one. */
  private boolean lacksNeighbour() {
    Parent best = candidates.isEmpty() ? null : parents.get(candidates.getFirst());
    return (!candidates.isEmpty() && (best == null || best.edge == null || best.edge.last == null))
        || children.stream().filter(child -> !child.hasParted).count() < ownChildren;
  }

  private void seekBetterParent(long nowMillis) {
    if (nowMillis < nextDialMillis) {
      return;
    }
    nextDialMillis = nowMillis + DIAL_MILLIS;
    Parent best =
        parents.values().stream()
            .filter(parent -> parent.edge != null)
            .min(comparingInt(Parent::rank))
            .orElse(null);
    if (best != null && nowMillis - best.linkedMillis >= OVERLAP_MILLIS) {
      for (Parent other : parents.values()) {
        if (!other.equals(best) && other.edge != null) {
          other.edge.leave();
        }
      }
    }
    int better = best == null ? candidates.size() : best.rank();
    if (better > 0) {
      NodeId next = candidates.get(Math.floorMod(dials++, better));
      if (!parents.containsKey(next)) {
        Parent parent = new Parent(next);
        parents.put(next, parent);
        links.dial(next, parent);
      }
    } else {
      dials = 0;
    }
  }

  /** A link to a parent or a child. */
  final class Edge {
    private final End link;
    private long heardMillis = clock.monotonicMillis();
    private @Nullable Report last;

    /** At most what the other end's clock is ahead of this one's. */
    private long offsetMillis;

    private boolean isClosed;

    /** Whether the child has another parent, so that nothing is lost with this link. */
    private boolean hasParted;

    private Edge(End link) {
      this.link = link;
    }

    void heard(RelayFrame.TreeReport frame) {
      long nowMillis = clock.monotonicMillis();
      if (isSilent(nowMillis) || hasParted) {
        return;
      }
      long wayMillis =
          frame.echoMillis() == RelayFrame.UNSTAMPED ? 0 : nowMillis - frame.echoMillis();
      heardMillis = nowMillis;
      offsetMillis = frame.sentMillis() - nowMillis;
      hasParted = frame.isLast();
      last = new Report(frame.waits().after(Waits.bounded(wayMillis)), nowMillis);
    }

    void closed() {
      isClosed = true;
    }

    private Waits waitsAt(long nowMillis) {
      return last == null || hasParted ? Waits.NONE : last.waitsAt(nowMillis);
    }

    /** On a link without room the other end keeps the last report, whose waits go on growing. */
    private void send(Waits waits, boolean isLast) {
      if (!hasParted && (isLast || link.hasRoom())) {
        long nowMillis = clock.monotonicMillis();
        long echoMillis = last == null ? RelayFrame.UNSTAMPED : nowMillis + offsetMillis;
        new RelayFrame.TreeReport(scope, nowMillis, echoMillis, isLast, waits).sendOn(link);
      }
    }

    /** The link is reset once it is silent, by when this has arrived. */
    private void leave() {
      send(Waits.NONE, /* isLast= */ true);
      hasParted = true;
    }

    private boolean isSilent(long nowMillis) {
      return nowMillis - heardMillis > HolderWaits.GAP_MILLIS;
    }

    private boolean isOver(long nowMillis) {
      if (!isClosed && !isSilent(nowMillis)) {
        return false;
      }
      if (last != null && !hasParted) {
        interrupted.add(last);
      }
      if (!isClosed) {
        link.abort();
      }
      return true;
    }
  }

  private final class Parent implements RelayLinks.Dialler {
    private final NodeId node;
    private @Nullable Edge edge;
    private long linkedMillis;

    Parent(NodeId node) {
      this.node = node;
    }

    /** One that the map no longer lists comes last. */
    int rank() {
      return candidates.contains(node) ? candidates.indexOf(node) : candidates.size();
    }

    @Override
    public void connected(End link) {
      edge = new Edge(link);
      linkedMillis = clock.monotonicMillis();
    }

    @Override
    public void failed() {
      parents.remove(node);
    }

    @Override
    public void received(End link, ByteBuffer bytes) {
      if (edge == null || !(RelayFrame.decode(bytes) instanceof RelayFrame.TreeReport frame)) {
        throw new BadFrameException("it sent something else on a link for reports of waits");
      }
      edge.heard(frame);
    }

    @Override
    public boolean mayRest() {
      return false;
    }

    @Override
    public void closed(End link) {
      if (edge != null) {
        edge.closed();
      }
    }
  }
}
