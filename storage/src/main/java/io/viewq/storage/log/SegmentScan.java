package io.viewq.storage.log;

import io.viewq.storage.disk.DamageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What start-up finds in one segment. It depends on no other segment's, so several threads can read
 * the log at once, and only the few spans that they find are indexed in order.
 */
final class SegmentScan {
  static final long NO_BATCH = 0;

  /** A group's newest span, which its next entry may still extend. */
  private static final class OpenSpan {
    @Nullable Span span;
  }

  private final Segment segment;
  private final long firstOfNext;
  private final Map<Integer, OpenSpan> openSpans = new HashMap<>();

  /** They are in the log's order for each group. */
  private final List<Consumer<LogIndex>> changes = new ArrayList<>();

  private long firstBatch = NO_BATCH;
  private long lastBatch = NO_BATCH;
  private Extent lastBatchExtent = Extent.NONE;

  /** The highest number of any header behind the last intact batch. */
  private long highestStray = NO_BATCH;

  private boolean endsInsideBatch;

  /**
   * A batch that found the disk full may be tried again in the next segment. The first attempt then
   * counts for nothing, though it looks whole if all that it could not write was zeros.
   *
   * @param firstOfNext the number of the batch that begins the next segment
   */
  SegmentScan(Segment segment, long firstOfNext) {
    this.segment = segment;
    this.firstOfNext = firstOfNext;
  }

  /** Reads the segment, blocking, and moves its end to behind its last intact batch. */
  void read(int blockBytes) throws IOException {
    SegmentReader reader = new SegmentReader(segment, blockBytes);
    boolean more = true;
    while (more) {
      more = readBatch(reader);
    }
    openSpans.forEach(this::close);
    for (int offset = segment.end();
        offset < segment.sizeBytes();
        offset += BatchHeader.ALIGNMENT) {
      BatchHeader header = reader.headerAt(offset);
      if (header != null) {
        highestStray = Math.max(highestStray, header.number());
      }
    }
  }

  /** Returns whether there was an intact one. */
  private boolean readBatch(SegmentReader reader) throws IOException {
    BatchHeader header = reader.headerAt(segment.end());
    if (header == null || header.number() == firstOfNext) {
      return false;
    }
    ByteBuffer body = reader.bodyAt(segment.end(), header);
    if (body == null) {
      endsInsideBatch = !header.fitsIn(segment.sizeBytes() - segment.end());
      return false;
    }
    if (firstBatch == NO_BATCH) {
      firstBatch = header.number();
    } else if (header.number() != lastBatch + 1) {
      throw damagedBefore(header.number());
    }
    int bodyOffset = segment.end() + BatchHeader.BYTES;
    while (body.hasRemaining()) {
      note(PlacedRecord.decodeForIndex(body, bodyOffset + body.position()));
    }
    lastBatch = header.number();
    lastBatchExtent = new Extent(segment.end(), BatchHeader.batchBytes(header.bodyBytes()));
    segment.addBatch(lastBatchExtent.sizeBytes());
    return true;
  }

  private void note(PlacedRecord placed) {
    int group = placed.record().group();
    OpenSpan open = openSpans.computeIfAbsent(group, _ -> new OpenSpan());
    if (placed.record().kind() != LogRecord.Kind.ENTRY) {
      close(group, open);
      changes.add(index -> index.apply(segment, placed));
    } else if (open.span != null && open.span.canAdd(segment, placed)) {
      open.span = open.span.add(placed.extent());
    } else {
      close(group, open);
      open.span = Span.of(segment, placed);
    }
  }

  private void close(int group, OpenSpan open) {
    Span span = open.span;
    if (span != null) {
      changes.add(index -> index.of(group).append(span));
      open.span = null;
    }
  }

  /**
   * Adds what was read to the index of the segments before, and returns the log's last batch so
   * far.
   *
   * @throws DamageException if a batch is missing before this segment's, or behind them
   */
  long addTo(LogIndex index, long lastBefore) throws DamageException {
    if (firstBatch != NO_BATCH && lastBefore != NO_BATCH && firstBatch != lastBefore + 1) {
      throw damagedBefore(firstBatch);
    }
    long last = lastBatch == NO_BATCH ? lastBefore : lastBatch;
    if (highestStray > last + 1) {
      throw damagedBefore(highestStray);
    }
    changes.forEach(change -> change.accept(index));
    return last;
  }

  /** Whether the file ends before the batch that follows the last intact one does. */
  boolean endsInsideBatch() {
    return endsInsideBatch;
  }

  /** Whether its last batch, or an attempt at a further one, may have set the file's size. */
  boolean mayHaveGrown() {
    return segment.end() == segment.sizeBytes() || highestStray != NO_BATCH;
  }

  Extent lastBatchExtent() {
    return lastBatchExtent;
  }

  private DamageException damagedBefore(long batch) {
    return new DamageException(
        "the log is damaged before batch %d in segment %d".formatted(batch, segment.number()));
  }
}
