package io.viewq.cluster.config;

import com.fasterxml.jackson.annotation.JsonInclude;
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
 * @param skippedGroups the numbers that a recovered directory gave to no group
 * @param removedSites those that have groups and no nodes, in the order of their names
 */
public record PastGroups(
    List<String> siteOrder,
    List<PastSplit> splits,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> skippedGroups,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> removedSites) {
  public static final PastGroups NONE = new PastGroups(List.of(), List.of(), List.of(), List.of());

  public PastGroups {
    siteOrder =
        siteOrder.equals(siteOrder.stream().sorted().toList()) ? List.of() : List.copyOf(siteOrder);
    splits = List.copyOf(splits);
    skippedGroups = List.copyOf(skippedGroups);
    removedSites = removedSites.stream().sorted().toList();
    removedSites.forEach(FirstSites::requireName);
  }

  /**
   * Returns each site's first group.
   *
   * @throws ConfigException unless each number up to the last is then skipped or used once, and
   *     children come after their parents
   */
  public SortedMap<Integer, String> sitesByFirstGroup(
      Set<String> sitesWithNodes, int directory, int siteGroups) {
    Set<String> sites = new TreeSet<>(sitesWithNodes);
    require(removedSites.stream().allMatch(sites::add) && (sites.isEmpty() || siteGroups > 0));
    Deque<String> left = new ArrayDeque<>(siteOrder.isEmpty() ? new TreeSet<>(sites) : siteOrder);
    require(left.size() == sites.size() && left.containsAll(sites));
    SortedMap<Integer, String> firsts = new TreeMap<>();
    Deque<PastSplit> children = new ArrayDeque<>(splits);
    Deque<Integer> skipped = new ArrayDeque<>(skippedGroups);
    int next = directory + 1;
    while (!left.isEmpty() || !children.isEmpty()) {
      if (!skipped.isEmpty() && skipped.getFirst() == next) {
        next = skipped.remove() + 1;
      } else if (!children.isEmpty() && children.getFirst().child() == next) {
        PastSplit split = children.remove();
        require(split.parent() != directory && !skippedGroups.contains(split.parent()));
        require(split.parent() >= 0 && split.parent() < split.child());
        require(split.site().isEmpty() || sites.contains(split.site()));
        next++;
      } else {
        require(!left.isEmpty());
        firsts.put(next, left.remove());
        next += siteGroups;
      }
    }
    require(skipped.isEmpty());
    return firsts;
  }

  private static void require(boolean fits) {
    if (!fits) {
      throw new ConfigException(
          "groups and sites do not fit the backup's; 'viewq backup --check' prints the options that 'viewq init' needs");
    }
  }
}
