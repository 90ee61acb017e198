package io.viewq.node.standby;

import static java.util.Comparator.comparingLong;

import io.viewq.api.backend.CopyState;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Standby;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.group.copy.Copy;
import io.viewq.loop.SharedBudget;
import io.viewq.node.standby.StandbyMessage.Held;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** This node's copies of one site's groups. */
final class SiteCopies {
  private static final int NEEDS_MILLIS = 1_000;

  /** More across the uplink would only leave all of them unfinished for longer. */
  private static final int UPLINK_TRANSFERS = 1;

  private static final int LOCAL_TRANSFERS = 2;

  private final String site;
  private final StandbyContext node;
  private final Keepers keepers;
  private final CopyLink.Shared shared;
  private final Map<Integer, CopyFeed> feeds = new TreeMap<>();
  private final Set<NodeId> beingTold = new HashSet<>();

  private Topology map;
  private List<Integer> groups = List.of();
  private List<Integer> movingHere = List.of();
  private boolean isRetiring;

  /** The former keepers that wait for this one to be filled. */
  private List<NodeId> predecessors = List.of();

  /** What it had before this time does not show that it has all that they have. */
  private long awaitedSinceMillis;

  private long toldAtMillis = Long.MIN_VALUE / 2;

  SiteCopies(
      String site,
      StandbyContext node,
      StandbyCalls calls,
      SharedBudget memory,
      LongAdder receivedBytes) {
    this.site = site;
    this.node = node;
    this.map = node.maps().map();
    this.keepers = new Keepers(site, node.self(), calls, node.clock(), this::step);
    this.shared =
        new CopyLink.Shared(
            calls, keepers, new UplinkBudget(node.clock()), memory, receivedBytes, this::step);
  }

  /**
   * Takes a map in which this node is a keeper, and the copies that are to be fed for this site.
   */
  void follow(Topology newMap, Standby standby, List<KeptCopy> copies) {
    map = newMap;
    groups = Standbys.groupsOf(map, site);
    movingHere =
        groups.stream().filter(it -> map.group(it).assignment().names(node.self())).toList();
    isRetiring = Standbys.isRetiring(map, standby, node.self());
    List<NodeId> waiting =
        standby.awaited().contains(node.self()) && !standby.switching()
            ? standby.former()
            : List.of();
    if (!predecessors.containsAll(waiting)) {
      awaitedSinceMillis = node.clock().monotonicMillis();
    }
    predecessors = waiting;
    // During a switch both sides have keepers, and each has its own puller.
    keepers.setNodes(
        standby.keepers().stream().filter(it -> siteOf(it).equals(siteOf(node.self()))).toList());
    shared.budget().setRate(standby.bytesPerSecond());
    for (CopyFeed feed : List.copyOf(feeds.values())) {
      if (!copies.contains(feed.kept())) {
        feeds.remove(feed.kept().group());
        feed.close();
      }
    }
    for (KeptCopy kept : copies) {
      feeds
          .computeIfAbsent(kept.group(), _ -> newFeed(kept))
          .follow(map.group(kept.group()).assignment());
    }
  }

  private Optional<String> siteOf(NodeId keeper) {
    return map.find(keeper).map(Member::site);
  }

  private CopyFeed newFeed(KeptCopy kept) {
    return new CopyFeed(
        kept, shared, this::mayTransferFrom, node.clock(), node.ordering(), node.random().get());
  }

  void close() {
    feeds.values().forEach(CopyFeed::close);
    feeds.clear();
  }

  void tick() {
    int stopped = (int) feeds.values().stream().filter(it -> it.obstacle().isPresent()).count();
    // One that begins no further copies could not pull those for the others.
    int lacking = isRetiring ? groups.size() - feeds.size() : 0;
    keepers.tick(stopped + lacking, transfers(/* isAtSite= */ true) > 0);
    step();
    long nowMillis = node.clock().monotonicMillis();
    if (nowMillis - toldAtMillis >= NEEDS_MILLIS) {
      toldAtMillis = nowMillis;
      tellNeeds();
      if (!predecessors.isEmpty() && isFilled()) {
        awaitedSinceMillis = nowMillis; // If the report is lost, it may not hold for long.
        node.maps().report(new MapChange.Filled(site, node.self()));
      }
    }
  }

  /** The copy that has waited longest goes first, since the uplink may allow only one. */
  private void step() {
    feeds.values().stream().sorted(comparingLong(CopyFeed::askedAtMillis)).forEach(CopyFeed::step);
  }

  private boolean mayTransferFrom(CopyLink.Source source) {
    return transfers(source.isAtSite()) < (source.isAtSite() ? UPLINK_TRANSFERS : LOCAL_TRANSFERS);
  }

  private long transfers(boolean isAtSite) {
    return feeds.values().stream()
        .flatMap(feed -> feed.donor().stream())
        .filter(donor -> donor.isAtSite() == isAtSite)
        .count();
  }

  private boolean isFilled() {
    return groups.stream()
        .filter(group -> !movingHere.contains(group))
        .map(feeds::get)
        .allMatch(feed -> feed != null && feed.isWhole() && hasCaughtUp(feed.kept()));
  }

  /** A copy can be whole and old, as one is that has just been made from a snapshot. */
  private boolean hasCaughtUp(KeptCopy kept) {
    return predecessors.stream()
        .allMatch(it -> keepers.isLevelWith(it, kept.group(), kept.copy(), awaitedSinceMillis));
  }

  /** Each replica keeps its own spool, so that the standby can go on from any of them. */
  private void tellNeeds() {
    Map<NodeId, Map<Integer, Long>> byNode = new TreeMap<>();
    feeds.forEach(
        (group, feed) -> {
          for (NodeId replica : feed.isPulling() ? map.replicasOf(group) : List.<NodeId>of()) {
            byNode.computeIfAbsent(replica, _ -> new TreeMap<>()).put(group, feed.neededAfter());
          }
        });
    byNode.forEach(
        (replica, indexes) -> {
          if (beingTold.add(replica)) {
            shared
                .calls()
                .call(
                    replica,
                    new StandbyMessage.Needs(site, indexes),
                    _ -> beingTold.remove(replica));
          }
        });
  }

  StandbyMessage standing() {
    Map<Integer, Held> held = new TreeMap<>();
    feeds.forEach(
        (group, feed) ->
            feed.kept()
                .asSource()
                .ifPresent(
                    it -> held.put(group, new Held(it.log().end(), it.goal(), it.digests()))));
    return keepers.standingWith(held);
  }

  Stream<CopyState> states() {
    return feeds.values().stream().map(this::stateOf);
  }

  private CopyState stateOf(CopyFeed feed) {
    Copy copy = feed.kept().copy();
    return new CopyState(
        site,
        feed.kept().group(),
        copy.delivered().position(),
        copy.lagMillis(),
        feed.isWhole(),
        feed.donor().isPresent(),
        feed.obstacle().orElse(""),
        feed.kept().splits());
  }
}
