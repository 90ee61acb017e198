package io.viewq.admin.nodes;

import static java.util.Comparator.comparing;

import io.viewq.admin.text.Terminal;
import io.viewq.api.backend.LogEnds;
import io.viewq.cluster.topology.GroupSplit;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.log.Mark;
import io.viewq.protocol.wire.ClusterMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What an operator is shown before a recovery, and all that the nodes may then do.
 *
 * @param steps one for each waiting group of which a majority has answered
 * @param postponed the groups that may yet get their data, or a majority of replicas, from those
 *     that they were split off
 * @param beingCopied those of them whose data a node is copying, which can take any time
 */
public record RecoveryPlan(
    Health health,
    Topology map,
    List<Step> steps,
    List<Integer> postponed,
    List<Integer> beingCopied) {
  /** A replica that has answered, and where its log ends: at the origin, if it has no data. */
  public record Source(NodeReport node, Mark end) {
    public boolean hasData() {
      return !end.equals(Mark.ORIGIN);
    }
  }

  /**
   * One group.
   *
   * @param sources the newest log first
   * @param absent its other replicas, and the nodes that it was moving to
   */
  public record Step(int group, List<Source> sources, List<String> absent) {
    public Source newest() {
      return sources.getFirst();
    }

    boolean servesIn(Health health) {
      return health.groupNumbered(group).serves();
    }

    /**
     * Whether the newest log is only a backup, while another has the group's own history. The nodes
     * would refuse that group, but only after others had been recovered.
     */
    public boolean prefersBackupToHistory() {
      return isBackup(newest())
          && sources.stream().anyMatch(it -> it.hasData() && !isAsRestored(it));
    }

    /** Whether it would go on from nothing, or from a backup. */
    boolean beginsAgain() {
      return !newest().hasData() || isAsRestored(newest());
    }

    private boolean isBackup(Source source) {
      return isAsRestored(source) && source.end().index() == 1;
    }

    private boolean isAsRestored(Source source) {
      // A source that runs no replica is a backup that was set aside.
      return source.node().replicaOf(group).map(NodeReport.Replica::isAsRestored).orElse(true);
    }

    private Step goingOnFrom(Source first) {
      return new Step(group, Stream.concat(Stream.of(first), sources.stream()).toList(), absent);
    }
  }

  static RecoveryPlan of(
      ClusterMap map, Topology whole, List<NodeReport> reports, List<NodeReport> directory) {
    Health health = Health.of(map, reports, directory);
    List<Step> steps = new ArrayList<>();
    health.waiting().stream()
        .filter(group -> !group.awaitsDirectory())
        .forEach(group -> step(group, whole, reports).ifPresent(steps::add));
    if (!health.directory().serves()) {
      step(health.directory(), whole, directory).ifPresent(steps::add);
    }
    List<Integer> postponed = awaitingParents(health, steps, whole, reports);
    steps.removeIf(step -> postponed.contains(step.group()));
    return new RecoveryPlan(health, whole, steps, postponed, List.of());
  }

  /**
   * A replica that missed a split holds its child's tasks, and passes them on once its own group
   * serves. Until it has, its node runs no replica of the child. To start that empty would lose
   * them. Nor does an empty node run one, unless its map shows that the child has served.
   */
  private static List<Integer> awaitingParents(
      Health health, List<Step> steps, Topology whole, List<NodeReport> reports) {
    List<Integer> waiting = health.waiting().stream().map(Health.Group::group).toList();
    List<Integer> postponed = new ArrayList<>();
    for (GroupSplit split : whole.decidedSplits()) {
      int child = split.child();
      boolean hasData =
          reports.stream()
              .anyMatch(
                  node ->
                      node.replicaOf(child).filter(it -> source(node, it).hasData()).isPresent());
      boolean isParentToServe =
          postponed.contains(split.parent())
              || health.waiting().stream()
                  .anyMatch(it -> it.group() == split.parent() && it.awaitsDirectory())
              || steps.stream()
                  .anyMatch(it -> it.group() == split.parent() && it.newest().hasData());
      List<NodeReport> running =
          reports.stream()
              .filter(
                  node -> whole.replicasOf(child).contains(new NodeId(node.address().getNumber())))
              .filter(NodeReport::answered)
              .toList();
      boolean isForkToCome =
          running.stream()
              .anyMatch(
                  node ->
                      node.replicaOf(child).isEmpty()
                          && node.replicaOf(split.parent()).isPresent());
      boolean lacksReplicas = steps.stream().noneMatch(step -> step.group() == child);
      boolean lacksNodes = lacksReplicas && 2 * running.size() <= whole.replicasOf(child).size();
      if (waiting.contains(child)
          && (!hasData || (lacksReplicas && !lacksNodes))
          && (isParentToServe || isForkToCome)) {
        postponed.add(child);
      }
    }
    return postponed;
  }

  private static Optional<Step> step(Health.Group group, Topology whole, List<NodeReport> reports) {
    List<Source> sources =
        reports.stream()
            .flatMap(node -> node.replicaOf(group.group()).map(it -> source(node, it)).stream())
            .sorted(comparing(Source::end).reversed())
            .toList();
    // A map that came back with an empty disk may show a move as it began, long after its end.
    Stream<String> targets =
        whole.groups().get(group.group()).target().stream().map(NodeId::toString);
    List<String> absent =
        Stream.concat(group.notReady().stream().map(Health.Unready::node), targets)
            .distinct()
            .filter(name -> sources.stream().noneMatch(it -> it.node().name().equals(name)))
            .toList();
    long seated = sources.stream().filter(it -> maySit(it, group, whole, sources)).count();
    return 2 * seated > group.ready().size() + group.notReady().size()
        ? Optional.of(new Step(group.group(), sources, absent))
        : Optional.empty();
  }

  /**
   * A newcomer counts for nothing until it has a seat. The map may be behind a log that gives it
   * one, but only if it has copied the group.
   */
  private static boolean maySit(
      Source source, Health.Group group, Topology whole, List<Source> sources) {
    Lineup lineup = whole.group(group.group()).assignment().lineup();
    return group.isOn(source.node().name())
        || source.hasData()
        || (lineup.names(new NodeId(source.node().address().getNumber()))
            && sources.stream().anyMatch(Source::hasData));
  }

  private static Source source(NodeReport node, NodeReport.Replica replica) {
    String end = replica.logEnd();
    return new Source(node, end == null ? Mark.ORIGIN : LogEnds.parse(end));
  }

  /**
   * Keeps only what that earlier plan postponed, and starts none of it empty: the operator's word
   * was given before anybody knew what the parents would hand over.
   */
  RecoveryPlan after(RecoveryPlan earlier) {
    List<Step> due =
        steps.stream()
            .filter(step -> earlier.postponed.contains(step.group()))
            .filter(step -> step.newest().hasData() && !step.prefersBackupToHistory())
            .toList();
    List<Integer> later = postponed.stream().filter(earlier.postponed::contains).toList();
    return new RecoveryPlan(
        health, map, due, later, beingCopied.stream().filter(later::contains).toList());
  }

  public boolean recoversDirectory() {
    return !forDirectoryAlone().steps.isEmpty();
  }

  public RecoveryPlan forDirectoryAlone() {
    List<Step> own = steps.stream().filter(step -> step.group() == directory()).toList();
    return new RecoveryPlan(health, map, own, List.of(), List.of());
  }

  public RecoveryPlan withoutDirectory() {
    List<Step> others = steps.stream().filter(step -> step.group() != directory()).toList();
    return new RecoveryPlan(health, map, others, postponed, beingCopied);
  }

  /** Leaves out all other groups. */
  public RecoveryPlan onlyFor(List<Integer> groups) {
    return new RecoveryPlan(
        health,
        map,
        steps.stream().filter(step -> groups.contains(step.group())).toList(),
        postponed.stream().filter(groups::contains).toList(),
        beingCopied.stream().filter(groups::contains).toList());
  }

  /** Whether a split has made the group. */
  public boolean isSplitOff(int group) {
    return map.splitOf(group).isPresent();
  }

  /** Returns the waiting groups that are left out because too few of their nodes have answered. */
  public List<Integer> withoutMajority() {
    return health.waiting().stream()
        .filter(group -> !group.awaitsDirectory() && !postponed.contains(group.group()))
        .map(Health.Group::group)
        .filter(group -> steps.stream().noneMatch(step -> step.group() == group))
        .toList();
  }

  /** Returns the groups that splits have made, and of which no data has been found. */
  public List<Integer> lostChildren() {
    return steps.stream()
        .filter(step -> isSplitOff(step.group()) && !step.newest().hasData())
        .map(Step::group)
        .toList();
  }

  /** Has the {@link #lostChildren} go on from those copies, which are by group. */
  RecoveryPlan withSetAside(Map<Integer, Source> copies) {
    List<Step> all = new ArrayList<>();
    for (Step step : steps) {
      Source copy = copies.get(step.group());
      all.add(copy == null || step.newest().hasData() ? step : step.goingOnFrom(copy));
    }
    return new RecoveryPlan(health, map, all, postponed, beingCopied);
  }

  /**
   * Postpones the {@link #lostChildren} among those groups. So too any whose parent is yet to go on
   * from a copy, since that holds their tasks as well. A parent without a majority may: any of its
   * disks may be from before the split.
   */
  RecoveryPlan awaitingCopiesOf(Set<Integer> groups) {
    List<Integer> lost = lostChildren();
    List<Integer> later = new ArrayList<>(postponed);
    for (GroupSplit split : map.decidedSplits()) {
      if (lost.contains(split.child())
          && (groups.contains(split.child())
              || later.contains(split.parent())
              || withoutMajority().contains(split.parent())
              || steps.stream()
                  .anyMatch(it -> it.group() == split.parent() && it.newest().hasData()))) {
        later.add(split.child());
      }
    }
    List<Step> due = steps.stream().filter(step -> !later.contains(step.group())).toList();
    return new RecoveryPlan(
        health, map, due, later, lost.stream().filter(groups::contains).toList());
  }

  /** Whether the copy is on a node outside the group, which has set it aside or is doing so. */
  boolean goesOnFromSetAside(Step step) {
    NodeId holder = new NodeId(step.newest().node().address().getNumber());
    return isSplitOff(step.group())
        && step.isBackup(step.newest())
        && !map.group(step.group()).assignment().names(holder);
  }

  /** Returns the number of the directory group. */
  public int directory() {
    return health.directory().group();
  }

  public boolean isDone(Health now) {
    return steps.stream().allMatch(step -> step.servesIn(now));
  }

  /** Returns the groups that would start empty. */
  public List<Integer> withoutData() {
    return steps.stream().filter(step -> !step.newest().hasData()).map(Step::group).toList();
  }

  /** Returns the displaced nodes that have a seat in a group that still waits. */
  public List<NodeId> displacedFrom(Health now) {
    return map.displaced().stream()
        .filter(node -> now.waiting().stream().anyMatch(group -> group.isOn(node.toString())))
        .toList();
  }

  /** Names groups for people, as in "groups 0-15 and the directory". */
  public String describe(List<Integer> groups) {
    List<Integer> ofZones = groups.stream().filter(group -> group != directory()).sorted().toList();
    List<String> parts = new ArrayList<>();
    if (!ofZones.isEmpty()) {
      parts.add((ofZones.size() == 1 ? "group " : "groups ") + Terminal.ranges(ofZones));
    }
    if (groups.contains(directory())) {
      parts.add("the directory");
    }
    return String.join(" and ", parts);
  }
}
