package io.viewq.rows;

import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Rows end to end in one array, where they cost the collector nothing. A later row overrides an
 * earlier one with its key. They are hashed only when a look-up needs it, which on a follower is
 * seldom.
 *
 * <p>One thread adds and looks up. Once the last is added, another may {@linkplain
 * #forEachInKeyOrder read them all} at the same time.
 */
public final class PackedRows {
  /** Two offsets, and two to four cells of the table. */
  private static final int ROW_OVERHEAD_BYTES = 32;

  /** Unknown to clients, who could otherwise choose keys that collide. It changes no answer. */
  private final int seed = System.identityHashCode(this);

  private final RowWriter bytes = new RowWriter();

  /** Where each row's key and value start, and then where the last one ends. */
  private int[] offsets = new int[16];

  private int count;

  /**
   * At most half full. A cell is 0, or has a key's hash above its row's number plus one, so that a
   * search need not look at the rows that it passes.
   */
  private long[] table = new long[1];

  private int hashedCount;

  /** Leaves the writer empty, and returns how much heap the row takes. */
  int add(Key key, RowWriter value) {
    int heapBytes = ROW_OVERHEAD_BYTES + key.length() + value.size();
    if (2 * count + 2 >= offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[2 * count + 1] = bytes.raw(key.bytes(), 0, key.length()).size();
    offsets[2 * ++count] = bytes.take(value).size();
    return heapBytes;
  }

  public byte @Nullable [] get(Key key) {
    if (count == 0) {
      return null;
    }
    hashNewRows();
    int hash = Key.hash(seed, key.bytes(), 0, key.length());
    int row = (int) table[cellFor(hash, key.bytes(), 0, key.length())] - 1;
    return row < 0 ? null : part(2 * row + 1);
  }

  /** Rows with the same key come in the order in which they were added. */
  public void forEachInKeyOrder(BiConsumer<byte[], byte[]> action) {
    Integer[] rows = new Integer[count];
    Arrays.setAll(rows, row -> row);
    Arrays.sort(
        rows,
        (row, other) -> compare(row, bytes.array(), offsets[2 * other], offsets[2 * other + 1]));
    for (int row : rows) {
      action.accept(part(2 * row), part(2 * row + 1));
    }
  }

  void forEachKey(Consumer<Key> action) {
    for (int row = 0; row < count; row++) {
      action.accept(Key.wrap(part(2 * row)));
    }
  }

  /** Gives the keys in {@code [from, to)}, in no order. */
  void forEachKeyIn(Key from, Key to, Consumer<Key> action) {
    for (int row = 0; row < count; row++) {
      if (compare(row, from.bytes(), 0, from.length()) >= 0
          && compare(row, to.bytes(), 0, to.length()) < 0) {
        action.accept(Key.wrap(part(2 * row)));
      }
    }
  }

  /** Returns the length of all keys and values. */
  public int sizeBytes() {
    return bytes.size();
  }

  private void hashNewRows() {
    if (2 * count > table.length) {
      table = new long[4 * Integer.highestOneBit(count)];
      hashedCount = 0;
    }
    for (; hashedCount < count; hashedCount++) {
      int from = offsets[2 * hashedCount];
      int to = offsets[2 * hashedCount + 1];
      int hash = Key.hash(seed, bytes.array(), from, to);
      table[cellFor(hash, bytes.array(), from, to)] =
          (long) hash << Integer.SIZE | (hashedCount + 1);
    }
  }

  /** Returns the cell of the row with that key, or else the free one where it belongs. */
  private int cellFor(int hash, byte[] key, int from, int to) {
    int mask = table.length - 1;
    for (int cell = hash & mask; ; cell = (cell + 1) & mask) {
      long entry = table[cell];
      if (entry == 0
          || (entry >> Integer.SIZE == hash && compare((int) entry - 1, key, from, to) == 0)) {
        return cell;
      }
    }
  }

  private int compare(int row, byte[] key, int from, int to) {
    return Arrays.compareUnsigned(
        bytes.array(), offsets[2 * row], offsets[2 * row + 1], key, from, to);
  }

  private byte[] part(int at) {
    return Arrays.copyOfRange(bytes.array(), offsets[at], offsets[at + 1]);
  }
}
