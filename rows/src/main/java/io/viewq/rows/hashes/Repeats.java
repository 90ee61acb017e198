package io.viewq.rows.hashes;

import io.viewq.rows.Key;
import java.util.HashSet;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Keeps one key from collecting entries without end, as a task would that is requeued again and
 * again. Each would cost every look-up of that key a read.
 */
record Repeats(HashIndex.Blocks blocks, ToLongFunction<Key> hasher) {
  /**
   * Pruning reads a block for each entry, so at worst thousands for one part. A wave that is
   * cancelled and placed again a few times must not cause that.
   */
  private static final int MOST_UNPRUNED = 8;

  /** Of a sorted list's repeated hashes, keeps only the highest block that still has each key. */
  Entries prune(Entries sorted) {
    if (!hasAnyToPrune(sorted)) {
      return sorted;
    }
    Entries kept = new Entries(sorted.size());
    for (int from = 0, to = 0; from < sorted.size(); from = to) {
      while (to < sorted.size() && sorted.hash(to) == sorted.hash(from)) {
        to++;
      }
      if (to - from <= MOST_UNPRUNED) {
        kept.addAll(sorted, from, to);
      } else {
        Entries repeated = new Entries(to - from);
        repeated.addAll(sorted, from, to);
        keepCurrent(sorted.hash(from), repeated.liveBlocksDescending(blocks), kept);
      }
    }
    return kept;
  }

  private static boolean hasAnyToPrune(Entries sorted) {
    for (int place = MOST_UNPRUNED; place < sorted.size(); place++) {
      if (sorted.hash(place) == sorted.hash(place - MOST_UNPRUNED)) {
        return true;
      }
    }
    return false;
  }

  private void keepCurrent(long hash, long[] candidates, Entries kept) {
    Set<Key> found = new HashSet<>();
    for (long block : candidates) {
      if (found.addAll(
          blocks.keysIn(block).stream().filter(key -> hasher.applyAsLong(key) == hash).toList())) {
        kept.add(hash, block);
      }
    }
  }
}
