package io.viewq.state.tasks;

import io.viewq.rows.Key;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Slot;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One node of a B+ tree. A leaf has the index's entries. A branch has an entry for each child page,
 * with the lowest rank that belongs there; its first child also takes everything lower. It also
 * knows how many entries are below each child, and when the earliest of them is ready.
 */
final class IndexPage extends Slot {
  static final RowCodec<IndexPage> CODEC = new Codec();

  // Where a slot's numbers are. A leaf has only those of the rank.
  private static final int QUEUE = 0;
  private static final int VALUE = 1;
  private static final int READY = 2;
  private static final int TICKET = 3;
  private static final int COUNT_BELOW = 4;
  private static final int EARLIEST_BELOW = 5;

  /** The key of an entry, without its bytes. */
  private static final int KEY_HEAP_BYTES = 56;

  private boolean leaf;
  private int fields;

  /** Flat, since a search that followed a pointer to each rank would mostly wait for memory. */
  private long[] numbers;

  private @Nullable Key[] targets;

  /** Where slot 0 is in the arrays, so that a change moves only the entries on its shorter side. */
  private int start;

  private int size;

  /** The heap that the keys of its entries take. */
  private int targetBytes;

  /** Makes an empty leaf. */
  IndexPage(Key key) {
    this(key, true, 1);
  }

  private IndexPage(Key key, boolean leaf, int capacity) {
    super(key);
    this.leaf = leaf;
    this.fields = (leaf ? TICKET : EARLIEST_BELOW) + 1;
    this.numbers = new long[capacity * fields];
    this.targets = new Key[capacity];
  }

  /** Moves all its entries to a new page, and becomes an empty branch. */
  IndexPage pushDown(Key childKey) {
    IndexPage child = new IndexPage(childKey, false, 2);
    swapWith(child);
    return child;
  }

  /** A root keeps its key as the tree grows and shrinks, so its entries must move. */
  void swapWith(IndexPage other) {
    IndexPage former = new IndexPage(key, leaf, 0);
    former.copy(this);
    copy(other);
    other.copy(former);
  }

  private void copy(IndexPage other) {
    leaf = other.leaf;
    fields = other.fields;
    numbers = other.numbers;
    targets = other.targets;
    start = other.start;
    size = other.size;
    targetBytes = other.targetBytes;
  }

