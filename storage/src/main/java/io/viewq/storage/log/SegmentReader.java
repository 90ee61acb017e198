package io.viewq.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a segment from front to back through a small buffer, so the kernel reads ahead while the
 * caller works. No call may give a lower offset than the one before.
 */
final class SegmentReader {
  private final Segment segment;
  private final int blockBytes;
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  /** Where in the segment the buffer begins. */
  private int bufferOffset;

  SegmentReader(Segment segment, int blockBytes) {
    this.segment = segment;
    this.blockBytes = blockBytes;
  }

  /** Returns the intact batch header at that offset, if there is one. */
  @Nullable BatchHeader headerAt(int offset) throws IOException {
    if (offset + BatchHeader.BYTES > segment.sizeBytes()) {
      return null;
    }
    load(offset, BatchHeader.BYTES);
    return BatchHeader.find(buffer, offset - bufferOffset, segment.salt());
  }

  /** Returns the body of the batch at that offset if it is intact. The next call may reuse it. */
  @Nullable ByteBuffer bodyAt(int offset, BatchHeader header) throws IOException {
    if (!header.fitsIn(segment.sizeBytes() - offset)) {
      return null;
    }
    load(offset, BatchHeader.BYTES + header.bodyBytes());
    ByteBuffer body = buffer.slice(offset - bufferOffset + BatchHeader.BYTES, header.bodyBytes());
    return header.isIntact(body) ? body : null;
  }

  private void load(int offset, int sizeBytes) throws IOException {
    int loadedEnd = bufferOffset + buffer.limit();
    if (offset + sizeBytes <= loadedEnd) {
      return;
    }
    long blockEnd = Math.ceilDiv(offset + sizeBytes, (long) blockBytes) * blockBytes;
    int keptFrom = Math.min(offset, loadedEnd);
    int totalBytes = (int) Math.min(blockEnd, segment.sizeBytes()) - keptFrom;
    buffer.position(keptFrom - bufferOffset);
    if (totalBytes <= buffer.capacity()) {
      buffer.compact();
    } else {
      buffer = ByteBuffer.allocate(totalBytes + blockBytes).put(buffer);
    }
    segment.file().read(buffer.limit(totalBytes), loadedEnd);
    bufferOffset = keptFrom;
  }
}
