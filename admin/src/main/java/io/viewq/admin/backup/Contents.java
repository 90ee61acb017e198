package io.viewq.admin.backup;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.cluster.backup.BackupPoint;
import io.viewq.cluster.config.PastGroups;
import io.viewq.cluster.config.PastSplit;
import io.viewq.node.backup.Parallel;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The groups of one backup. They are frozen at different moments, so the map cannot say which
 * belong in it: a parent that is frozen before its split still has the child's zones, and one
 * frozen after it has not. So a child is copied after its parent, and only if that copy is from
 * after the split.
 *
 * <p>A restored cluster keeps the groups' numbers, and has no gap in them but those of the map. So
 * a split that has not ended is listed too if there is a later group. The restore makes its child
 * from the parent.
 */
record Contents(List<BackupPoint> groups, List<PastSplit> splits) {
  /** The cluster. Several threads may use it. */
  interface Source {
    BackupPoint copy(int group) throws IOException, InterruptedException;
  }

  /** Says which groups have been split off another. */
  interface Children {
    List<PastSplit> first(int count, int parent) throws InterruptedException;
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
    missing.set(0, groups.getLast().group());
    groups.forEach(frozen -> missing.clear(frozen.group()));
    splits.forEach(split -> missing.clear(split.child()));
    return missing.stream().skip(1).boxed().toList();
  }

  private Contents withUnfinished(List<PastSplit> begun) {
    return new Contents(
        groups, begun.stream().filter(it -> it.child() <= groups.getLast().group()).toList());
  }

  static Contents copyMade(List<Integer> roots, Source source, Children children)
      throws IOException, InterruptedException {
    SortedMap<Integer, BackupPoint> groups = new TreeMap<>();
    SortedMap<Integer, PastSplit> splits = new TreeMap<>();
    Map<Integer, Integer> inheritedSplits = new HashMap<>();
    for (List<Integer> due = roots; !due.isEmpty(); ) {
      for (BackupPoint frozen : Parallel.map(due, source::copy)) {
        groups.put(frozen.group(), frozen);
        int earlier = inheritedSplits.getOrDefault(frozen.group(), 0);
        for (PastSplit split : children.first(frozen.splits() - earlier, frozen.group())) {
          splits.put(split.child(), split);
          inheritedSplits.put(split.child(), ++earlier);
        }
      }
      due = splits.keySet().stream().filter(child -> !groups.containsKey(child)).toList();
    }
    return new Contents(List.copyOf(groups.values()), List.copyOf(splits.values()));
  }
}
