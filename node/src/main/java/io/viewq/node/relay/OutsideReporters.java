package io.viewq.node.relay;

import io.viewq.cluster.topology.Topology;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.group.detector.Waits;
import io.viewq.node.peer.RelayLinks;
import io.viewq.node.peer.RelayLinks.End;
import io.viewq.service.holders.HolderWaits;
import io.viewq.state.validation.ValidRequest;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The nodes of {@linkplain OtherSites other sites} that report to this one, because holders of this
 * site's tasks work through them. One that falls silent may be cut off or frozen, and still take
 * holders' commands. So it counts as one of the {@link MissingNeighbours} does, until it is back or
 * has left the map.
 *
 * <p>Once back, it may report to another replica. So this node finds that out by dialling it.
 */
final class OutsideReporters {
  /** Until then, its last report still counts, and a short silence costs nothing further. */
  private static final long MISSED_MILLIS = HolderWaits.SILENCE_MILLIS / 3;

  private static final long DIAL_MILLIS = 1_000;

  /** A node that could be reached so often in a row has had time to report somewhere. */
  private static final int DIALS_UNTIL_BACK = 3;

  private static final Waits MISSING = new Waits((int) HolderWaits.SILENCE_MILLIS, Map.of());

  private final Supplier<Topology> map;
  private final OtherSites otherSites;
  private final HolderWaits holders;
  private final RelayLinks links;
  private final Clock clock;
  private final Map<NodeId, Reporter> reporters = new TreeMap<>();

  OutsideReporters(
      Supplier<Topology> map,
      OtherSites otherSites,
      HolderWaits holders,
      RelayLinks links,
      Clock clock) {
    this.map = map;
    this.otherSites = otherSites;
    this.holders = holders;
    this.links = links;
    this.clock = clock;
  }

  /** Whether that request shows that holders of some site's tasks work through its sender. */
  boolean showsSitesHolder(int group, ValidRequest request) {
    return OtherSites.showsHolder(request)
        && group < map.get().groups().size()
        && !map.get().placeOf(group).isEmpty();
  }

  /** Takes note of a report by a node through which holders may work. */
  void heard(NodeId node, boolean isLast) {
    if (isLast) {
      reporters.remove(node);
    } else if (otherSites.has(node)) {
      reporters.computeIfAbsent(node, Reporter::new).heard();
    }
  }

  void sweep() {
    if (reporters.isEmpty()) {
      return;
    }
    long nowMillis = clock.monotonicMillis();
    reporters.values().removeIf(it -> it.isMissedAt(nowMillis) && it.isBackOrGone());
    boolean isAnyMissed = false;
    for (Reporter reporter : reporters.values()) {
      if (reporter.isMissedAt(nowMillis)) {
        isAnyMissed = true;
        reporter.dialIfDue(nowMillis);
      }
    }
    if (isAnyMissed) {
      // The last of these goes on counting while the holders that asked just now turn elsewhere.
      holders.heardOverRelay(this, MISSING, /* isLast= */ false);
    }
  }

  private final class Reporter implements RelayLinks.Dialler {
    private final NodeId node;
    private long heardMillis;
    private long nextDialMillis = Long.MIN_VALUE;
    private int timesReached;

    Reporter(NodeId node) {
      this.node = node;
    }

    void heard() {
      heardMillis = clock.monotonicMillis();
      timesReached = 0;
    }

    boolean isMissedAt(long nowMillis) {
      return nowMillis - heardMillis >= MISSED_MILLIS;
    }

    boolean isBackOrGone() {
      return timesReached >= DIALS_UNTIL_BACK || map.get().find(node).isEmpty();
    }

    void dialIfDue(long nowMillis) {
      if (nowMillis >= nextDialMillis) {
        nextDialMillis = Long.MAX_VALUE;
        links.dial(node, this);
      }
    }

    @Override
    public void connected(End link) {
      timesReached++;
      nextDialMillis = clock.monotonicMillis() + DIAL_MILLIS;
      link.abort();
    }

    @Override
    public void failed() {
      timesReached = 0;
      nextDialMillis = clock.monotonicMillis() + DIAL_MILLIS;
    }

    @Override
    public void received(End link, ByteBuffer frame) {}

    @Override
    public boolean mayRest() {
      return true;
    }

    @Override
    public void closed(End link) {}
  }
}
