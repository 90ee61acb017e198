package io.viewq.rows.hashes;

/** The entries that are in no {@link HashSegment} yet, as a hash table in one array. */
final class RecentEntries {
  private static final int LEAST_CELLS = 16;

  /** Each cell is a hash plus one, or 0 if it is free, and a block. A quarter or more are free. */
  private long[] cells;

  private int size;

  /** Begins with room for about that many. */
  RecentEntries(int expected) {
    cells = new long[2 * Math.max(LEAST_CELLS, 2 * Integer.highestOneBit(expected))];
  }

  int size() {
    return size;
  }

  /** Returns how many it now has with that hash. */
  int add(long hash, long block) {
    if (++size > cells.length / 8 * 3) {
      Entries all = all();
      cells = new long[2 * cells.length];
      for (int place = 0; place < all.size(); place++) {
        put(all.hash(place), all.block(place));
      }
    }
    return put(hash, block);
  }

  /** Adds the entries with that hash to the list. */
  void find(long hash, Entries found) {
    for (int at = firstCell(hash); cells[at] != 0; at = nextCell(at)) {
      if (cells[at] == hash + 1) {
        found.add(hash, cells[at + 1]);
      }
    }
  }

  Entries all() {
    Entries all = new Entries(size);
    for (int at = 0; at < cells.length; at += 2) {
      if (cells[at] != 0) {
        all.add(cells[at] - 1, cells[at + 1]);
      }
    }
    return all;
  }

  private int put(long hash, long block) {
    int count = 1;
    int at = firstCell(hash);
    for (; cells[at] != 0; at = nextCell(at)) {
      count += cells[at] == hash + 1 ? 1 : 0;
    }
    cells[at] = hash + 1;
    cells[at + 1] = block;
    return count;
  }

  /** Goes by the upper bits, so that the cells are nearly sorted. */
  private int firstCell(long hash) {
    return (int) ((hash * cells.length) >>> Entries.HASH_BITS) & ~1;
  }

  private int nextCell(int at) {
    return (at + 2) & (cells.length - 1);
  }
}
