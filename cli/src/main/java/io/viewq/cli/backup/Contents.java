package io.viewq.cli.backup;

import io.viewq.cli.CommandException;
import io.viewq.cli.ExitCode;
import io.viewq.server.backup.Frozen;
import io.viewq.server.backup.Parallel;
import io.viewq.server.config.PastSplit;
import java.io.IOException;
import java.time.Duration;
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
 */
record Contents(List<Frozen> groups, List<PastSplit> splits) {
  private static final int ATTEMPTS = 3;
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** The cluster. Several threads may use it. */
  interface Source {
    Frozen copy(int group) throws IOException, InterruptedException;
  }

  /** Says which groups have been split off another. */
  interface Children {
    List<PastSplit> first(int count, int parent) throws InterruptedException;
  }

  /**
   * Takes the groups that no split has made. A restored cluster must keep the groups' numbers, so
   * it begins again if it has a later group but not the child of an earlier split.
   */
  static Contents copy(List<Integer> roots, Source source, Children children)
      throws IOException, InterruptedException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      Thread.sleep(PAUSE.multipliedBy(attempt));
      Contents contents = copyOnce(roots, source, children);
      // Only the directory's number may be missing.
      if (contents.groups.getLast().group() <= contents.groups.size()) {
        return contents;
      }
    }
    throw new CommandException(
        ExitCode.UNAVAILABLE,
        "an earlier split has not ended though later groups exist, so no backup was written; see 'viewq cluster show', and run this again after 'viewq cluster wait'");
  }

  static Contents copyOnce(List<Integer> roots, Source source, Children children)
      throws IOException, InterruptedException {
    SortedMap<Integer, Frozen> groups = new TreeMap<>();
    SortedMap<Integer, PastSplit> splits = new TreeMap<>();
    Map<Integer, Integer> inheritedSplits = new HashMap<>();
    for (List<Integer> due = roots; !due.isEmpty(); ) {
      for (Frozen frozen : Parallel.map(due, source::copy)) {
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
