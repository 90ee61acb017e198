package io.viewq.server.config;

import java.util.List;
import java.util.Set;

/**
 * A split that a backup holds, and with which a cluster for that backup begins.
 *
 * @param zones those that the child took. If there are none, it took the half that the salt picks
 * @param site on whose nodes the child lives, or empty for those of the shared groups
 */
public record PastSplit(int parent, int child, List<String> zones, int salt, String site) {
  public PastSplit {
    zones = List.copyOf(zones);
  }

  /** Checks that the children follow a first map's other groups, in the order of their splits. */
  static void check(List<PastSplit> splits, int directory, int firstChild, Set<String> sites) {
    int child = firstChild;
    for (PastSplit split : splits) {
      if (split.child != child++
          || split.parent < 0
          || split.parent >= split.child
          || split.parent == directory
          || !(split.site.isEmpty() || sites.contains(split.site))) {
        throw new ConfigException(
            "splits does not fit the groups and sites; leave it as 'viewq init' wrote it");
      }
    }
  }
}
