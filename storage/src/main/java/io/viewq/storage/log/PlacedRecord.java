package io.viewq.storage.log;

import io.viewq.storage.disk.Checksums;
import io.viewq.storage.disk.DamageException;
import io.viewq.storage.identity.RefusedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A record as a segment holds it. It has a checksum of its own, so that one entry can be read
 * without its batch.
 *
 * @param previous the group's entry written before this one, in the same segment, if it is known
 */
record PlacedRecord(LogRecord record, Extent extent, Extent previous) {
  static final int HEADER_BYTES = 29;

  private static final List<LogRecord.Kind> KINDS = List.of(LogRecord.Kind.values());

  void encode(ByteBuffer into) {
    int start = into.position();
    into.putInt(0).putInt(extent.sizeBytes());
    into.put((byte) KINDS.indexOf(record.kind())).putInt(record.group()).putLong(record.index());
    into.putInt(previous.offset()).putInt(previous.sizeBytes()).put(record.payload());
    ByteBuffer checked = into.slice(start + Integer.BYTES, extent.sizeBytes() - Integer.BYTES);
    into.putInt(start, Checksums.crc(checked));
  }

  /** Returns whether the bytes are one whole record. */
  static boolean isIntact(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getInt() == Checksums.crc(bytes, Integer.BYTES, bytes.length);
  }

  /** Reads a record whose checksum is good, and that lies at that offset in its segment. */
  static PlacedRecord decode(ByteBuffer from, int offset) throws IOException {
    return decode(from, offset, /* skipsEntry= */ false);
  }

  /** Like {@link #decode}, but leaves an entry empty: the index needs only to know where it is. */
  static PlacedRecord decodeForIndex(ByteBuffer from, int offset) throws IOException {
    return decode(from, offset, /* skipsEntry= */ true);
  }

  private static PlacedRecord decode(ByteBuffer from, int offset, boolean skipsEntry)
      throws IOException {
    int roomBytes = from.remaining();
    int sizeBytes = roomBytes < HEADER_BYTES ? 0 : from.getInt(from.position() + Integer.BYTES);
    if (sizeBytes < HEADER_BYTES || sizeBytes > roomBytes) {
      throw new DamageException("a log record has an impossible size");
    }
    int code = from.position(from.position() + 2 * Integer.BYTES).get();
    if (code < 0 || code >= KINDS.size()) {
      throw RefusedException.newerFormat("a log record is of the unknown kind " + code);
    }
    Extent extent = new Extent(offset, sizeBytes);
    LogRecord.Kind kind = KINDS.get(code);
    int group = from.getInt();
    long index = from.getLong();
    Extent previous = new Extent(from.getInt(), from.getInt());
    int payloadBytes = sizeBytes - HEADER_BYTES;
    byte[] payload = LogRecord.NOTHING;
    if (!skipsEntry || !kind.hasEntry()) {
      payload = new byte[payloadBytes];
      from.get(from.position(), payload);
    }
    from.position(from.position() + payloadBytes);
    return new PlacedRecord(new LogRecord(kind, group, index, payload), extent, previous);
  }
}
