package io.viewq.dispatch.hashes;

import java.util.Arrays;

/** The entries that are in no {@link Segment} yet, as a hash table. */
final class RecentEntries {
  private static final int FIRST_CAPACITY = 16;

  final Entries entries = new Entries(FIRST_CAPACITY);

  // These hold an entry's place plus one, or 0 for none.
  private int[] lastInBucket = new int[FIRST_CAPACITY];
  private int[] previousInBucket = new int[FIRST_CAPACITY];

  /** How many are in the table. A follower seldom looks, and so seldom pays for that. */
  private int linked;

  /** Adds the entries with that hash to the list. */
  void find(long hash, Entries found) {
    linkNewEntries();
    for (int link = lastInBucket[bucketOf(hash)]; link > 0; link = previousInBucket[link - 1]) {
      if (entries.hash(link - 1) == hash) {
        found.add(hash, entries.block(link - 1));
      }
    }
  }

  private void linkNewEntries() {
    if (entries.size() > lastInBucket.length) {
      lastInBucket = new int[4 * Integer.highestOneBit(entries.size())];
      previousInBucket = Arrays.copyOf(previousInBucket, lastInBucket.length);
      linked = 0;
    }
    while (linked < entries.size()) {
      int bucket = bucketOf(entries.hash(linked));
      previousInBucket[linked] = lastInBucket[bucket];
      lastInBucket[bucket] = ++linked;
    }
  }

  private int bucketOf(long hash) {
    return (int) hash & (lastInBucket.length - 1);
  }
}
