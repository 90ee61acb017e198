package io.viewq.storage.log;

import io.viewq.storage.disk.Checksums;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What precedes the records of one write and sync. A batch counts whole or not at all.
 *
 * @param salt the segment's, so that neither a recycled file's old bytes nor a user's payload can
 *     pass for a header
 * @param number counts the log's batches from 1
 */
record BatchHeader(long salt, long number, int bodyBytes, int bodyCrc) {
  static final int BYTES = 28;

  /** Batches begin at multiples of this. */
  static final int ALIGNMENT = 8;

  private static final int CRC_OFFSET = BYTES - Integer.BYTES;

  /** Returns the space that a batch takes, with its header and padding. */
  static int batchBytes(long bodyBytes) {
    return Math.toIntExact(Math.ceilDiv(BYTES + bodyBytes, ALIGNMENT) * ALIGNMENT);
  }

  /** Fills the start of the array. */
  void encode(byte[] batch) {
    ByteBuffer header = ByteBuffer.wrap(batch);
    header.putLong(salt).putLong(number).putInt(bodyBytes).putInt(bodyCrc);
    header.putInt(Checksums.crc(batch, 0, CRC_OFFSET));
  }

  /** Returns the intact header at that offset of a segment, if there is one. */
  static @Nullable BatchHeader find(ByteBuffer segment, int offset, long salt) {
    if (offset + BYTES > segment.limit() || segment.getLong(offset) != salt) {
      return null;
    }
    ByteBuffer bytes = segment.slice(offset, BYTES);
    BatchHeader header =
        new BatchHeader(bytes.getLong(), bytes.getLong(), bytes.getInt(), bytes.getInt());
    return bytes.getInt() == Checksums.crc(segment.slice(offset, CRC_OFFSET)) ? header : null;
  }

  /** Returns whether the batch, with its header and padding, takes no more than that. */
  boolean fitsIn(long roomBytes) {
    return bodyBytes >= 0 && bodyBytes <= roomBytes && batchBytes(bodyBytes) <= roomBytes;
  }

  boolean isIntact(ByteBuffer body) {
    return bodyCrc == Checksums.crc(body.duplicate());
  }
}
