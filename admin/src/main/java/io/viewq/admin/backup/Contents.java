package io.viewq.admin.backup;

import io.viewq.cluster.backup.BackupPoint;
import io.viewq.cluster.config.PastSplit;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * The groups of one backup, as a {@link GroupWalk} has found them.
 *
 * @param groups those that it has files of
 * @param absent those whose tasks are in no file, in ascending order
 * @param splits a child that is in neither list has its tasks in an ancestor's file
 */
record Contents(List<BackupPoint> groups, List<Integer> absent, List<PastSplit> splits) {
  /** Returns the numbers that no group has, but for the first, which is the directory's. */
  List<Integer> missingNumbers() {
    BitSet missing = new BitSet();
    missing.set(0, numbers().getLast());
    numbers().forEach(missing::clear);
    return missing.stream().skip(1).boxed().toList();
  }

  /** Returns the numbers of all groups, whether it has them or not, in ascending order. */
  List<Integer> numbers() {
    return Stream.of(
            groups.stream().map(BackupPoint::group),
            absent.stream(),
            splits.stream().map(PastSplit::child))
        .flatMap(numbers -> numbers)
        .distinct()
        .sorted()
        .toList();
  }
}
