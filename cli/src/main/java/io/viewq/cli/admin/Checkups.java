package io.viewq.cli.admin;

import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the nodes that are to stay say of themselves, by name, and so which of them count. */
record Checkups(Map<String, Page> pages) {
  /**
   * The answer to {@code GET /v1/node/checkup}.
   *
   * @param trouble empty for a sound node
   */
  record Page(String trouble, List<String> suspected) {}

  /**
   * Returns the group as it would be left. Two replicas may both be ready only because the one that
   * stops joins them, so it counts only replicas that all reach each other.
   */
  Health.Group after(Health.Group group, List<String> stopping) {
    Map<String, String> absent = new HashMap<>();
    List<String> left = new ArrayList<>();
    for (String node : group.ready()) {
      String trouble = stopping.contains(node) ? "stopped" : pageOf(node).trouble();
      if (trouble.isEmpty()) {
        left.add(node);
      } else {
        absent.put(node, trouble);
      }
    }
    while (left.stream().anyMatch(node -> !cutOffFrom(node, left).isEmpty())) {
      String worst =
          left.stream().max(comparingInt(node -> cutOffFrom(node, left).size())).orElseThrow();
      absent.put(worst, "cut off from " + String.join(", ", cutOffFrom(worst, left)));
      left.remove(worst);
    }
    return group.without(absent);
  }

  private List<String> cutOffFrom(String node, List<String> others) {
    return others.stream().filter(other -> suspects(node, other) || suspects(other, node)).toList();
  }

  private boolean suspects(String node, String other) {
    return pageOf(node).suspected().contains(other);
  }

  private Page pageOf(String node) {
    return requireNonNull(pages.get(node));
  }
}