  int heapBytes() {
    return 64 + Long.BYTES * (fields + 1) * targets.length + targetBytes;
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

  Rank rank(int slot) {
    int at = offset(slot);
    return new Rank(
        numbers[at + QUEUE], numbers[at + VALUE], numbers[at + READY], numbers[at + TICKET]);
  }

  /** Returns how many of the index's entries are in or below the slots before that one. */
  long countBefore(int end) {
    if (leaf) {
      return end;
    }
    long count = 0;
    for (int slot = 0; slot < end; slot++) {
      count += numbers[offset(slot) + COUNT_BELOW];
    }
    return count;
  }

  /** Returns when the earliest entry in or below the slot is ready. */
  long earliestMillis(int slot) {
    return numbers[offset(slot) + (leaf ? READY : EARLIEST_BELOW)];
  }

  /** Returns the first slot from that one on with an entry ready by then, or else the size. */
  int firstReadyBy(long millis, int from) {
    int slot = from;
    while (slot < size && earliestMillis(slot) > millis) {
      slot++;
    }
    return slot;
  }

  /** Takes the count and the earliest time of a branch's slot from its child. */
  void summarize(int slot, IndexPage child) {
    numbers[offset(slot) + COUNT_BELOW] = child.countBefore(child.size);
    numbers[offset(slot) + EARLIEST_BELOW] = child.earliestMillis();
  }

  void noteAddedBelow(int slot, Rank rank) {
    numbers[offset(slot) + COUNT_BELOW]++;
    numbers[offset(slot) + EARLIEST_BELOW] = Math.min(earliestMillis(slot), rank.readyMillis());
  }

  void noteRemovedBelow(int slot, Rank rank, IndexPage child) {
    numbers[offset(slot) + COUNT_BELOW]--;
    long millis = rank.readyMillis();
    if (millis == earliestMillis(slot) && child.firstReadyBy(millis, 0) == child.size) {
      numbers[offset(slot) + EARLIEST_BELOW] = child.earliestMillis();
    }
  }

  /** A branch's new slot must then be {@linkplain #summarize summarized}. */
  void insert(int slot, Rank rank, Key target) {
    if (start > 0 && slot < size / 2) {
      move(start, start - 1, slot);
      start--;
    } else {
      if (start + size == targets.length) {
        makeRoom();
      }
      move(start + slot, start + slot + 1, size - slot);
    }
    size++;
    int at = start + slot;
    numbers[at * fields + QUEUE] = rank.queue();
    numbers[at * fields + VALUE] = rank.value();
    numbers[at * fields + READY] = rank.readyMillis();
    numbers[at * fields + TICKET] = rank.ticket();
    targets[at] = target;
    targetBytes += KEY_HEAP_BYTES + target.length();
  }

  private void makeRoom() {
    // A page is split once it has one entry too many, so it never needs more room than that.
    int capacity = Math.min(4 * size + 1, Indexes.PAGE_ENTRIES + 1);
    if (capacity > targets.length) {
      reallocate(capacity);
    } else {
      move(start, 0, size);
      Arrays.fill(targets, size, targets.length, null);
      start = 0;
    }
  }

  void remove(int slot) {
    targetBytes -= KEY_HEAP_BYTES + target(slot).length();
    size--;
    if (slot < size - slot) {
      move(start, start + 1, slot);
      targets[start++] = null;
    } else {
      move(start + slot + 1, start + slot, size - slot);
      targets[start + size] = null;
      start = size == 0 ? 0 : start;
    }
  }

  /** Returns a leaf's first slot at or above the rank, or the slot of a branch's child for it. */
  int slotFor(Rank rank) {
    int low = leaf ? 0 : 1;
    int high = size();
    // Queues are filled at one end and drained at the other, so try those first.
    if (low == high || compare(high - 1, rank) < 0) {
      low = high;
    } else if (compare(low, rank) >= 0) {
      high = low + 1;
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = compare(middle, rank);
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
    return slot < size() && compare(slot, rank) == 0;
  }

  private int compare(int slot, Rank rank) {
    int at = offset(slot);
    return Rank.compare(
        numbers[at + QUEUE], numbers[at + VALUE], numbers[at + READY], numbers[at + TICKET], rank);
  }

  /** Moves the upper entries to a new page: few, if the last one is new and more may follow it. */
  IndexPage split(Key upperKey, boolean isGrowingAtEnd) {
    int kept = isGrowingAtEnd ? size - size / 8 : size / 2;
    IndexPage upper = new IndexPage(upperKey, leaf, targets.length);
    upper.size = size - kept;
    System.arraycopy(numbers, offset(kept), upper.numbers, 0, upper.size * fields);
    for (int slot = kept; slot < size; slot++) {
      upper.targets[slot - kept] = target(slot);
      upper.targetBytes += KEY_HEAP_BYTES + target(slot).length();
      targets[start + slot] = null;
    }
    size = kept;
    targetBytes -= upper.targetBytes;
    if (!isGrowingAtEnd) {
      reallocate(kept);
    }
    return upper;
  }

  private long earliestMillis() {
    long millis = Long.MAX_VALUE;
    for (int slot = 0; slot < size; slot++) {
      millis = Math.min(millis, earliestMillis(slot));
    }
    return millis;
  }

  private int offset(int slot) {
    return (start + slot) * fields;
  }

  private void move(int from, int to, int count) {
    if (count > 0) {
      System.arraycopy(numbers, from * fields, numbers, to * fields, count * fields);
      System.arraycopy(targets, from, targets, to, count);
    }
  }

  private void reallocate(int capacity) {
    numbers = Arrays.copyOfRange(numbers, offset(0), offset(capacity));
    targets = Arrays.copyOfRange(targets, start, start + capacity);
    start = 0;
  }

  /**
   * Stores each entry as its difference from the one before, which is mostly a few bytes: a bit for
   * each number that differs, those differences, and the end of the key.
   */
  private static final class Codec implements RowCodec<IndexPage> {
    @Override
    public void write(IndexPage page, RowWriter out) {
      out.flag(page.leaf).unsigned(page.size);
      byte[] before = {};
      for (int slot = 0; slot < page.size; slot++) {
        int differing = 0;
        for (int field = 0; field < page.fields; field++) {
          differing |= step(page, slot, field) == 0 ? 0 : 1 << field;
        }
        out.unsigned(differing);
        for (; differing != 0; differing &= differing - 1) {
          out.signed(step(page, slot, Integer.numberOfTrailingZeros(differing)));
        }
        byte[] key = page.target(slot).bytes();
        int shared = Math.max(0, Arrays.mismatch(before, key));
        out.unsigned(key.length).unsigned(shared).raw(key, shared, key.length - shared);
        before = key;
      }
    }

    @Override
    public IndexPage read(Key pageKey, RowReader in) {
      boolean leaf = in.flag();
      int size = in.upTo(Indexes.PAGE_ENTRIES);
      IndexPage page = new IndexPage(pageKey, leaf, size + 1);
      byte[] before = {};
      for (int slot = 0; slot < size; slot++) {
        int differing = in.unsignedInt();
        for (int field = 0; field < page.fields; field++) {
          long step = (differing & 1 << field) == 0 ? 0 : in.signed();
          page.numbers[page.offset(slot) + field] = previous(page, slot, field) + step;
        }
        byte[] key = Arrays.copyOf(before, in.upTo(before.length + in.remaining()));
        int shared = in.upTo(key.length);
        in.raw(key, shared, key.length - shared);
        page.targets[page.size++] = Key.wrap(key);
        page.targetBytes += KEY_HEAP_BYTES + key.length;
        before = key;
      }
      return page;
    }

    private static long step(IndexPage page, int slot, int field) {
      return page.numbers[page.offset(slot) + field] - previous(page, slot, field);
    }

    private static long previous(IndexPage page, int slot, int field) {
      return slot == 0 ? 0 : page.numbers[page.offset(slot - 1) + field];
    }

    @Override
    public int heapBytes(IndexPage page) {
      return page.heapBytes();
    }
  }
}
