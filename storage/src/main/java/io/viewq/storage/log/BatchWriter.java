package io.viewq.storage.log;

import io.viewq.storage.disk.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Encodes and writes batches, away from the ordering thread. One thread at a time calls it. */
final class BatchWriter {
  /** A larger batch gets a buffer of its own. */
  private static final int MAX_KEPT_BUFFER_BYTES = 8 << 20;

  private final Map<Integer, Extent> newestEntries = new HashMap<>();
  private byte[] keptBuffer = new byte[0];

  /** Writes the batch, without syncing it, and returns where its records lie. */
  List<PlacedRecord> write(Batch batch) throws IOException {
    if (batch.offset() == Segment.HEADER_BYTES) {
      newestEntries.clear();
    }
    List<PlacedRecord> placed = place(batch);
    try {
      batch.segment().file().write(encode(batch, placed), batch.offset());
    } catch (IOException e) {
      newestEntries.clear(); // The next attempt must not point into this one.
      throw e;
    }
    return placed;
  }

  private List<PlacedRecord> place(Batch batch) {
    List<PlacedRecord> placed = new ArrayList<>(batch.records().size());
    int offset = batch.offset() + BatchHeader.BYTES;
    for (LogRecord record : batch.records()) {
      Extent extent = new Extent(offset, record.sizeBytes());
      Extent previous = record.kind().hasEntry() ? newestEntries.put(record.group(), extent) : null;
      placed.add(new PlacedRecord(record, extent, previous == null ? Extent.NONE : previous));
      offset += extent.sizeBytes();
    }
    return placed;
  }

  private ByteBuffer encode(Batch batch, List<PlacedRecord> placed) {
    int bodyBytes = batch.bodyBytes();
    int batchBytes = BatchHeader.batchBytes(bodyBytes);
    byte[] bytes = buffer(batchBytes);
    ByteBuffer body = ByteBuffer.wrap(bytes, BatchHeader.BYTES, bodyBytes);
    for (PlacedRecord record : placed) {
      record.encode(body);
    }
    Arrays.fill(bytes, body.limit(), batchBytes, (byte) 0);
    int bodyCrc = Checksums.crc(bytes, BatchHeader.BYTES, body.limit());
    new BatchHeader(batch.segment().salt(), batch.number(), bodyBytes, bodyCrc).encode(bytes);
    return ByteBuffer.wrap(bytes, 0, batchBytes);
  }

  private byte[] buffer(int sizeBytes) {
    if (sizeBytes > MAX_KEPT_BUFFER_BYTES) {
      return new byte[sizeBytes];
    }
    if (sizeBytes > keptBuffer.length) {
      keptBuffer = new byte[Math.min(2 * sizeBytes, MAX_KEPT_BUFFER_BYTES)];
    }
    return keptBuffer;
  }
}
