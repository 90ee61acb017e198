package io.viewq.cluster.topology;

import io.viewq.group.NodeId;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** How many groups are to have their home at each place of a ring. */
final class Quotas {
  private final List<List<NodeId>> windows;
  private final int[] homes;
  private final Map<NodeId, Integer> loads = new HashMap<>();

  Quotas(List<List<NodeId>> windows) {
    this.windows = windows;
    this.homes = new int[windows.size()];
  }

  void add(int place, int groups) {
    homes[place] += groups;
    windows.get(place).forEach(node -> loads.merge(node, groups, Integer::sum));
  }

  int at(int place) {
    return homes[place];
  }

  /**
   * Shifts groups from the fullest place to the emptiest until no two differ by more than one, and
   * from then on for as long as that evens out the replicas. It changes nothing else, since each
   * shift may move a whole group.
   */
  void level() {
    while (true) {
      List<Long> fullness = IntStream.range(0, homes.length).mapToObj(this::fullness).toList();
      int from = fullness.indexOf(Collections.max(fullness));
      int to = fullness.indexOf(Collections.min(fullness));
      int gap = homes[from] - homes[to];
      long before = unevenness();
      shift(from, to);
      if (gap == 0 || (gap == 1 && unevenness() >= before)) {
        shift(to, from);
        return;
      }
    }
  }

  /** Returns the sum of the squares of the nodes' loads, which is least when they are equal. */
  long unevenness() {
    return loads.values().stream().mapToLong(load -> (long) load * load).sum();
  }

  private void shift(int from, int to) {
    add(from, -1);
    add(to, 1);
  }

  /** Orders places by their homes, and then by the replicas in their windows. */
  private long fullness(int place) {
    int replicas = windows.get(place).stream().mapToInt(node -> loads.getOrDefault(node, 0)).sum();
    return ((long) homes[place] << Integer.SIZE) + replicas;
  }
}
