package io.viewq.client.engine;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import io.viewq.client.io.EventLoop;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.protocol.wire.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the cluster's map, and routes and links for the groups in use. A device that works in one
 * zone so has two connections, however large the cluster.
 */
final class Router {
  // Long enough for a device to keep its connections while it carries out a task.
  private static final long ROUTE_LIFETIME_MILLIS = 600_000;
  private static final int PROBLEMS_LISTED = 5;
  private static final int SPARE_SEEDS = 5;

  private final EventLoop loop;
  private final Credentials credentials;
  private final HedgeDelay hedgeDelay;
  private final Link.Listener listener;
  private final boolean keepsStandby;
  private final Map<Address, Link> links = new HashMap<>();
  private final List<Link> seeds = new ArrayList<>();
  private final List<Link> givenStandbyNodes = new ArrayList<>();
  private final Map<Integer, Route> routes = new HashMap<>();
  private final int givenSeeds;
  private final Route bootstrap;
  private final StandbyTimer standbyTimer;
  // Spreads the clients' standbys, and so their failovers, evenly over the replicas.
  private final int lot = ThreadLocalRandom.current().nextInt(1 << 16);
  private final KnownMap map = new KnownMap();
  private int mapVersion;
  private int othersTurn = lot;

  Router(EventLoop loop, Settings settings, HedgeDelay hedgeDelay, Link.Listener listener) {
    this.loop = loop;
    this.credentials = settings.credentials;
    this.hedgeDelay = hedgeDelay;
    this.listener = listener;
    this.keepsStandby = settings.standby;
    for (Address seed : settings.seeds) {
      seeds.add(links.computeIfAbsent(seed, this::newGivenLink));
    }
    for (Address node : settings.standbyNodes) {
      givenStandbyNodes.add(links.computeIfAbsent(node, this::newGivenLink));
    }
    Collections.shuffle(seeds, ThreadLocalRandom.current());
    this.givenSeeds = seeds.size();
    this.standbyTimer = new StandbyTimer(loop, this::replaceStandbys);
    this.bootstrap = new Route(seeds, /* keepsStandby= */ false, this::nextUnknownTo);
    bootstrap.standbySite.setNodes(givenStandbyNodes);
  }

  /** Whether a request for the zone could go only to a seed, for want of the map. */
  boolean lacksMapFor(String zone) {
    return !zone.isEmpty() && routeTo(zone).equals(bootstrap);
  }

  Route routeTo(String zone) {
    if (zone.isEmpty()) {
      return bootstrap;
    }
    int group = map.groupOf(zone);
    if (group == KnownMap.UNKNOWN) {
      map.use(zone);
      return bootstrap;
    }
    Route route = routes.get(group);
    if (route == null) {
      map.use(zone);
      route = new Route(seeds, keepsStandby, this::nextUnknownTo);
      routes.put(group, route);
    }
    if (route.mapVersion != mapVersion) {
      place(route, map.placementOf(group));
    }
    route.usedAt = loop.polledAt();
    return route;
  }

  Request mapQuestion() {
    return map.question();
  }

  /** Whether the node may answer the request from the old side of a promotion. */
  boolean mayServeOldSide(Link link, Request request) {
    return map.hasMissedPromotion(link.mapVersion(), request);
  }

  /**
   * Takes in turn all the nodes that this client has heard of, and that the route would not dial.
   */
  private @Nullable Link nextUnknownTo(Route route) {
    List<Address> others =
        Stream.concat(map.addresses(), links.keySet().stream())
            .distinct()
            .filter(address -> !links.containsKey(address) || !route.knows(links.get(address)))
            .sorted(comparing(Address::toString))
            .collect(Collectors.toList());
    return others.isEmpty()
        ? null
        : links.computeIfAbsent(
            others.get(Math.floorMod(othersTurn++, others.size())), this::newLearnedLink);
  }

  void onMap(Link from, ClusterMap received) {
    boolean isNewCluster = map.isOfAnotherCluster(received);
    if (isNewCluster) {
      forgetCluster();
    }
    long versionBefore = map.version();
    if (map.take(received)) {
      mapVersion++;
      if (map.version() != versionBefore) {
        renewSeeds();
        bootstrap.standbySite.setNodes(standbyLinks(map.standbyNodes()));
      }
    } else if (isNewCluster) {
      from.ping();
    }
  }

  /** A given address now leads to another cluster, as after a restore. */
  private void forgetCluster() {
    map.forget();
    routes.clear();
    seeds.subList(givenSeeds, seeds.size()).clear();
    bootstrap.standbySite.setNodes(givenStandbyNodes);
    links.values().stream().filter(link -> !link.isGiven()).forEach(Link::close);
    links.values().removeIf(link -> !link.isGiven());
  }

