package io.viewq.server.config;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * How the cluster of a backup came by its groups. A restored one numbers them in the same way,
 * since the cursors of feeds name groups by their numbers.
 *
 * @param siteOrder the sites in the order of their groups; empty if that is the order of their
 *     names
 * @param splits in the order of their children. The sites get the numbers that those leave free
 */
public record PastGroups(List<String> siteOrder, List<PastSplit> splits) {
  public static final PastGroups NONE = new PastGroups(List.of(), List.of());

  public PastGroups {
    siteOrder =
        siteOrder.equals(siteOrder.stream().sorted().toList()) ? List.of() : List.copyOf(siteOrder);
    splits = List.copyOf(splits);
  }

  /**
   * Returns each site's first group.
   *
   * @throws ConfigException unless all groups then have consecutive numbers, after their parents'
   */
  public SortedMap<Integer, String> sitesByFirstGroup(
      Set<String> sites, int directory, int siteGroups) {
    Deque<String> left = new ArrayDeque<>(siteOrder.isEmpty() ? new TreeSet<>(sites) : siteOrder);
    require(left.size() == sites.size() && left.containsAll(sites));
    SortedMap<Integer, String> firsts = new TreeMap<>();
    int next = directory + 1;
    for (PastSplit split : splits) {
      for (; next < split.child() && !left.isEmpty(); next += siteGroups) {
        firsts.put(next, left.remove());
      }
      require(split.child() == next++ && split.parent() != directory);
      require(split.parent() >= 0 && split.parent() < split.child());
      require(split.site().isEmpty() || sites.contains(split.site()));
    }
    for (; !left.isEmpty(); next += siteGroups) {
      firsts.put(next, left.remove());
    }
    return firsts;
  }

  private static void require(boolean fits) {
    if (!fits) {
      throw new ConfigException(
          "groups and sites do not fit the backup's; 'viewq backup --check' prints the options that 'viewq init' needs");
    }
  }
}
