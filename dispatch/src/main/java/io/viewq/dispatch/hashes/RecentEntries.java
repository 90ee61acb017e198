package io.viewq.dispatch.hashes;

/** The entries that are in no {@link Segment} yet, as a hash table. */
final class RecentEntries {
  private static final int FIRST_CAPACITY = 16;

  final Entries entries = new Entries(FIRST_CAPACITY);

  // These hold an entry's place plus one, or 0 for none.
  private int[] lastInBucket = new int[FIRST_CAPACITY];
  private int[] previousInBucket = new int[FIRST_CAPACITY];

  /** Returns how many it now has with that hash. */
  int add(long hash, long block) {
    entries.add(hash, block);
    if (entries.size() > lastInBucket.length) {
      lastInBucket = new int[4 * lastInBucket.length];
      previousInBucket = new int[lastInBucket.length];
      for (int place = 0; place < entries.size() - 1; place++) {
        link(place);
      }
    }
    link(entries.size() - 1);
    int count = 0;
    for (int link = entries.size(); link > 0; link = previousInBucket[link - 1]) {
      count += entries.hash(link - 1) == hash ? 1 : 0;
    }
    return count;
  }

  /** Adds the entries with that hash to the list. */
  void find(long hash, Entries found) {
    for (int link = lastInBucket[bucketOf(hash)]; link > 0; link = previousInBucket[link - 1]) {
      if (entries.hash(link - 1) == hash) {
        found.add(hash, entries.block(link - 1));
      }
    }
  }

  private void link(int place) {
    int bucket = bucketOf(entries.hash(place));
    previousInBucket[place] = lastInBucket[bucket];
    lastInBucket[bucket] = place + 1;
  }

  private int bucketOf(long hash) {
    return (int) hash & (lastInBucket.length - 1);
  }
}
