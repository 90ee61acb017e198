package io.viewq.cluster.topology;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A site that has been added to a running cluster, and has no groups yet. See {@link NewSites}.
 *
 * @param version that of the map which added it, or which called it off
 * @param calledOff whether its nodes have been removed again. It stays in the map, since a group
 *     that is down must still learn that it has its zones back
 * @param awaited the former owners of its zones that have yet to say which of them they keep
 * @param keptZones the group of each zone that the others have kept
 * @param lastNumber the highest position or token that the others have reported
 * @param mayHaveServed whether a recovery of the directory may have forgotten that it got its
 *     groups
 */
public record PlannedSite(
    String name,
    long version,
    boolean calledOff,
    List<Integer> awaited,
    Map<String, Integer> keptZones,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        long lastNumber,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean mayHaveServed) {
  public PlannedSite {
    awaited = List.copyOf(awaited);
    keptZones = Collections.unmodifiableMap(new TreeMap<>(keptZones));
  }

  PlannedSite(String name, long version, boolean calledOff, List<Integer> awaited) {
    this(name, version, calledOff, awaited, Map.of(), 0, /* mayHaveServed= */ false);
  }

  PlannedSite afterRecovery() {
    return new PlannedSite(
        name, version, calledOff, awaited, keptZones, lastNumber, /* mayHaveServed= */ !calledOff);
  }
}
