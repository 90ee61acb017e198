package io.viewq.admin.nodes;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.viewq.cluster.topology.Links;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the nodes that are to stay say of themselves, by name, and so which of them count. */
public record Checkups(Map<String, Page> pages) {
  private static final String OTHER_RELEASE =
      "runs another release, and 0.3.0 has damaged the group's locks, so it needs a majority on one."
          + " The upgrade that tips it cannot avoid a wait: make that one while devices are idle";

  /** A group in which those replicas and the others do not count towards one majority. */
  record DamagedGroup(int group, List<String> olderReplicas) {}

  /**
   * The answer to {@code GET /v1/node/checkup}.
   *
   * @param trouble empty for a sound node
   * @param damagedGroups absent from a node of an earlier release
   */
  record Page(String trouble, @Nullable List<DamagedGroup> damagedGroups) {
    Page(String trouble) {
      this(trouble, null);
    }

    /** Returns as much as the vitals of a node that has no such page can tell. */
    static Page of(Overview.Vitals vitals) {
      if (vitals.stuck()) {
        return new Page("its disk or a thread is stalled");
      }
      return new Page(vitals.diskLow() ? "its disk is low on space" : "");
    }
  }

  /** Returns the group as it would be left: with the sound replicas that all reach each other. */
  public Health.Group after(Health.Group group, List<String> stopping, Links links) {
    Map<String, String> absent = new HashMap<>();
    for (String node : group.ready()) {
      String trouble =
          stopping.contains(node) ? "stopped" : requireNonNull(pages.get(node)).trouble();
      if (!trouble.isEmpty()) {
        absent.put(node, trouble);
      }
    }
    Health.Group sound = group.without(absent);
    Health.Group alike = sound.without(ofTheRarerRelease(sound));
    return alike.without(links.cutOffAmong(alike.ready()));
  }

  private Map<String, String> ofTheRarerRelease(Health.Group group) {
    Set<String> older =
        pages.values().stream()
            .flatMap(page -> Stream.ofNullable(page.damagedGroups()).flatMap(List::stream))
            .filter(damaged -> damaged.group() == group.group())
            .flatMap(damaged -> damaged.olderReplicas().stream())
            .filter(group.ready()::contains)
            .collect(toSet());
    boolean areOlderRarer = 2 * older.size() <= group.ready().size();
    return group.ready().stream()
        .filter(node -> older.contains(node) == areOlderRarer)
        .collect(toMap(node -> node, _ -> OTHER_RELEASE));
  }
}
