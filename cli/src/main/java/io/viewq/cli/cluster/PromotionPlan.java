package io.viewq.cli.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.connect.Reached;
import io.viewq.admin.nodes.Health;
import io.viewq.admin.nodes.HeldCopies;
import io.viewq.admin.nodes.HeldCopies.Held;
import io.viewq.admin.nodes.Nodes;
import io.viewq.admin.nodes.OldGroup;
import io.viewq.admin.nodes.ReseatedGroups;
import io.viewq.admin.text.Terminal;
import io.viewq.cli.text.Table;
import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.Majority;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.SplitLineage;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a promotion would do, by what the nodes say before it. The command does no more than this
 * shows.
 *
 * @param change is what the directory is asked for. It changes nothing if the plan only finishes a
 *     promotion
 * @param after the map that the directory would make
 */
record PromotionPlan(
    MapChange.Promote change, Topology before, Topology after, Health health, HeldCopies copies) {
  /** A directory that lacks it refuses a change which names waiting groups, or holders. */
  private static final int LEVEL_OF_FINDINGS = 4;

  /** What {@code --dry-run --json} prints. */
  record Summary(String site, String to, List<Source> groups) {}

  /**
   * What one group would go on from.
   *
   * @param from a node's name, or words. Empty if there is nothing
   * @param holders the nodes that have that much
   */
  record Source(
      int group,
      String from,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long position,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long completeAtMs,
      @JsonIgnore List<String> holders) {}

  /** Returns nothing if the map has that promotion already, and all its groups have begun. */
  static Optional<PromotionPlan> make(
      DirectoryClient directory, Reached reached, Topology before, String site, String place)
      throws IOException, InterruptedException {
    MapChange.Promote change =
        new MapChange.Promote(site, place, before.version(), List.of(), Map.of());
    Topology after = tryOut(change, directory);
    Health health = SiteLoss.survey(reached);
    boolean takesFindings =
        health.programs().allMatch(it -> it.highestLevel() >= LEVEL_OF_FINDINGS);
    List<Integer> waiting =
        takesFindings
            ? waitingBeside(groupsOf(site, before, after), site, before, health)
            : List.of();
    List<String> running = health.running();
    List<NodeId> there =
        before.nodes().stream().filter(it -> it.site().equals(place)).map(Member::node).toList();
    List<NodeId> absent = there.stream().filter(it -> !running.contains(it.toString())).toList();
    change =
        new MapChange.Promote(site, place, before.version(), absent, Map.of(), waiting, Map.of());
    after = tryOut(change, directory);
    if (groupsOf(site, before, after).isEmpty()
        && before.site(site).orElseThrow().place().equals(place)) {
      return Optional.empty();
    } else if (absent.size() == there.size()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE, "no node of %s answers, so nothing was changed".formatted(place));
    }
    HeldCopies copies;
    try (Nodes nodes = Nodes.of(reached)) {
      copies = HeldCopies.at(there.stream().filter(it -> !absent.contains(it)).toList(), nodes);
    }
    Map<Integer, List<NodeId>> holders = unseatedHolders(before, after, copies);
    if (takesFindings && !holders.isEmpty()) {
      change =
          new MapChange.Promote(site, place, before.version(), absent, Map.of(), waiting, holders);
      after = tryOut(change, directory);
    }
    return Optional.of(new PromotionPlan(change, before, after, health, copies));
  }

  private static Topology tryOut(MapChange change, DirectoryClient directory)
      throws IOException, InterruptedException {
    return directory.propose(Proposal.of(change).asDryRun()).map();
  }

  private static List<Integer> waitingBeside(
      List<Integer> taken, String site, Topology map, Health health) {
    List<Integer> covered = Standbys.groupsOf(map, site);
    return health.waiting().stream()
        .map(Health.Group::group)
        .filter(it -> covered.contains(it) && !taken.contains(it))
        .toList();
  }

  /** Returns the holders of each group whose best copy would get no seat, the best first. */
  private static Map<Integer, List<NodeId>> unseatedHolders(
      Topology before, Topology after, HeldCopies copies) {
    Map<Integer, List<NodeId>> holders = new TreeMap<>();
    for (int group : SiteLoss.reseatedGroups(before, after)) {
      List<Held> all = copies.of(group);
      if (!all.isEmpty()
          && copies.seatedIn(after, group).stream()
              .allMatch(it -> it.position() < all.getFirst().position())) {
        holders.put(group, all.stream().map(Held::node).toList());
      }
    }
    return holders;
  }

  /** Returns those that it reseats, and those of a promotion that was left unfinished. */
  private static List<Integer> groupsOf(String site, Topology before, Topology after) {
    return Stream.concat(
            SiteLoss.reseatedGroups(before, after).stream(),
            KeptPositions.groupsIn(after, site).stream()
                .map(Fence.Group::group)
                .filter(it -> after.group(it).owesEra()))
        .distinct()
        .sorted()
        .toList();
  }

  /** Whether the map has yet to get it. */
  boolean isNew() {
    return !SiteLoss.reseatedGroups(before, after).isEmpty()
        || !before.site(change.site()).orElseThrow().place().equals(change.to());
  }

  boolean isUndo() {
    return Fences.of(before, change.site()).stream()
        .anyMatch(it -> it.keepsData() && it.place().equals(change.to()));
  }

  /** Returns the groups that it would take from replicas that serve. */
  List<Health.Group> serving() {
    List<Integer> reseated = SiteLoss.reseatedGroups(before, after);
    return health.groups().stream()
        .filter(it -> it.serves() && reseated.contains(it.group()))
        .toList();
  }

  List<Integer> servingNumbers() {
    return serving().stream().map(Health.Group::group).toList();
  }

  /**
   * Returns the groups for which an undoing would take a disk that is in doubt. A fenced replica
   * has applied its whole log, and cannot leave its tail out.
   *
   * @param isInDoubt takes the old group, and the position of such a disk
   */
  List<Integer> groupsWithDisks(BiPredicate<OldGroup, Long> isInDoubt, Nodes nodes)
      throws InterruptedException {
    List<Integer> reseated = SiteLoss.reseatedGroups(before, after);
    return OldGroup.allOf(KeptPositions.fencesIn(before, change.site()), before, nodes).stream()
        .filter(old -> reseated.contains(old.group()))
        .filter(
            old ->
                copies.seatedIn(after, old.group()).stream()
                    .anyMatch(it -> isInDoubt.test(old, it.position())))
        .map(OldGroup::group)
        .toList();
  }

  void requirePossible(boolean mayStartEmpty) {
    List<Health.Group> serving = serving();
    List<Integer> waiting = groups().stream().filter(it -> !servingNumbers().contains(it)).toList();
    if (isNew() && !isUndo() && !serving.isEmpty() && !waiting.isEmpty()) {
      // A switch needs every group to serve.
      throw new CommandException(
          ExitCode.REFUSED,
          "%s is serving groups %s, and is promoted only as a whole, so nothing was changed. Start the missing nodes of groups %s. If their disks are lost, stop the other nodes of %s, run this again, and then start those for 'viewq standby gap'"
              .formatted(
                  change.site(),
                  Terminal.ranges(servingNumbers()),
                  Terminal.ranges(waiting),
                  before.site(change.site()).orElseThrow().place()));
    } else if (isNew() && !isUndo() && (!serving.isEmpty() || groups().isEmpty())) {
      throw new CommandException(
          ExitCode.REFUSED,
          "%s is serving%s, so nothing was changed. 'viewq standby switch %1$s --to %s' moves it with nothing lost"
              .formatted(
                  change.site(),
                  serving.isEmpty() ? "" : " groups " + Terminal.ranges(servingNumbers()),
                  change.to()));
    } else if (!isNew()) {
      return; // The groups that can begin should, and the command then names the others.
    }
    List<Integer> outnumbered =
        groups().stream().filter(it -> !hasMajority(after.replicasOf(it))).toList();
    if (!outnumbered.isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "too few nodes of %s answer for a majority in groups %s, so nothing was changed.%s"
              .formatted(change.to(), Terminal.ranges(outnumbered), hintAtAbsent()));
    } else if (!lacking().isEmpty() && !mayStartEmpty) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "%s has no copy of groups %s, so nothing was changed.%s Only to give up their tasks, add --start-empty"
              .formatted(change.to(), Terminal.ranges(lacking()), hintAtAbsent()));
    }
  }

  /** Returns the recovery of its groups, in the map that has the change. */
  ReseatedGroups recoveryIn(Topology promoted, boolean mayStartEmpty) {
    return new ReseatedGroups(
        groups().stream().filter(it -> promoted.group(it).owesEra()).toList(),
        promoted.version(),
        mayStartEmpty ? lacking() : List.of(),
        sources().stream().collect(toMap(Source::group, Source::holders)),
        sources().stream()
            .filter(it -> it.position() != null)
            .collect(toMap(Source::group, it -> requireNonNull(it.position()))));
  }

  /**
   * Returns the change that gives the map the times of the groups which have kept all that was
   * shown.
   */
  Optional<MapChange> datingOf(Fence fence) {
    Map<Integer, Long> times = new TreeMap<>();
    for (Source source : sources()) {
      Long millis = source.completeAtMs();
      long position = requireNonNullElse(source.position(), Long.MAX_VALUE);
      if (millis != null
          && fence.group(source.group()).filter(it -> it.keptTo() >= position).isPresent()) {
        times.put(source.group(), millis);
      }
    }
    return times.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new MapChange.Promote(change.site(), change.to(), fence.version(), List.of(), times));
  }

  private String hintAtAbsent() {
    return change.absent().isEmpty()
        ? ""
        : " Start %s."
            .formatted(change.absent().stream().map(NodeId::toString).collect(joining(", ")));
  }

  private boolean hasMajority(List<NodeId> seats) {
    List<String> running = health.running();
    return Majority.spare(
            (int) seats.stream().filter(it -> running.contains(it.toString())).count(),
            seats.size())
        >= 0;
  }

  private List<Integer> groups() {
    return groupsOf(change.site(), before, after);
  }

  private List<Integer> lacking() {
    return sources().stream().filter(it -> it.from().isEmpty()).map(Source::group).toList();
  }

  private List<Source> sources() {
    Map<Integer, Integer> splits = new HashMap<>();
    for (Fence.Group taken : KeptPositions.groupsIn(after, change.site())) {
      copies.seatedIn(after, taken.group()).stream()
          .findFirst()
          .ifPresent(best -> splits.put(taken.group(), best.splits()));
    }
    return groups().stream()
        .map(group -> sourceOf(group, SplitLineage.of(after, group).sourceAmong(splits)))
        .toList();
  }

  private Source sourceOf(int group, OptionalInt owner) {
    if (owner.orElse(-1) != group) {
      String from =
          owner.isEmpty() ? "" : "group %d, before their split".formatted(owner.getAsInt());
      return new Source(group, from, null, null, List.of());
    }
    List<Held> seated = copies.seatedIn(after, group);
    Held best = seated.getFirst();
    // A replica that has survived knows no time, and has no less than a copy that does.
    Optional<Instant> completeAt =
        seated.stream().flatMap(it -> it.completeAt().stream()).findFirst();
    return new Source(
        group,
        best.node().toString(),
        best.position() == 0 ? null : best.position(),
        completeAt.map(Instant::toEpochMilli).orElse(null),
        seated.stream()
            .filter(it -> it.position() == best.position())
            .map(it -> it.node().toString())
            .toList());
  }

  Summary summary() {
    return new Summary(change.site(), change.to(), sources());
  }

  void print(PrintWriter out) {
    Table table = new Table("GROUP", "GOES-ON-FROM", "POSITION", "COMPLETE-AT");
    for (Source source : sources()) {
      Long millis = source.completeAtMs();
      table.row(
          source.group(),
          source.from().isEmpty() ? "nothing" : source.from(),
          Objects.toString(source.position(), ""),
          millis == null ? "unknown" : Instant.ofEpochMilli(millis));
    }
    table.print(out);
  }

  String risk(boolean mayStartEmpty) {
    String lost =
        KeptPositions.fenceIn(after, change.site()).map(Fence::place).orElse(change.site());
    String emptied =
        mayStartEmpty && !lacking().isEmpty()
            ? "Groups %s begin EMPTY, without any of their tasks.%n"
                .formatted(Terminal.ranges(lacking()))
            : "";
    return emptied
        + """
        %s goes on at %s, without what only %s has. All its sessions end.
        Nodes of %3$s that are only cut off go on giving out tasks until they reach another site.
        They then stop, and keep their data until 'viewq standby discard'.\
        """
            .formatted(change.site(), change.to(), lost);
  }
}
