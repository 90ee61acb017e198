package io.viewq.cluster.topology;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.state.levels.Program;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Which numbers new groups get. A recovered directory may have forgotten the newest groups, and
 * could never take one back whose number it had given to another. So it skips the next numbers.
 */
final class GroupNumbers {
  /** A recovery skips one in so many of the numbers that are left: 255 at first, and never all. */
  private static final int SKIPPED_PART = 16;

  private GroupNumbers() {}

  static int next(Topology map) {
    return Math.max(map.groups().size(), map.nextGroup());
  }

  /** Maps of the first level can have no gap. */
  static Topology skipping(Topology map) {
    int next = next(map);
    return map.level() == Program.FIRST_LEVEL
        ? map
        : map.withNextGroup(next + (ClusterConfig.MAX_GROUPS - next) / SKIPPED_PART);
  }

  /** Gives those groups the numbers from {@code first} on. */
  static Topology placing(Topology map, int first, List<Placement> added) {
    List<Placement> groups = new ArrayList<>(map.groups());
    int end = first + added.size();
    groups.addAll(Collections.nCopies(Math.max(0, end - groups.size()), Placement.VACANT));
    Collections.copy(groups.subList(first, end), added);
    return map.withGroups(groups);
  }
}
