package io.viewq.cli.cluster;

import static java.util.Objects.requireNonNull;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.nodes.Health;
import io.viewq.admin.nodes.Nodes;
import io.viewq.admin.nodes.OldGroup;
import io.viewq.admin.text.Terminal;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.SplitLineage;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.QuarantineInfo;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * What a promoted site has confirmed, and an undoing would give up. A quarantine stops only claims,
 * and producers follow a promotion by themselves.
 *
 * @param serving the groups that the undoing would take
 */
record WorkSincePromotion(String site, Topology map, List<Health.Group> serving) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  void requireNone(ViewqClient client, Nodes nodes) {
    List<Integer> resumed = resumedGroups(client);
    if (!resumed.isEmpty()) {
      throw refusal("zones of groups %s have been resumed".formatted(Terminal.ranges(resumed)));
    }
    Map<Integer, CompletableFuture<OldGroup.Count>> asked = new TreeMap<>();
    for (Health.Group group : serving) {
      asked.put(
          group.group(),
          OldGroup.countAt(
              TopologyJson.node(requireNonNull(group.sequencer())),
              group.group(),
              keptTo(group.group()),
              nodes));
    }
    asked.values().removeIf(it -> it.join().events() == 0 && it.join().isAll());
    long events = asked.values().stream().mapToLong(it -> it.join().events()).sum();
    String groups = Terminal.ranges(List.copyOf(asked.keySet()));
    if (events > 0) {
      boolean isAll = asked.values().stream().allMatch(it -> it.join().isAll());
      throw refusal(
          "groups %s have confirmed changes of tasks since the promotion (%d%s)"
              .formatted(groups, events, isAll ? "" : " or more"));
    } else if (!asked.isEmpty()) {
      throw refusal("groups %s cannot show that they have changed no task".formatted(groups));
    }
  }

  private CommandException refusal(String cause) {
    return new CommandException(
        ExitCode.REFUSED,
        "%s, so an undoing could lose confirmed work, and nothing was changed. %s"
            .formatted(cause, waysOn(site)));
  }

  static String waysOn(String site) {
    return "To keep that work, go on where %s serves, and go home with 'viewq standby discard' and 'viewq standby switch'. Or add --force, and then bring it over with 'viewq standby gap %1$s --export DIR'"
        .formatted(site);
  }

  /** A group that has been split off since goes on in its ancestor's positions. */
  private long keptTo(int group) {
    List<Fence.Group> taken = KeptPositions.groupsIn(map, site);
    return SplitLineage.of(map, group).line().reversed().stream()
        .flatMap(ancestor -> taken.stream().filter(it -> it.group() == ancestor))
        .mapToLong(it -> Math.max(0, it.keptTo()))
        .findFirst()
        .orElse(0);
  }

  /** A group counts if any of its zones has been resumed, or if it does not say. */
  private List<Integer> resumedGroups(ViewqClient client) {
    List<Integer> resumed = new ArrayList<>(serving.stream().map(Health.Group::group).toList());
    Search.Builder search =
        Search.newBuilder().setSought(Sought.QUARANTINES).setLimit(Limits.TASKS_PER_REQUEST);
    while (!resumed.isEmpty()) {
      Found page = client.search(search.build()).deadline(TIMEOUT).run();
      resumed.removeAll(
          page.getQuarantinesList().stream()
              .filter(it -> it.getResumedPrefixesCount() == 0)
              .map(QuarantineInfo::getGroup)
              .toList());
      if (!page.hasNext()) {
        break;
      }
      search.setAfter(page.getNext());
    }
    return resumed;
  }
}