  /** Returns whether the hint shows that the group has moved since the map was made. */
  boolean onSequencerHint(Route route, int node) {
    if (node == 0 || node == route.sequencerNumber() || route.equals(bootstrap)) {
      return false;
    }
    Link link = linkTo(node);
    // A node that the map lacks is looked up again at the next hint.
    route.setSequencer(link == null ? 0 : node, link);
    return link == null || !route.hasReplica(link);
  }

  /** In time a cluster may replace every node that this client was given, so a few more follow. */
  private void renewSeeds() {
    seeds.subList(givenSeeds, seeds.size()).clear();
    addSeeds(map.nearbyNodes());
    addSeeds(map.hostNodes());
    addSeeds(map.homeNodes());
  }

  private void addSeeds(List<Integer> nodes) {
    for (int i = 0; i < Math.min(SPARE_SEEDS, nodes.size()); i++) {
      Link link = linkTo(nodes.get((lot + i) % nodes.size()));
      if (link != null && !seeds.contains(link)) {
        seeds.add(link);
      }
    }
  }

  /** Keeps open the links that routes in use need, and closes the others. */
  void tidy() {
    routes.values().removeIf(route -> loop.polledAt() - route.usedAt > ROUTE_LIFETIME_MILLIS);
    for (Route route : routes.values()) {
      route.warmUp(Link::wantEventually);
      route.restoreStandby();
      route.keepStandIns();
      route.keepOnlyWayIn();
    }
    links.values().forEach(Link::tidy);
  }

  /** Notes that a connection has ended, or seems silent. */
  void doubtStandbys() {
    standbyTimer.onDoubt();
  }

  private boolean replaceStandbys() {
    boolean hasDialled = false;
    for (Route route : routes.values()) {
      hasDialled |= route.replaceStandby();
    }
    return hasDialled;
  }

  /** Connects the groups that rely on a node to others, and returns whether that is done. */
  boolean replace(Link leaving) {
    boolean replaced = true;
    for (Route route : routes.values()) {
      replaced &= !route.hasReplica(leaving) || route.findReady();
    }
    return replaced;
  }

  void close() {
    links.values().forEach(Link::close);
  }

  boolean hasRejectedLink() {
    return links.values().stream().anyMatch(link -> link.rejections() > 0);
  }

  void forgetRejections() {
    links.values().forEach(Link::forgetRejections);
  }

  /** Says what is wrong with some of the nodes. */
  List<String> problems() {
    return links.values().stream()
        .map(Link::problem)
        .filter(Objects::nonNull)
        .sorted()
        .limit(PROBLEMS_LISTED)
        .collect(Collectors.toList());
  }

  private void place(Route route, GroupPlacement placement) {
    List<Link> replicas = new ArrayList<>();
    List<Integer> nodes = new ArrayList<>(placement.getReplicasList());
    nodes.sort(comparingLong(this::rankOf));
    for (int node : nodes) {
      Link link = linkTo(node);
      if (link != null) {
        link.prepare();
        replicas.add(link);
      }
    }
    route.setReplicas(replicas);
    route.standbySite.setNodes(standbyLinks(placement.getStandbyNodesList()));
    boolean isNew = route.mapVersion == 0;
    route.mapVersion = mapVersion;
    // A hint came from a node that had just served the group, which the map's author may not have.
    if (route.sequencerNumber() == 0
        || !placement.getReplicasList().contains(route.sequencerNumber())) {
      route.setSequencer(0, null);
      onSequencerHint(route, likelySequencer(placement));
    }
    route.warmUp(isNew ? Link::want : Link::wantEventually);
  }

  private List<Link> standbyLinks(List<NodeAddress> listed) {
    Stream<Link> learned =
        listed.stream()
            .map(node -> new Address(node.getHost(), node.getPort()))
            .map(address -> links.computeIfAbsent(address, this::newLearnedLink));
    return Stream.concat(learned, givenStandbyNodes.stream())
        .distinct()
        .collect(Collectors.toList());
  }

  /** Each client has an order of its own for the nodes, which outlasts changes of the map. */
  private long rankOf(int node) {
    return new SplittableRandom(((long) lot << Integer.SIZE) + node).nextLong();
  }

  /** A node knows the sequencers of few groups but its own. Mostly it is the first replica. */
  private static int likelySequencer(GroupPlacement placement) {
    return placement.getSequencer() == 0 && placement.getReplicasCount() > 0
        ? placement.getReplicas(0)
        : placement.getSequencer();
  }

  private @Nullable Link linkTo(int node) {
    Address address = map.addressOf(node);
    return address == null ? null : links.computeIfAbsent(address, this::newLearnedLink);
  }

  private Link newGivenLink(Address address) {
    return new Link(loop, address, /* isGiven= */ true, credentials, hedgeDelay, listener);
  }

  private Link newLearnedLink(Address address) {
    Credentials pinned = credentials.forNodeOf(map.clusterId());
    return new Link(loop, address, /* isGiven= */ false, pinned, hedgeDelay, listener);
  }
}
