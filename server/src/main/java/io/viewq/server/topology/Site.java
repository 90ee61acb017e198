package io.viewq.server.topology;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.group.NodeId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Some nodes in one place, and the groups that live only on them.
 *
 * @param groups how many it has, with consecutive numbers from {@code firstGroup}
 * @param ring those of its nodes that take replicas, in the order that {@link Ring} explains
 * @param added the version of the map that added it, or 0 if the cluster was created with it
 * @param keptZones the group of each of its zones that had state by then, and so stayed there
 * @param lastNumber no position or token of its zones' former owners was higher, so its groups
 *     count on from there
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
        long lastNumber) {
  public Site {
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
    this(name, firstGroup, groups, ring, added, keptZones, /* lastNumber= */ 0);
  }

  Site withRing(List<NodeId> newRing) {
    return new Site(name, firstGroup, groups, newRing, added, keptZones, lastNumber);
  }

  Site keeping(Map<String, Integer> zones) {
    return new Site(name, firstGroup, groups, ring, added, zones, lastNumber);
  }
}
