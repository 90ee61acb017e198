package io.viewq.cluster.topology;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Gives groups their numbers. Release 0.4.0 skipped some after a recovery of the directory. */
final class GroupNumbers {
  private GroupNumbers() {}

  static int next(Topology map) {
    return DirectoryRecovery.nextGroup(map);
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
