package io.viewq.cluster.topology;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.group.NodeId;
import io.viewq.protocol.Zones;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Some nodes in one place, and the groups that live only on them.
 *
 * @param groups how many it has, with consecutive numbers from {@code firstGroup}
 * @param ring those of its nodes that take replicas, in the order that {@link Ring} explains
 * @param added the version of the map that added it, or 0 if the cluster was created with it
 * @param keptZones the group of each of its zones that had state by then, and so stayed there
 * @param lastNumber no position or token of its zones' former owners was higher, so its groups
 *     count on from there
 * @param learnedBack the version of the map that took it back after a recovery, if that map had
 *     given its zones to a newer site meanwhile. Otherwise 0
 * @param foundedBeside the {@link #innerSitesAtFounding}, if a recovery has changed which sites are
 *     older than this one
 * @param replacedNodes those of each {@link ReplacedSite} of its name, which are not in the map
 */
public record Site(
    String name,
    int firstGroup,
    int groups,
    List<NodeId> ring,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY) long added,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, Integer> keptZones,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        long lastNumber,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        long learnedBack,
    @JsonInclude(JsonInclude.Include.NON_NULL) @JsonSetter(nulls = Nulls.SET)
        @Nullable Map<String, Long> foundedBeside,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<ReplacedSite.Node> replacedNodes) {
  public Site {
    replacedNodes = List.copyOf(replacedNodes);
    ring = List.copyOf(ring);
    keptZones = Collections.unmodifiableMap(new TreeMap<>(keptZones));
  }

  Site(
      String name,
      int firstGroup,
      int groups,
      List<NodeId> ring,
      long added,
      Map<String, Integer> keptZones) {
    this(
        name,
        firstGroup,
        groups,
        ring,
        added,
        keptZones,
        /* lastNumber= */ 0,
        /* learnedBack= */ 0,
        null,
        List.of());
  }

  /** Returns the version of the last word that gave it its zones. */
  long cessionVersion() {
    return Math.max(added, learnedBack);
  }

  Site learnedBackIn(long version) {
    return new Site(
        name,
        firstGroup,
        groups,
        ring,
        added,
        keptZones,
        lastNumber,
        version,
        foundedBeside,
        replacedNodes);
  }

  /** Returns the {@link #cessionVersion} of each site whose zones its groups never had. */
  Map<String, Long> innerSitesAtFounding(Topology map) {
    if (foundedBeside != null) {
      return foundedBeside;
    }
    return map.sites().stream()
        .filter(it -> !it.name.equals(name) && Zones.isWithin(it.name, name) && it.added <= added)
        .collect(toMap(Site::name, Site::cessionVersion));
  }

  /** Returns it for the merged map, so that its groups' logs begin as they did by their own. */
  Site foundedAsIn(Topology origin, Topology merged) {
    Map<String, Long> inner = innerSitesAtFounding(origin);
    return inner.equals(innerSitesAtFounding(merged))
        ? this
        : new Site(
            name,
            firstGroup,
            groups,
            ring,
            added,
            keptZones,
            lastNumber,
            learnedBack,
            inner,
            replacedNodes);
  }

  Site withRing(List<NodeId> newRing) {
    return new Site(
        name,
        firstGroup,
        groups,
        newRing,
        added,
        keptZones,
        lastNumber,
        learnedBack,
        foundedBeside,
        replacedNodes);
  }

  Site keeping(Map<String, Integer> zones) {
    return new Site(
        name,
        firstGroup,
        groups,
        ring,
        added,
        zones,
        lastNumber,
        learnedBack,
        foundedBeside,
        replacedNodes);
  }

  Site withReplacedNodes(List<ReplacedSite.Node> nodes) {
    return new Site(
        name,
        firstGroup,
        groups,
        ring,
        added,
        keptZones,
        lastNumber,
        learnedBack,
        foundedBeside,
        nodes);
  }
}
