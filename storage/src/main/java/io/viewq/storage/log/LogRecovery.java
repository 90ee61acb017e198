package io.viewq.storage.log;

import io.viewq.storage.disk.DamageException;
import io.viewq.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Reads the log that an earlier run left. It changes nothing until {@link #resume}, so the caller
 * can first decide whether to trust what was found.
 *
 * <p>A batch is written only after the one before it has been synced. So the only batch that a
 * crash can tear is the last, and a bad batch with any later header behind it is damage. A bad last
 * batch is taken for torn; the caller's witness knows whether it had been synced.
 */
public final class LogRecovery {
  private static final long NO_BATCH = 0;

  /** So a block is 1 MiB by default, and a simulation's batches cross their edges too. */
  private static final int BLOCKS_IN_SEGMENT = 32;

  private final LogSetup setup;
  private final SegmentFiles files;
  private final LogIndex index = new LogIndex();
  private final List<Segment> segments = new ArrayList<>();
  private long lastBatch;
  private Extent lastBatchExtent = Extent.NONE;

  public LogRecovery(LogSetup setup) {
    this.setup = setup;
    this.files = new SegmentFiles(setup.disk(), setup.limits());
  }

  /** Makes an empty log where there is none. */
  public static SharedLog create(LogSetup setup) throws IOException {
    setup.disk().createDirectory(SharedLog.DIRECTORY);
    LogRecovery empty = new LogRecovery(setup);
    empty.segments.add(
        empty.files.prepare(
            1, setup.random().nextLong(), setup.limits().firstSegmentBytes(), /* sparse= */ false));
    return empty.begin();
  }

  /**
   * Checks and indexes every batch.
   *
   * @throws DamageException if the log is missing, or anything but its last batch is bad
   */
  public void scan() throws IOException {
    for (long number : files.list()) {
      if (!segments.isEmpty() && number != segments.getLast().number() + 1) {
        throw new DamageException("the log segment before " + number + " is missing");
      }
      segments.add(files.open(number));
    }
    for (int i = 0; i < segments.size(); i++) {
      scan(segments.get(i), i + 1 < segments.size() ? firstBatchOf(segments.get(i + 1)) : NO_BATCH);
    }
    if (segments.isEmpty() || segments.getFirst().isEmpty()) {
      throw new DamageException("the log's first batch is missing");
    }
  }

  private static long firstBatchOf(Segment segment) throws IOException {
    BatchHeader header =
        new SegmentReader(segment, BatchHeader.ALIGNMENT).headerAt(Segment.HEADER_BYTES);
    return header == null ? NO_BATCH : header.number();
  }

  /**
   * A batch that found the disk full may be tried again in the next segment. The first attempt then
   * counts for nothing, though it looks whole if all that it could not write was zeros.
   */
  private void scan(Segment segment, long firstOfNext) throws IOException {
    SegmentReader reader =
        new SegmentReader(segment, setup.limits().segmentBytes() / BLOCKS_IN_SEGMENT);
    BatchHeader header = reader.headerAt(segment.end());
    while (header != null && header.number() != firstOfNext) {
      ByteBuffer body = reader.bodyAt(segment.end(), header);
      if (body == null) {
        break;
      }
      if (lastBatch != 0 && header.number() != lastBatch + 1) {
        throw damagedBefore(header, segment);
      }
      apply(segment, header, body);
      header = reader.headerAt(segment.end());
    }
    checkNothingFollows(segment, reader);
  }

  private void apply(Segment segment, BatchHeader header, ByteBuffer body) throws IOException {
    int bodyOffset = segment.end() + BatchHeader.BYTES;
    while (body.hasRemaining()) {
      index.apply(segment, PlacedRecord.decodeForIndex(body, bodyOffset + body.position()));
    }
    lastBatch = header.number();
    lastBatchExtent = new Extent(segment.end(), BatchHeader.batchBytes(header.bodyBytes()));
    segment.addBatch(lastBatchExtent.sizeBytes());
  }

  private void checkNothingFollows(Segment segment, SegmentReader reader) throws IOException {
    for (int offset = segment.end();
        offset < segment.sizeBytes();
        offset += BatchHeader.ALIGNMENT) {
      BatchHeader header = reader.headerAt(offset);
      if (header != null && header.number() > lastBatch + 1) {
        throw damagedBefore(header, segment);
      }
    }
  }

  private static DamageException damagedBefore(BatchHeader later, Segment segment) {
    return new DamageException(
        "the log is damaged before batch %d in segment %d"
            .formatted(later.number(), segment.number()));
  }

  /** Returns the number of the last intact batch. */
  public long lastBatch() {
    return lastBatch;
  }

  /** Returns the oldest index that the log still holds, by group. */
  public SortedMap<Integer, Long> firstIndexes() {
    SortedMap<Integer, Long> firstIndexes = new TreeMap<>();
    index.groups().forEach(group -> firstIndexes.put(group.group(), group.firstIndex()));
    return firstIndexes;
  }

  /** Makes what was found durable, and opens the log for writing. */
  public SharedLog resume() throws IOException {
    files.tidy();
    while (segments.getLast().isEmpty()) {
      files.retire(segments.removeLast()); // It may hold a torn batch, so it needs a new salt.
    }
    // After a failed sync the kernel may show pages that it will never write, unless they change.
    DiskFile file = segments.getLast().file();
    ByteBuffer batch = ByteBuffer.allocate(lastBatchExtent.sizeBytes());
    file.read(batch, lastBatchExtent.offset());
    file.write(batch.flip(), lastBatchExtent.offset());
    file.sync();
    return begin();
  }

  /** Closes the files, instead of resuming. */
  public void abandon() throws IOException {
    for (Segment segment : segments) {
      segment.file().close();
    }
  }

  /**
   * Syncs an empty batch. It buries any torn one for good, and it puts the log ahead of every image
   * taken before this start, even if nothing else is ever written.
   */
  private SharedLog begin() throws IOException {
    Segment newest = segments.getLast();
    new BatchWriter().write(new Batch(lastBatch + 1, newest, newest.end(), List.of()));
    newest.file().sync();
    newest.addBatch(BatchHeader.batchBytes(0));
    return new SharedLog(setup, new SegmentChain(segments, files, setup), index, lastBatch + 1);
  }
}
