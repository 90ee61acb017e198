package io.viewq.cli.admin;

import static java.util.Objects.requireNonNull;

import io.viewq.server.topology.Links;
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
  record Page(String trouble) {
    /** Returns as much as the vitals of a node that has no such page can tell. */
    static Page of(Overview.Vitals vitals) {
      if (vitals.stuck()) {
        return new Page("its disk or a thread is stalled");
      }
      return new Page(vitals.diskLow() ? "its disk is low on space" : "");
    }
  }

  /** Returns the group as it would be left: with the sound replicas that all reach each other. */
  Health.Group after(Health.Group group, List<String> stopping, Links links) {
    Map<String, String> absent = new HashMap<>();
    for (String node : group.ready()) {
      String trouble =
          stopping.contains(node) ? "stopped" : requireNonNull(pages.get(node)).trouble();
      if (!trouble.isEmpty()) {
        absent.put(node, trouble);
      }
    }
    Health.Group sound = group.without(absent);
    return sound.without(links.cutOffAmong(sound.ready()));
  }
}
