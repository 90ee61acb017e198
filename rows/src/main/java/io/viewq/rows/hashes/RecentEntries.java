package io.viewq.rows.hashes;

import java.util.Arrays;

/**
 * The entries that are in no {@link HashSegment} yet, in the order of their arrival. They are put
 * in buckets only when a look-up needs that, which on a follower is seldom. Each addition would
 * otherwise miss the processor's cache.
 */
final class RecentEntries {
  private static final int NONE = -1;
  private static final int[] NO_PLACES = {};

  private final Entries entries = new Entries(0);

  /** By bucket, the place of its newest entry. There are at least as many as entries. */
  private int[] newest = NO_PLACES;

  /** By place, that of the entry before it in its bucket. */
  private int[] earlier = NO_PLACES;

  private int countInBuckets;

  int size() {
    return entries.size();
  }

  void add(long hash, long block) {
    entries.add(hash, block);
  }

  /** Adds the entries with that hash to the list. */
  void find(long hash, Entries found) {
    if (size() == 0) {
      return;
    }
    fillBuckets();
    for (int place = newest[bucketOf(hash)]; place != NONE; place = earlier[place]) {
      if (entries.hash(place) == hash) {
        found.add(hash, entries.block(place));
      }
    }
  }

  Entries sorted() {
    return entries.sorted();
  }

  /** Keeps room for about as many as it had. */
  void clear() {
    entries.clearForAsMany();
    countInBuckets = 0;
    newest = NO_PLACES;
    earlier = NO_PLACES;
  }

  private void fillBuckets() {
    if (newest.length < size()) {
      newest = new int[2 * Integer.highestOneBit(entries.capacity() - 1 | 1)];
      earlier = new int[newest.length];
      Arrays.fill(newest, NONE);
      countInBuckets = 0;
    }
    for (; countInBuckets < size(); countInBuckets++) {
      int bucket = bucketOf(entries.hash(countInBuckets));
      earlier[countInBuckets] = newest[bucket];
      newest[bucket] = countInBuckets;
    }
  }

  private int bucketOf(long hash) {
    return (int) hash & (newest.length - 1);
  }
}
