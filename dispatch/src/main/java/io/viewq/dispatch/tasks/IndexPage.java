package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowCodec;
import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One node of a B+ tree. A leaf has the index's entries. A branch has an entry for each child page,
 * with the lowest rank that belongs there; its first child also takes everything lower.
 */
final class IndexPage {
  static final RowCodec<IndexPage> CODEC = new Codec();

  private final boolean leaf;
  private final List<IndexEntry> entries = new ArrayList<>();
  private int keyBytes;

  IndexPage(boolean leaf, List<IndexEntry> sorted) {
    this.leaf = leaf;
    for (IndexEntry entry : sorted) {
      insert(size(), entry);
    }
  }

  boolean isLeaf() {
    return leaf;
  }

  int size() {
    return entries.size();
  }

  IndexEntry get(int slot) {
    return entries.get(slot);
  }

  void insert(int slot, IndexEntry entry) {
    entries.add(slot, entry);
    keyBytes += entry.target().bytes().length;
  }

  void remove(int slot) {
    keyBytes -= entries.remove(slot).target().bytes().length;
  }

  /** Returns a leaf's first slot at or above the rank, or the slot of a branch's child for it. */
  int slotFor(Rank rank) {
    int low = leaf ? 0 : 1;
    int high = size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = get(middle).rank().compareTo(rank);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return leaf ? low : low - 1;
  }

  boolean has(int slot, Rank rank) {
    return slot < size() && get(slot).rank().compareTo(rank) == 0;
  }

  /** Moves the upper half of the entries to a new page. */
  IndexPage split() {
    List<IndexEntry> moved = entries.subList(size() / 2, size());
    IndexPage upper = new IndexPage(leaf, moved);
    moved.clear();
    keyBytes -= upper.keyBytes;
    return upper;
  }

  /** Stores each entry as its difference from the one before, which is mostly a few bytes. */
  private static final class Codec implements RowCodec<IndexPage> {
    private static final IndexEntry ORIGIN = new IndexEntry(Rank.of(0, 0), Key.wrap(new byte[0]));

    @Override
    public void write(IndexPage page, RowWriter out) {
      out.flag(page.leaf);
      IndexEntry previous = ORIGIN;
      for (IndexEntry entry : page.entries) {
        out.signed(entry.rank().queue() - previous.rank().queue())
            .signed(entry.rank().value() - previous.rank().value())
            .signed(entry.rank().ticket() - previous.rank().ticket());
        byte[] key = entry.target().bytes();
        int shared = Math.max(0, Arrays.mismatch(previous.target().bytes(), key));
        out.unsigned(key.length).unsigned(shared).raw(key, shared, key.length - shared);
        previous = entry;
      }
    }

    @Override
    public IndexPage read(Key pageKey, RowReader in) {
      IndexPage page = new IndexPage(in.flag(), List.of());
      IndexEntry previous = ORIGIN;
      while (in.hasMore()) {
        Rank base = previous.rank();
        Rank rank =
            new Rank(
                base.queue() + in.signed(),
                base.value() + in.signed(),
                base.ticket() + in.signed());
        byte[] key = Arrays.copyOf(previous.target().bytes(), in.unsignedInt());
        int shared = in.unsignedInt();
        in.raw(key, shared, key.length - shared);
        previous = new IndexEntry(rank, Key.wrap(key));
        page.insert(page.size(), previous);
      }
      return page;
    }

    @Override
    public int heapBytes(IndexPage page) {
      return 104 + 112 * page.size() + page.keyBytes;
    }
  }
}
