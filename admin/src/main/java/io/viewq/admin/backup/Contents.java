package io.viewq.admin.backup;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.cluster.backup.BackupPoint;
import io.viewq.cluster.config.PastGroups;
import io.viewq.cluster.config.PastSplit;
import io.viewq.node.backup.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The groups of one backup. They are frozen at different moments, so the map cannot say which
 * belong in it: a parent that is frozen before its split still has the child's zones, and one
 * frozen after it has not. So a child is copied after its parent, and only if that copy is from
 * after the split.
 *
 * <p>A restored cluster keeps the groups' numbers, and has no gap in them but those of the map. So
 * a split that has not ended is listed too if there is a later group. The restore makes its child
 * from the parent.
 *
 * @param absent the groups that were not asked for, or not reached, in ascending order
 */
record Contents(List<BackupPoint> groups, List<Integer> absent, List<PastSplit> splits) {
  /** The cluster. Several threads may use it. */
  interface Source {
    Optional<BackupPoint> copy(int group) throws IOException, InterruptedException;
  }

  /** Says which groups have been split off another. */
  interface Children {
    List<PastSplit> first(int count, int parent) throws InterruptedException;

    /** For a parent that is absent, and so cannot say how many it has. */
    List<PastSplit> finished(int parent);
  }

  /** Lists all the splits that have begun, oldest first, and the numbers that were skipped. */
  interface Begun {
    PastGroups groups() throws IOException, InterruptedException;
  }

  /** Takes the groups that no split has made. */
  static Contents copy(List<Integer> roots, Source source, Children children, Begun begun)
      throws IOException, InterruptedException {
    Contents contents = copyMade(roots, source, children);
    if (contents.missingNumbers().isEmpty()) {
      return contents;
    }
    PastGroups known = begun.groups();
    contents = contents.withUnfinished(known.splits());
    if (!known.skippedGroups().containsAll(contents.missingNumbers())) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "the cluster has gained a site and then split a group meanwhile, so no backup was written; run this again");
    }
    return contents;
  }

  /** Returns the numbers that no group has, but for the first, which is the directory's. */
  List<Integer> missingNumbers() {
    BitSet missing = new BitSet();
    missing.set(0, lastNumber());
    absent.forEach(missing::clear);
    groups.forEach(frozen -> missing.clear(frozen.group()));
    splits.forEach(split -> missing.clear(split.child()));
    return missing.stream().skip(1).boxed().toList();
  }

  /** Returns the numbers of all groups, whether it has them or not, in ascending order. */
  List<Integer> numbers() {
    return Stream.concat(groups.stream().map(BackupPoint::group), absent.stream())
        .sorted()
        .toList();
  }

  private int lastNumber() {
    return numbers().getLast();
  }

  private Contents withUnfinished(List<PastSplit> begun) {
    int last = lastNumber();
    return new Contents(groups, absent, begun.stream().filter(it -> it.child() <= last).toList());
  }

  static Contents copyMade(List<Integer> roots, Source source, Children children)
      throws IOException, InterruptedException {
    SortedMap<Integer, BackupPoint> groups = new TreeMap<>();
    SortedMap<Integer, PastSplit> splits = new TreeMap<>();
    Map<Integer, Integer> inheritedSplits = new HashMap<>();
    SortedSet<Integer> absent = new TreeSet<>();
    for (List<Integer> due = roots; !due.isEmpty(); ) {
      Iterator<Optional<BackupPoint>> copies = Parallel.map(due, source::copy).iterator();
      List<Integer> next = new ArrayList<>();
      for (int group : due) {
        Optional<BackupPoint> frozen = copies.next();
        frozen.ifPresentOrElse(it -> groups.put(group, it), () -> absent.add(group));
        int earlier = inheritedSplits.getOrDefault(group, 0);
        List<PastSplit> made =
            frozen.isPresent()
                ? children.first(frozen.get().splits() - earlier, group)
                : children.finished(group);
        for (PastSplit split : made) {
          splits.put(split.child(), split);
          inheritedSplits.put(split.child(), ++earlier);
          next.add(split.child());
        }
      }
      due = next;
    }
    return new Contents(
        List.copyOf(groups.values()), List.copyOf(absent), List.copyOf(splits.values()));
  }
}
