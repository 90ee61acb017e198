package io.viewq.cli.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.viewq.cli.text.Table;
import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.Topology;
import io.viewq.protocol.wire.QueueInfo;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** How much of each group a site's last promotion has kept. It is also what --json prints. */
record KeptPositions(
    String site, String servesAt, String takenFrom, Fence.State fence, List<Group> groups) {
  /**
   * One group.
   *
   * @param keptToPosition absent until it has begun its new era
   * @param completeAtMs until when it has all of the old side's history, if that is known
   * @param held by zone, the tasks that devices hold now
   */
  record Group(
      int group,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long keptToPosition,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long completeAtMs,
      Map<String, Long> held) {}

  /** Returns the fence of the last promotion, unless its old data has been discarded. */
  static Optional<Fence> fenceIn(Topology map, String site) {
    return Fences.of(map, site).reversed().stream().filter(Fence::keepsData).findFirst();
  }

  /**
   * Returns that fence and those just before it that have the same place, oldest first. A promotion
   * that is repeated makes another if it finds more groups waiting.
   */
  static List<Fence> fencesIn(Topology map, String site) {
    String place = fenceIn(map, site).map(Fence::place).orElse("");
    return Fences.of(map, site).reversed().stream()
        .filter(Fence::keepsData)
        .takeWhile(it -> it.place().equals(place))
        .toList()
        .reversed();
  }

  /** Returns their groups, each as the last of them has it. */
  static List<Fence.Group> groupsIn(Topology map, String site) {
    Map<Integer, Fence.Group> groups = new TreeMap<>();
    fencesIn(map, site).forEach(fence -> fence.groups().forEach(it -> groups.put(it.group(), it)));
    return List.copyOf(groups.values());
  }

  /** {@code queues} gives the zones, and may have those of other groups too. */
  static KeptPositions of(Topology map, String site, List<QueueInfo> queues) {
    Fence fence = fenceIn(map, site).orElseThrow();
    return new KeptPositions(
        site,
        map.site(site).orElseThrow().place(),
        fence.place(),
        Fences.isUnfenced(map, site) ? Fence.State.UNFENCED : fence.state(),
        groupsIn(map, site).stream()
            .map(
                it ->
                    new Group(
                        it.group(),
                        known(it.keptTo()),
                        known(it.completeAtMillis()),
                        heldIn(it.group(), queues)))
            .toList());
  }

  private static @Nullable Long known(long value) {
    return value == Fence.UNKNOWN ? null : value;
  }

  private static Map<String, Long> heldIn(int group, List<QueueInfo> queues) {
    Map<String, Long> held = new TreeMap<>();
    queues.stream()
        .filter(it -> it.getGroup() == group)
        .forEach(it -> held.merge(it.getZone(), it.getClaimed() + it.getOverdue(), Long::sum));
    return held;
  }

  /** A group without zones gets a row too, since the old side may have made some. */
  void print(PrintWriter out) {
    Table table = new Table("ZONE", "GROUP", "KEPT-TO-POSITION", "COMPLETE-AT", "HELD");
    for (Group group : groups) {
      String position = Objects.toString(group.keptToPosition(), "");
      Long millis = group.completeAtMs();
      String time = millis == null ? "unknown" : Instant.ofEpochMilli(millis).toString();
      (group.held().isEmpty() ? Map.of("", 0L) : group.held())
          .forEach((zone, held) -> table.row(zone, group.group(), position, time, held));
    }
    table.print(out);
    out.printf("What was done at %s after these positions is missing.%n", takenFrom);
  }
}
