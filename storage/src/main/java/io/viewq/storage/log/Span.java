package io.viewq.storage.log;

import io.viewq.storage.disk.DamageException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive entries of one group in one segment. The heap holds only where the newest lies; on
 * disk each points to the one before. So reading a group never touches another group's bytes.
 *
 * @param lastIndex the newest entry that has not been discarded
 * @param tailIndex the newest entry that was written, which lies at {@code tail}
 * @param sizeBytes of all the records that were written
 */
record Span(
    Segment segment, long firstIndex, long lastIndex, long tailIndex, Extent tail, int sizeBytes) {
  /** These bound the work of reaching a span's first entry. */
  private static final int MAX_ENTRIES = 512;

  private static final int MAX_BYTES = 128 << 10;

  static Span of(Segment segment, PlacedRecord entry) {
    long index = entry.record().index();
    return new Span(segment, index, index, index, entry.extent(), entry.extent().sizeBytes());
  }

  boolean canAdd(Segment where, PlacedRecord entry) {
    return where.equals(segment)
        && entry.previous().equals(tail)
        && entry.record().index() == tailIndex + 1
        && tailIndex - firstIndex + 1 < MAX_ENTRIES
        && sizeBytes + entry.extent().sizeBytes() <= MAX_BYTES;
  }

  Span add(Extent next) {
    return new Span(
        segment, firstIndex, tailIndex + 1, tailIndex + 1, next, sizeBytes + next.sizeBytes());
  }

  Span endingAt(long index) {
    return new Span(segment, firstIndex, index, tailIndex, tail, sizeBytes);
  }

  /** Returns no more than the size of its entries, without their headers. */
  long payloadBytes() {
    return lastIndex == tailIndex
        ? sizeBytes - (tailIndex - firstIndex + 1) * PlacedRecord.HEADER_BYTES
        : 0;
  }

  /** Reads those of its entries that are in {@code [fromIndex, toIndex]}, blocking. */
  List<byte[]> read(int group, long fromIndex, long toIndex) throws IOException {
    List<byte[]> newestFirst = new ArrayList<>();
    Extent extent = tail;
    for (long index = tailIndex; index >= Math.max(fromIndex, firstIndex); index--) {
      PlacedRecord entry = readEntry(group, index, extent);
      if (index <= Math.min(toIndex, lastIndex)) {
        newestFirst.add(entry.record().payload());
      }
      extent = entry.previous();
    }
    return newestFirst.reversed();
  }

  private PlacedRecord readEntry(int group, long index, Extent extent) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(extent.sizeBytes());
    try {
      segment.file().read(bytes, extent.offset());
    } catch (EOFException e) {
      throw new DamageException("log segment " + segment.number() + " has been cut short", e);
    }
    if (PlacedRecord.isIntact(bytes.array())) {
      PlacedRecord entry = PlacedRecord.decode(bytes.flip(), extent.offset());
      if (entry.record().group() == group && entry.record().index() == index) {
        return entry;
      }
    }
    throw new DamageException(
        "entry %d of group %d is damaged in log segment %d"
            .formatted(index, group, segment.number()));
  }
}
