package io.viewq.cluster.topology;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.cluster.config.PastSplit;
import io.viewq.group.NodeId;
import io.viewq.protocol.ZoneChoice;
import java.util.List;

/**
 * A split of a group, which the map keeps for ever once it is decided. See {@link Splits}.
 *
 * @param version that of the map which began it; 0 if the cluster was restored with it
 * @param zones those that the child takes, in ascending order. If there are none, it takes the half
 *     that {@code salt} picks
 * @param site on whose nodes the child is to live, or empty for those of the shared groups
 * @param copied while it is {@code COPYING}, the parent's replicas whose copies are ready
 * @param unacknowledged whether its proposer has yet to say that it knows the outcome. A command
 *     that was interrupted can so tell its own split from an earlier one
 * @param parentEra the one that the parent had reached by then, or 0 below level 4. A state of the
 *     parent that has served in no later one has nothing of the child's zones from after the split
 */
public record GroupSplit(
    long version,
    int parent,
    int child,
    List<String> zones,
    int salt,
    String site,
    Stage stage,
    List<NodeId> copied,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unacknowledged,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        long parentEra) {
  /** Maps of a lower level cannot hold that mark. */
  public static final int ACKNOWLEDGING_LEVEL = 3;

  private static final int PARENT_ERA_LEVEL = 4;

  /** The split is over once the child's {@link Placement} shows that it has been founded. */
  public enum Stage {
    /** The parent's replicas prepare the child's store. The child's number is only reserved. */
    COPYING,
    /** The parent is to log the split, or has done so. */
    DECIDED,
    /** A copy found no room. The child's number is reserved for the parent's next split. */
    CALLED_OFF
  }

  public GroupSplit {
    zones = zones.stream().distinct().sorted().toList();
    copied = copied.stream().distinct().sorted().toList();
  }

  /** Describes one that needs no acknowledgement. */
  public GroupSplit(
      long version,
      int parent,
      int child,
      List<String> zones,
      int salt,
      String site,
      Stage stage,
      List<NodeId> copied) {
    this(
        version,
        parent,
        child,
        zones,
        salt,
        site,
        stage,
        copied,
        /* unacknowledged= */ false,
        /* parentEra= */ 0);
  }

  public ZoneChoice choice() {
    return new ZoneChoice(zones, salt);
  }

  public boolean isDecided() {
    return stage == Stage.DECIDED;
  }

  public boolean isCalledOff() {
    return stage == Stage.CALLED_OFF;
  }

  /** Whether both sides begin from a backup, so that neither is made from the other. */
  public boolean isRestored() {
    return version == 0;
  }

  static GroupSplit restored(PastSplit past) {
    return new GroupSplit(
        0,
        past.parent(),
        past.child(),
        past.zones(),
        past.salt(),
        past.site(),
        Stage.DECIDED,
        List.of());
  }

  /** Takes the map in which it is begun. */
  GroupSplit withParentEraIn(Topology map) {
    long era =
        map.level() < PARENT_ERA_LEVEL
            ? 0
            : SplitLineage.of(map, parent).line().stream()
                .mapToLong(it -> map.group(it).assignment().lineup().era())
                .max()
                .orElseThrow();
    return new GroupSplit(
        version, parent, child, zones, salt, site, stage, copied, unacknowledged, era);
  }

  GroupSplit withCopied(List<NodeId> nodes) {
    return new GroupSplit(
        version, parent, child, zones, salt, site, stage, nodes, unacknowledged, parentEra);
  }

  GroupSplit withUnacknowledged(boolean isMarked) {
    return new GroupSplit(
        version, parent, child, zones, salt, site, stage, copied, isMarked, parentEra);
  }

  GroupSplit decided() {
    return new GroupSplit(
        version,
        parent,
        child,
        zones,
        salt,
        site,
        Stage.DECIDED,
        List.of(),
        unacknowledged,
        parentEra);
  }

  GroupSplit calledOff() {
    return new GroupSplit(version, parent, child, zones, salt, site, Stage.CALLED_OFF, List.of());
  }

  GroupSplit in(String newSite) {
    return new GroupSplit(
        version, parent, child, zones, salt, newSite, stage, copied, unacknowledged, parentEra);
  }
}
