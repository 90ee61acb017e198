package io.viewq.admin.backup;

import static java.util.stream.Collectors.toSet;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.cluster.backup.BackupPoint;
import io.viewq.cluster.config.PastSplit;
import io.viewq.cluster.topology.GroupSplit;
import io.viewq.cluster.topology.SplitLineage;
import io.viewq.cluster.topology.Topology;
import io.viewq.node.backup.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Copies a backup's groups, each parent before its children. They are frozen at different moments,
 * so only the copies can say {@linkplain SplitLineage#sourceAmong where a group's tasks are}: a
 * parent that is frozen before its split still has the child's zones.
 *
 * <p>A restored cluster keeps the groups' numbers, and has no gap in them but those of the map. So
 * a split that has not ended is listed too if there is a later group. The restore makes its child
 * from the parent.
 */
final class GroupWalk {
  /** What is backed up. */
  interface Cluster {
    /** Returns a map that has all the splits which those copies have made. */
    Topology mapShowing(Collection<BackupPoint> copies) throws IOException, InterruptedException;

    /** Returns nothing if the group is not wanted, or out of reach. For several threads. */
    Optional<BackupPoint> copy(int group, Topology map) throws IOException, InterruptedException;

    /** Whether the group's copy may lack some of what was acknowledged before the backup began. */
    boolean isOlder(int group);
  }

  private final Cluster cluster;
  private final SortedMap<Integer, BackupPoint> copies = new TreeMap<>();
  private final Map<Integer, Integer> splitsByCopy = new HashMap<>();
  private final SortedMap<Integer, PastSplit> splits = new TreeMap<>();
  private final List<Integer> absent = new ArrayList<>();

  /** For each group that is not absent, the one whose copy has its tasks. */
  private final Map<Integer, Integer> sources = new HashMap<>();

  /** The children that had served when the backup began. */
  private final Set<Integer> founded;

  private Topology map;

  GroupWalk(Cluster cluster) throws IOException, InterruptedException {
    this.cluster = cluster;
    this.map = cluster.mapShowing(List.of());
    this.founded =
        map.decidedSplits().stream().filter(map::isOver).map(GroupSplit::child).collect(toSet());
  }

  /** Takes the groups that no split has made. */
  Contents copyFrom(List<Integer> roots) throws IOException, InterruptedException {
    for (List<Integer> due = roots; !due.isEmpty(); due = childrenToCopy(due)) {
      Topology asked = map;
      for (Optional<BackupPoint> copy : Parallel.map(due, it -> cluster.copy(it, asked))) {
        copy.ifPresent(this::add);
      }
      map = cluster.mapShowing(copies.values());
      due.forEach(this::account);
    }
    listUnfinishedSplits();
    if (!map.skippedGroups().containsAll(contents().missingNumbers())) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "the cluster has gained a site and then split a group meanwhile, so no backup was written; run this again");
    }
    return contents();
  }

  /** Returns, for each group that has been asked for, the one whose copy has its tasks, if any. */
  Map<Integer, Integer> sources() {
    return Map.copyOf(sources);
  }

  private void add(BackupPoint copy) {
    copies.put(copy.group(), copy);
    splitsByCopy.put(copy.group(), copy.splits());
  }

  /**
   * An ancestor's older copy stands in for a child, with its date. One that is current and still
   * owns the zones of a child that has served has lost the split in a recovery, and has no date.
   */
  private void account(int group) {
    OptionalInt source = sourceOf(group);
    if (source.isPresent()
        && (source.getAsInt() == group || cluster.isOlder(source.getAsInt()) || isWithin(group))) {
      sources.put(group, source.getAsInt());
    } else {
      absent.add(group);
    }
  }

  private List<Integer> childrenToCopy(List<Integer> parents) {
    Set<Integer> copied = Set.copyOf(parents);
    List<GroupSplit> due =
        map.decidedSplits().stream()
            .filter(split -> copied.contains(split.parent()) && !isWithin(split.child()))
            .toList();
    due.forEach(this::list);
    return due.stream().map(GroupSplit::child).toList();
  }

  /** Whether an ancestor's copy has all that the child had acknowledged when the backup began. */
  private boolean isWithin(int child) {
    OptionalInt source = sourceOf(child);
    return source.isPresent() && !cluster.isOlder(source.getAsInt()) && !founded.contains(child);
  }

  private OptionalInt sourceOf(int group) {
    return SplitLineage.of(map, group).sourceAmong(splitsByCopy);
  }

  private void listUnfinishedSplits() {
    int last = contents().numbers().getLast();
    map.splits().stream()
        .filter(split -> split.child() < last && !splits.containsKey(split.child()))
        .forEach(this::list);
  }

  private void list(GroupSplit split) {
    String site = map.namedSiteOf(split.isCalledOff() ? split.parent() : split.child());
    splits.put(
        split.child(),
        new PastSplit(split.parent(), split.child(), split.zones(), split.salt(), site));
  }

  private Contents contents() {
    return new Contents(
        List.copyOf(copies.values()),
        absent.stream().sorted().toList(),
        List.copyOf(splits.values()));
  }
}
