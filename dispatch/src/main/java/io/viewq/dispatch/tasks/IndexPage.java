package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowCodec;
import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One node of a B+ tree. A leaf has the index's entries. A branch has an entry for each child page,
 * with the lowest rank that belongs there; its first child also takes everything lower.
 */
final class IndexPage {
  static final RowCodec<IndexPage> CODEC = new Codec();

  private static final int RANK_FIELDS = 3;

  private final boolean leaf;

  /** Flat, since a search that followed a pointer to each rank would mostly wait for memory. */
  private long[] ranks;

  private @Nullable Key[] targets;

  /**
   * Where slot 0 is in the arrays, so that a queue's first entry leaves without moving the rest.
   */
  private int start;

  private int size;
  private int keyBytes;

  IndexPage(boolean leaf, IndexEntry first) {
    this(leaf, 1);
    insert(0, first);
  }

  private IndexPage(boolean leaf, int capacity) {
    this.leaf = leaf;
    this.ranks = new long[capacity * RANK_FIELDS];
    this.targets = new Key[capacity];
  }

  boolean isLeaf() {
    return leaf;
  }

  int size() {
    return size;
  }

  IndexEntry get(int slot) {
    return new IndexEntry(rank(slot), target(slot));
  }

  Key target(int slot) {
    return Objects.requireNonNull(targets[start + slot]);
  }

  void insert(int slot, IndexEntry entry) {
    if (start + size == targets.length) {
      // A page is split once it has one entry too many, so it never needs more room than that.
      reallocate(Math.min(4 * size + 1, Indexes.PAGE_ENTRIES + 1));
    }
    int at = start + slot;
    move(at, at + 1, size++ - slot);
    ranks[at * RANK_FIELDS] = entry.rank().queue();
    ranks[at * RANK_FIELDS + 1] = entry.rank().value();
    ranks[at * RANK_FIELDS + 2] = entry.rank().ticket();
    targets[at] = entry.target();
    keyBytes += entry.target().length();
  }

  void remove(int slot) {
    keyBytes -= target(slot).length();
    move(start, start + 1, slot);
    targets[start++] = null;
    size--;
  }

  /** Returns a leaf's first slot at or above the rank, or the slot of a branch's child for it. */
  int slotFor(Rank rank) {
    int low = leaf ? 0 : 1;
    int high = size();
    // Queues are filled at one end and drained at the other, so try those first.
    if (low == high || rank(high - 1).compareTo(rank) < 0) {
      low = high;
    } else if (rank(low).compareTo(rank) >= 0) {
      high = low + 1;
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = rank(middle).compareTo(rank);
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
    return slot < size() && rank(slot).compareTo(rank) == 0;
  }

  /** Moves the upper entries to a new page: few, if the last one is new and more may follow it. */
  IndexPage split(boolean isGrowingAtEnd) {
    int kept = isGrowingAtEnd ? size - size / 8 : size / 2;
    IndexPage upper = new IndexPage(leaf, targets.length);
    for (int slot = kept; slot < size; slot++) {
      upper.insert(upper.size, get(slot));
    }
    size = kept;
    reallocate(kept);
    keyBytes -= upper.keyBytes;
    return upper;
  }

  private Rank rank(int slot) {
    int at = (start + slot) * RANK_FIELDS;
    return new Rank(ranks[at], ranks[at + 1], ranks[at + 2]);
  }

  private void move(int from, int to, int count) {
    if (count > 0) {
      System.arraycopy(ranks, from * RANK_FIELDS, ranks, to * RANK_FIELDS, count * RANK_FIELDS);
      System.arraycopy(targets, from, targets, to, count);
    }
  }

  private void reallocate(int capacity) {
    ranks = Arrays.copyOfRange(ranks, start * RANK_FIELDS, (start + capacity) * RANK_FIELDS);
    targets = Arrays.copyOfRange(targets, start, start + capacity);
    start = 0;
  }

  /** Stores each entry as its difference from the one before, which is mostly a few bytes. */
  private static final class Codec implements RowCodec<IndexPage> {
    private static final IndexEntry ORIGIN = new IndexEntry(Rank.of(0, 0), Key.wrap(new byte[0]));

    @Override
    public void write(IndexPage page, RowWriter out) {
      out.flag(page.leaf).unsigned(page.size);
      IndexEntry previous = ORIGIN;
      for (int slot = 0; slot < page.size; slot++) {
        IndexEntry entry = page.get(slot);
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
      IndexPage page = new IndexPage(in.flag(), Math.max(1, in.upTo(in.remaining())));
      IndexEntry previous = ORIGIN;
      while (in.hasMore()) {
        Rank base = previous.rank();
        Rank rank =
            new Rank(
                base.queue() + in.signed(),
                base.value() + in.signed(),
                base.ticket() + in.signed());
        byte[] before = previous.target().bytes();
        byte[] key = Arrays.copyOf(before, in.upTo(before.length + in.remaining()));
        int shared = in.upTo(key.length);
        in.raw(key, shared, key.length - shared);
        previous = new IndexEntry(rank, Key.wrap(key));
        page.insert(page.size(), previous);
      }
      return page;
    }

    @Override
    public int heapBytes(IndexPage page) {
      return 80 + 32 * page.targets.length + 56 * page.size + page.keyBytes;
    }
  }
}
