package io.viewq.client.engine;

import io.viewq.protocol.Placements;
import io.viewq.protocol.PromotedSites;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.Zones;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.DescribeCluster;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Site;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * As much of the cluster's map as a client needs. One that works in a single zone keeps only an
 * excerpt, so what a fleet fetches, when it starts or the map changes, does not grow with the
 * cluster.
 */
final class KnownMap {
  static final int UNKNOWN = -1;

  private ClusterMap map = ClusterMap.getDefaultInstance();
  private ZoneTable zones = ZoneTable.of(0);
  private PromotedSites promoted = PromotedSites.NONE;
  private String firstZone = "";
  private boolean needsWhole;

  /** The first group of the site at which this client began, or 0. */
  private int homeKey;

  /** Notes that later questions must cover the zone. */
  void use(String zone) {
    firstZone = firstZone.isEmpty() ? zone : firstZone;
    needsWhole |= !firstZone.equals(zone);
  }

  /** Returns a request for whatever is missing here, or out of date. */
  Request question() {
    return Request.newBuilder()
        .setDescribeCluster(
            DescribeCluster.newBuilder()
                .setKnownVersion(isTooNarrow(map) ? 0 : map.getVersion())
                .setOnlyZone(needsWhole ? "" : firstZone))
        .build();
  }

  /** Whether the answer, which may be a mere heading, is not from the cluster of this map. */
  boolean isOfAnotherCluster(ClusterMap received) {
    return map.getGroupsCount() > 0 && !received.getClusterId().equals(map.getClusterId());
  }

  void forget() {
    map = ClusterMap.getDefaultInstance();
    promoted = PromotedSites.NONE;
    homeKey = 0;
  }

  /**
   * Whether a node with that version of the map has missed the promotion of a site that the request
   * concerns. Until the map tells which sites those are, it may be any.
   */
  boolean hasMissedPromotion(long nodeVersion, Request request) {
    if (!promoted.isAnyAfter(nodeVersion) || request.hasDescribeCluster()) {
      return false;
    }
    if (!map.hasExcerpt()) {
      return promoted.isAfter(nodeVersion, request, map, zones);
    }
    if (request.getZone().isEmpty() || groupOf(request.getZone()) == UNKNOWN) {
      needsWhole = true;
      return true;
    }
    return promoted.isAfter(nodeVersion, map.getExcerpt().getSiteKey());
  }

  /** Takes a node's answer and returns true, unless that lacks something or the node is behind. */
  boolean take(ClusterMap received) {
    boolean isOlder = received.getVersion() < map.getVersion();
    if (received.getGroupsCount() == 0 || isTooNarrow(received) || (isOlder && !isTooNarrow(map))) {
      return false;
    }
    map = received;
    promoted = promoted.and(received);
    zones = ZoneTable.of(received);
    if (homeKey == 0) {
      homeKey = siteOfAuthor().map(Site::getFirstGroup).orElse(received.getExcerpt().getSiteKey());
    }
    return true;
  }

  String clusterId() {
    return map.getClusterId();
  }

  long version() {
    return map.getVersion();
  }

  /** Returns the zone's group, or {@link #UNKNOWN} unless its placement is here. */
  int groupOf(String zone) {
    if (!map.hasExcerpt()) {
      return map.getGroupsCount() == 0 ? UNKNOWN : zones.groupOf(zone);
    }
    if (!map.getExcerpt().getZone().isEmpty()) {
      return map.getExcerpt().getZone().equals(zone) ? map.getExcerpt().getZoneGroup() : UNKNOWN;
    }
    int group = Zones.groupOf(zone, map.getExcerpt().getGroupCount());
    return group == map.getExcerpt().getGroup() ? group : UNKNOWN;
  }

  /** Takes what {@link #groupOf} returned. */
  GroupPlacement placementOf(int group) {
    return map.hasExcerpt() ? map.getGroups(0) : Placements.of(map, group);
  }

  /** Returns the nodes of the site that the map came from, since others may be out of reach. */
  List<Integer> nearbyNodes() {
    return siteOfAuthor()
        .map(Site::getNodesList)
        .orElseGet(
            () ->
                map.getNodesList().stream()
                    .map(NodeAddress::getNumber)
                    .collect(Collectors.toList()));
  }

  /**
   * Returns the present nodes of the site at which this client began. They may all be new since it
   * followed that site to its host, and are all that it can reach once the uplink is cut.
   */
  List<Integer> homeNodes() {
    return map.getSitesList().stream()
        .filter(site -> site.getFirstGroup() == homeKey)
        .flatMap(site -> site.getNodesList().stream())
        .collect(Collectors.toList());
  }

  /** Returns the nodes of other sites at which that site serves, after a switch or a promotion. */
  List<Integer> hostNodes() {
    return map.getSitesList().stream()
        .filter(site -> site.getNodesList().contains(map.getNode()))
        .flatMap(
            site ->
                site.getGroupsList().stream()
                    .flatMap(group -> group.getReplicasList().stream())
                    .filter(node -> !site.getNodesList().contains(node)))
        .distinct()
        .collect(Collectors.toList());
  }

  /** Returns every node that the map names for whoever has lost the nodes that it knew. */
  Stream<Address> addresses() {
    return Stream.concat(map.getNodesList().stream(), map.getExcerpt().getOtherNodesList().stream())
        .map(node -> new Address(node.getHost(), node.getPort()));
  }

  /** Returns the nodes that keep the standby of the site that the map came from. */
  List<NodeAddress> standbyNodes() {
    return map.hasExcerpt()
        ? map.getGroups(0).getStandbyNodesList()
        : Placements.standbyNodesOfAuthor(map);
  }

  @Nullable Address addressOf(int node) {
    for (NodeAddress address : map.getNodesList()) {
      if (address.getNumber() == node) {
        return new Address(address.getHost(), address.getPort());
      }
    }
    return null;
  }

  private Optional<Site> siteOfAuthor() {
    return map.getSitesList().stream()
        .filter(site -> site.getNodesList().contains(map.getNode()))
        .findFirst();
  }

  private boolean isTooNarrow(ClusterMap candidate) {
    return needsWhole && candidate.hasExcerpt();
  }
}
