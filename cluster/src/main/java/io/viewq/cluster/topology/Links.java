package io.viewq.cluster.topology;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Whom each node suspects, by name, and so which replicas could go on together. */
public record Links(Map<String, List<String>> suspected) {
  /**
   * Returns the replicas to leave out, each with its reason, so that all the others reach each
   * other. Two may both be ready only because their present sequencer joins them.
   */
  public Map<String, String> cutOffAmong(List<String> replicas) {
    Map<String, String> cutOff = new HashMap<>();
    List<String> left = new ArrayList<>(replicas);
    while (left.stream().anyMatch(node -> !cutOffFrom(node, left).isEmpty())) {
      String worst =
          left.stream().max(comparingInt(node -> cutOffFrom(node, left).size())).orElseThrow();
      cutOff.put(worst, "cut off from " + String.join(", ", cutOffFrom(worst, left)));
      left.remove(worst);
    }
    return cutOff;
  }

  private List<String> cutOffFrom(String node, List<String> others) {
    return others.stream().filter(other -> suspects(node, other) || suspects(other, node)).toList();
  }

  private boolean suspects(String node, String other) {
    return suspected.getOrDefault(node, List.of()).contains(other);
  }
}
