package io.viewq.rows;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A write-back cache of decoded rows, of several kinds, within one heap budget. A row that is
 * created and deleted between two write-backs never reaches the store.
 *
 * <p>Rows leave only in {@link #trim}, {@link #spill} and {@link #writeBack}, or when their user
 * packs them. So between two such calls there is one object for each row, which its user may change
 * in place and then {@linkplain Rows#put put}. Call {@link #trim} after each operation, and keep no
 * row across it.
 */
public final class RowCache {
  /** However large the budget, encoding one write-back must not hold up the thread for long. */
  private static final long MAX_DIRTY_BYTES = 32 << 20;

  /** Sorting and inserting more at once would outgrow the processor's cache. */
  private static final long MAX_PACKED_BYTES = 8 << 20;

  /** A row that is put away is bytes already, so drafting it takes as long as a small row. */
  private static final int DRAFTED_BYTES_OF_COLD = 512;

  /** The store's copy then stays below the size that {@code malloc} maps anew. */
  private static final long BLOCK_BYTES_PER_WRITE = 192 << 10;

  final Store store;

  /** Rows that equal the store's, in the order in which {@link #trim} considers them. */
  final SlotRing clean = new SlotRing();

  SlotRing dirty = new SlotRing();

  /** Like {@link #drafted}, for the rows that the next write-back carries. */
  private SlotRing carried = new SlotRing();

  /** Unwritten rows that have not changed since they were {@linkplain #draft drafted}. */
  private SlotRing drafted = new SlotRing();

  /** Those that were drafted, and are now written. Each {@link #trim} files one as clean. */
  private SlotRing written = new SlotRing();

  /** The deletions that a {@link #spill} leaves for the write-back. */
  final SlotRing doomed = new SlotRing();

  /** See {@link Rows#createBlock}. */
  final SlotRing blocks = new SlotRing();

  /** Empty between calls. */
  final RowWriter out = new RowWriter();

  /** Where a key is spelled that may not need an object. */
  byte[] soughtKey = new byte[64];

  long packedBytes;

  /** What has been {@linkplain Rows#putAway put away} since the last write-back. */
  long awayBytes;

  private final List<Rows<?>> kinds = new ArrayList<>();
  private long capacityBytes;
  private boolean isCarrying;

  public RowCache(Store store, long capacityBytes) {
    this.store = store;
    this.capacityBytes = capacityBytes;
  }

  /** Adds a kind of row. No key may be used with two kinds. */
  public <V> Rows<V> rows(Table table, RowCodec<V> codec) {
    return add(table, codec, null);
  }

  /** Adds a kind of row that is often missed, with a key to keep its {@link RowCounter} under. */
  public <V> Rows<V> countedRows(Table table, RowCodec<V> codec, Key rowCounter) {
    return add(table, codec, rowCounter);
  }

  /** Changes the budget, and {@linkplain #trim trims}. */
  public void resize(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    trim();
  }

  /** Whether unwritten rows, which cannot be dropped, take too much of the budget. */
  public boolean needsWriteBack() {
    return isFullerThan(/* eighths= */ 8);
  }

  /** Whether it is time to {@link #draft}, so that the write-back comes before it is needed. */
  public boolean needsWriteBackSoon() {
    return isFullerThan(/* eighths= */ 7);
  }

  private boolean isFullerThan(int eighths) {
    long unwrittenBytes = unwrittenBytes();
    return unwrittenBytes > capacityBytes / 32 * 3 * eighths
        || unwrittenBytes - packedBytes > MAX_DIRTY_BYTES / 8 * eighths
        || packedBytes > MAX_PACKED_BYTES / 8 * eighths;
  }

  /**
   * Lets the next write-back <em>carry</em> the rows that are likely to change again or to go soon,
   * such as sessions and held tasks. They reach the store together, in a few {@linkplain
   * CarriedRows blocks}, and still count as unwritten. That spares the store an insertion and its
   * compactions for each. After a {@link #draft} it is too late. See
   * journal/decisions/carried-rows.md.
   */
  public void beginCarrying() {
    isCarrying |= drafted.bytes == 0;
  }

  /** Makes the next write-back store each row under its own key after all. */
  public void stopCarrying() {
    isCarrying = false;
  }

  /**
   * Does so if that write-back is needed to make room, unless writing the rows that were put away
   * makes enough.
   */
  public void stopCarryingIfFull() {
    isCarrying &= !needsWriteBackSoon() || 2 * awayBytes > unwrittenBytes();
  }

  public boolean isCarrying() {
    return isCarrying;
  }

  /**
   * Encodes the oldest unwritten rows ahead of the write-back, which then need not visit them
   * unless they change again. Returns how much of the budget, in bytes of heap, is left or
   * overdrawn.
   */
  public long draft(long budgetBytes) {
    return draft(dirty, isCarrying ? budgetBytes : draft(carried, budgetBytes));
  }

  private long draft(SlotRing ring, long budgetBytes) {
    long leftBytes = budgetBytes;
    for (Slot slot; leftBytes > 0 && (slot = ring.oldest()) != null; ) {
      leftBytes -= slot.isCold ? Math.min(slot.weight, DRAFTED_BYTES_OF_COLD) : slot.weight;
      slot.moveTo(kindOf(slot).draft(slot, isCarrying) ? carried : drafted);
    }
    return leftBytes;
  }

  /** Returns by how much the rows that {@link #spill} would take exceed the budget. */
  public long overrunBytes() {
    return unwrittenBytes()
        - doomed.bytes
        - blocks.bytes
        - Math.min(capacityBytes, MAX_DIRTY_BYTES);
  }

  public Store store() {
    return store;
  }

  public long capacityBytes() {
    return capacityBytes;
  }

  public long unwrittenBytes() {
    return dirty.bytes + drafted.bytes + carried.bytes + doomed.bytes + blocks.bytes + packedBytes;
  }

  /**
   * Drops the oldest clean rows until the cache is within its budget. One that has been read gets
   * another round: marking it is much cheaper than moving it at each read, which would touch two
   * neighbours that are not in the processor's cache.
   */
  public void trim() {
    if (written.bytes > 0) {
      fileOldestWritten();
    }
    while (clean.bytes + written.bytes + unwrittenBytes() > capacityBytes) {
      Slot oldest = clean.oldest();
      if (oldest == null && written.bytes > 0) {
        fileOldestWritten();
      } else if (oldest == null) {
        return;
      } else if (oldest.wasRead) {
        oldest.wasRead = false;
        oldest.moveTo(clean);
      } else {
        kindOf(oldest).evict(oldest);
      }
    }
  }

  /** Whether enough {@linkplain Rows#createBlock blocks} have piled up to be worth a write. */
  public boolean hasBlocksToWrite() {
    return blocks.bytes > BLOCK_BYTES_PER_WRITE;
  }

  /** Hands over the blocks alone. The store must have them before the next call. */
  public void writeBlocks(Changes changes) {
    writeAll(blocks, changes);
  }

  /** Hands over all unwritten changes. The store must have them before the next call. */
  public void writeBack(Changes changes) {
    if (isCarrying) {
      draft(dirty, dirty.bytes);
      writeDrafted(changes);
      SlotRing empty = dirty;
      dirty = carried;
      carried = empty;
      stopCarrying();
    } else {
      spill(changes);
    }
    kinds.forEach(rows -> rows.writeCarried(changes));
    writeAll(doomed, changes);
    writeBlocks(changes);
  }

  /** The same, but for blocks and the deletions of {@linkplain Rows#discardLarge large rows}. */
  public void spill(Changes changes) {
    stopCarrying();
    kinds.forEach(Rows::clearCarried);
    writeDrafted(changes);
    writeAll(carried, changes);
    writeAll(dirty, changes);
  }

  private void writeDrafted(Changes changes) {
    kinds.forEach(rows -> rows.writeEncoded(changes));
    while (written.bytes > 0) {
      fileOldestWritten();
    }
    SlotRing empty = written;
    written = drafted;
    drafted = empty;
    packedBytes = 0;
    awayBytes = 0;
  }

  private void writeAll(SlotRing ring, Changes changes) {
    for (Slot slot = ring.oldest(); slot != null; slot = ring.oldest()) {
      kindOf(slot).write(slot, changes);
      fileAsWritten(slot);
    }
    trim();
  }

  private void fileOldestWritten() {
    fileAsWritten(Objects.requireNonNull(written.oldest()));
  }

  private void fileAsWritten(Slot slot) {
    slot.stored = slot.row() != null;
    if (slot.isCold) {
      kindOf(slot).evict(slot);
    } else {
      slot.moveTo(clean);
    }
  }

  private static Rows<?> kindOf(Slot cached) {
    return Objects.requireNonNull(cached.rows);
  }

  private <V> Rows<V> add(Table table, RowCodec<V> codec, @Nullable Key rowCounter) {
    Rows<V> rows = new Rows<>(this, table, codec, new RowCounter(store, table, rowCounter));
    kinds.add(rows);
    return rows;
  }
}
