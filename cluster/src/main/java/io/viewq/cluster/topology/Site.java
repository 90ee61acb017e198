package io.viewq.cluster.topology;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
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
 * @param learnedBack the version of the map in which release 0.4.0 took it back after a recovery,
 *     if its zones had gone to a newer site meanwhile. Otherwise 0
 * @param foundedBeside the {@link #innerSitesAtFounding}, if that release's taking back has changed
 *     which sites are older than this one
 * @param servesAt the other site on whose nodes its groups live, or empty. See {@link Switches}
 * @param standby if copies of its groups are kept somewhere else than at its {@link #place}
 * @param fences the old eras that may still serve, or whose data is kept, oldest first
 */
@JsonIgnoreProperties("replaced_nodes") // That release's note of a forgotten site of this name.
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
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY) String servesAt,
    @JsonInclude(JsonInclude.Include.NON_NULL) @JsonSetter(nulls = Nulls.SET)
        @Nullable Standby standby,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Fence> fences) {
  public Site {
    fences = List.copyOf(fences);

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
        /* servesAt= */ "",
        null,
        List.of());
  }

  /**
   * Whether its nodes have been taken out. Its groups then live as the shared ones do. They keep
   * their numbers and zones, on which tokens, cursors and later splits rest.
   */
  @JsonIgnore
  public boolean isRemoved() {
    return ring.isEmpty();
  }

  /** Returns the site on whose nodes its groups are to live, which is usually itself. */
  public String place() {
    return servesAt.isEmpty() ? name : servesAt;
  }

  /** Returns the version of the last word that gave it its zones. */
  long cessionVersion() {
    return Math.max(added, learnedBack);
  }

  /** Whether the two, which have one name, come from the same word of the directory. */
  boolean hasGrantOf(Site other) {
    return added == other.added && firstGroup == other.firstGroup;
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
        servesAt,
        standby,
        fences);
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
        servesAt,
        standby,
        fences);
  }

  Site servingAt(String place) {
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
        place.equals(name) ? "" : place,
        standby,
        fences);
  }

  Site withStandby(@Nullable Standby next) {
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
        servesAt,
        next,
        fences);
  }

  Site withFences(List<Fence> next) {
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
        servesAt,
        standby,
        next);
  }
}
