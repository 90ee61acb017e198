package io.viewq.cli.cluster;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.connect.Reached;
import io.viewq.admin.nodes.Health;
import io.viewq.admin.nodes.HeldCopies;
import io.viewq.admin.nodes.Nodes;
import io.viewq.admin.text.Terminal;
import io.viewq.cli.text.Table;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.GroupSplit;
import io.viewq.cluster.topology.Majority;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.QuarantineInfo;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a promotion would do, by what the nodes say before it.
 *
 * @param after the map that the directory would make
 * @param absent the nodes at {@code place} that did not answer
 */
record PromotionPlan(
    String site,
    String place,
    Topology before,
    Topology after,
    Health health,
    List<NodeId> absent,
    HeldCopies copies) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** What {@code --dry-run --json} prints. */
  record Summary(String site, String to, List<Source> groups) {}

  /**
   * What one group would go on from.
   *
   * @param from a node's name, or words. Empty if there is nothing
   */
  record Source(
      int group,
      String from,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long position,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long completeAtMs) {}

  /** Returns nothing if the map has that promotion already. */
  static Optional<PromotionPlan> make(
      DirectoryClient directory, Reached reached, Topology before, String site, String place)
      throws IOException, InterruptedException {
    MapChange bare = new MapChange.Promote(site, place, before.version(), List.of(), Map.of());
    Topology tried = directory.propose(Proposal.of(bare).asDryRun()).map();
    if (SiteLoss.reseatedGroups(before, tried).isEmpty()
        && before.site(site).orElseThrow().place().equals(place)) {
      return Optional.empty();
    }
    Health health = SiteLoss.survey(reached);
    List<String> running = health.running();
    List<NodeId> there =
        before.nodes().stream().filter(it -> it.site().equals(place)).map(Member::node).toList();
    List<NodeId> absent = there.stream().filter(it -> !running.contains(it.toString())).toList();
    if (absent.size() == there.size()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE, "no node of %s answers, so nothing was changed".formatted(place));
    }
    MapChange seated = new MapChange.Promote(site, place, before.version(), absent, Map.of());
    Topology after = directory.propose(Proposal.of(seated).asDryRun()).map();
    try (Nodes nodes = Nodes.of(reached)) {
      HeldCopies copies =
          HeldCopies.at(there.stream().filter(it -> !absent.contains(it)).toList(), nodes);
      return Optional.of(new PromotionPlan(site, place, before, after, health, absent, copies));
    }
  }

  MapChange change() {
    Map<Integer, Long> completeAtMillis = new TreeMap<>();
    for (Source source : sources()) {
      if (source.completeAtMs() != null) {
        completeAtMillis.put(source.group(), source.completeAtMs());
      }
    }
    return new MapChange.Promote(site, place, before.version(), absent, completeAtMillis);
  }

  void requirePossible(ViewqClient client, boolean mayStartEmpty, boolean force) {
    List<Health.Group> serving =
        health.groups().stream()
            .filter(it -> it.serves() && groups().contains(it.group()))
            .toList();

    if (!isUndo() && (!serving.isEmpty() || groups().isEmpty())) {
      throw new CommandException(
          ExitCode.REFUSED,
          "%s is serving%s, so nothing was changed. 'viewq standby switch %1$s --to %s' moves it with nothing lost"
              .formatted(
                  site,
                  serving.isEmpty()
                      ? ""
                      : " groups "
                          + Terminal.ranges(serving.stream().map(Health.Group::group).toList()),
                  place));
    }
    List<Integer> working = force ? List.of() : resumedAmong(serving, client);
    if (!working.isEmpty()) {
      throw new CommandException(
          ExitCode.REFUSED,
          "zones of groups %s have been resumed, so the work since the promotion would be lost, and nothing was changed. 'viewq standby discard' and 'viewq standby switch' keep that. To give it up, add --force"
              .formatted(Terminal.ranges(working)));
    }
    List<Integer> outnumbered =
        groups().stream().filter(it -> !hasMajority(after.replicasOf(it))).toList();
    List<Integer> lacking =
        sources().stream().filter(it -> it.from().isEmpty()).map(Source::group).toList();
    if (!outnumbered.isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "too few nodes of %s answer for a majority in groups %s, so nothing was changed.%s"
              .formatted(place, Terminal.ranges(outnumbered), hintAtAbsent()));
    } else if (!lacking.isEmpty() && !mayStartEmpty) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "%s has no copy of groups %s, so nothing was changed.%s Only to give up their tasks, add --start-empty"
              .formatted(place, Terminal.ranges(lacking), hintAtAbsent()));
    }
  }

  /** A group counts if any of its zones has been resumed, or if it does not say. */
  private static List<Integer> resumedAmong(List<Health.Group> serving, ViewqClient client) {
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

  private String hintAtAbsent() {
    return absent.isEmpty()
        ? ""
        : " Start %s.".formatted(absent.stream().map(NodeId::toString).collect(joining(", ")));
  }

  private boolean hasMajority(List<NodeId> seats) {
    List<String> running = health.running();
    return Majority.spare(
            (int) seats.stream().filter(it -> running.contains(it.toString())).count(),
            seats.size())
        >= 0;
  }

  private boolean isUndo() {
    return Fences.of(before, site).stream()
        .anyMatch(it -> it.keepsData() && it.place().equals(place));
  }

  private List<Integer> groups() {
    return SiteLoss.reseatedGroups(before, after);
  }

  private List<Source> sources() {
    return groups().stream().map(this::sourceOf).toList();
  }

  private Source sourceOf(int group) {
    Optional<HeldCopies.Best> best = copies.bestOf(group, after);
    if (best.isPresent()) {
      return new Source(
          group,
          best.get().node(),
          best.get().position(),
          best.get().completeAt().map(Instant::toEpochMilli).orElse(null));
    } else if (copies.hasReplicaOf(group, after)) {
      return new Source(group, "a replica", null, null);
    }
    String parent =
        after
            .splitOf(group)
            .map(GroupSplit::parent)
            .filter(it -> groups().contains(it) && !copies.hasBegunCopyOf(group, after))
            .filter(it -> !sourceOf(it).from().isEmpty())
            .map(it -> "group " + it + ", before their split")
            .orElse("");
    return new Source(group, parent, null, null);
  }

  Summary summary() {
    return new Summary(site, place, sources());
  }

  void print(PrintWriter out) {
    Table table = new Table("GROUP", "GOES-ON-FROM", "POSITION", "COMPLETE-AT");
    for (Source source : sources()) {
      Long millis = source.completeAtMs();
      table.row(
          source.group(),
          source.from().isEmpty() ? "nothing" : source.from(),
          Objects.toString(source.position(), ""),
          millis == null ? "" : Instant.ofEpochMilli(millis));
    }
    table.withoutEmpty("COMPLETE-AT").print(out);
  }

  String risk() {
    String lost = KeptPositions.fenceIn(after, site).map(Fence::place).orElse(site);
    return """
    %s goes on at %s, without what only %s has. All its sessions end.
    Nodes of %3$s that are only cut off go on giving out tasks until they reach another site.
    They then stop, and keep their data until 'viewq standby discard'.\
    """
        .formatted(site, place, lost);
  }
}
