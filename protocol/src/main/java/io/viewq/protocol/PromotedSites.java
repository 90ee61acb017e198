package io.viewq.protocol;

import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The promotions that a client has heard of. A node whose map is older than one of them may still
 * serve that site's old side, so it must not answer that client for the site. It may for any other,
 * since a site that is cut off works on with an old map. It is immutable.
 */
public final class PromotedSites {
  public static final PromotedSites NONE = new PromotedSites(Map.of());

  private final Map<Integer, Long> versions;
  private final long newest;

  /** Takes what {@code ClusterMap.promotions} has. */
  public PromotedSites(Map<Integer, Long> versions) {
    this.versions = Map.copyOf(versions);
    this.newest = versions.values().stream().max(Long::compare).orElse(0L);
  }

  /**
   * Returns these and the map's. A map forgets a promotion once its old side has been discarded.
   */
  public PromotedSites and(ClusterMap map) {
    if (map.getPromotionsCount() == 0) {
      return this;
    }
    Map<Integer, Long> all = new HashMap<>(versions);
    map.getPromotionsMap().forEach((site, version) -> all.merge(site, version, Math::max));
    return new PromotedSites(all);
  }

  public boolean isAnyAfter(long mapVersion) {
    return newest > mapVersion;
  }

  /** Takes the site as {@link Placements#siteKeyOf} gives it. */
  public boolean isAfter(long mapVersion, int siteKey) {
    return versions.getOrDefault(siteKey, 0L) > mapVersion;
  }

  /** The same for every site that the request concerns, by a whole map and its table. */
  public boolean isAfter(long mapVersion, Request request, ClusterMap map, ZoneTable zones) {
    return groupsOf(request, zones).stream()
        .anyMatch(group -> isAfter(mapVersion, Placements.siteKeyOf(map, group)));
  }

  private static List<Integer> groupsOf(Request request, ZoneTable zones) {
    if (!request.getZone().isEmpty()) {
      return List.of(zones.groupOf(request.getZone()));
    }
    switch (request.getKindCase()) {
      case READ_EVENTS:
        return zones.groupsWithPrefix(ZonePrefix.of(request.getReadEvents()));
      case SEARCH:
        return zones.groupsWithPrefix(ZonePrefix.of(request.getSearch()));
      case RESUME:
        return List.of(zones.groupOf(request));
      default:
        return List.of();
    }
  }
}
