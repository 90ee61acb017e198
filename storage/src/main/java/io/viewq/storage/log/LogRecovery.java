package io.viewq.storage.log;

import static io.viewq.storage.log.SegmentScan.NO_BATCH;

import io.viewq.storage.disk.DamageException;
import io.viewq.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/**
 * Reads the log that an earlier run left. Scanning changes nothing, so the caller can first decide
 * whether to trust what was found.
 *
 * <p>A batch is written only after the one before it has been synced. So the only batch that a
 * crash can tear is the last, and a bad batch with any later header behind it is damage. A bad last
 * batch is taken for torn; the caller may know that it had been synced.
 */
public final class LogRecovery {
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
   * @param readers reads the segments, in any order. It may run each task on the caller's thread
   * @throws DamageException if the log is missing, or anything but its last batch is bad
   */
  public void scan(Executor readers) throws IOException {
    for (long number : files.list()) {
      if (!segments.isEmpty() && number != segments.getLast().number() + 1) {
        throw new DamageException("the log segment before " + number + " is missing");
      }
      segments.add(files.open(number));
    }
    List<SegmentScan> scans = new ArrayList<>();
    for (int i = 0; i < segments.size(); i++) {
      long firstOfNext = i + 1 < segments.size() ? firstBatchOf(segments.get(i + 1)) : NO_BATCH;
      scans.add(new SegmentScan(segments.get(i), firstOfNext));
    }
    List<CompletableFuture<SegmentScan>> reads =
        scans.stream()
            .map(scan -> CompletableFuture.supplyAsync(() -> read(scan), readers))
            .toList();
    // After a failure too, since the caller may then close the files or move them away.
    CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .join();
    for (CompletableFuture<SegmentScan> read : reads) {
      SegmentScan scan = resultOf(read);
      long last = scan.addTo(index, lastBatch);
      if (last != lastBatch) {
        lastBatch = last;
        lastBatchExtent = scan.lastBatchExtent();
      }
    }
    for (int i = 0; i < segments.size(); i++) {
      if (!segments.get(i).isSizeChecked() && seemsCutShort(i, scans)) {
        throw segments.get(i).cutShort();
      }
    }
    if (segments.isEmpty() || segments.getFirst().isEmpty()) {
      throw new DamageException("the log's first batch is missing");
    }
  }

  /**
   * Judges a segment of an earlier release by the sizes that those gave their files. One that a
   * batch was making grow as the power failed ends inside that batch too, but is no smaller than it
   * was prepared. The sizes follow settings that may have changed, so smallness alone proves
   * nothing, and a neighbour that has grown says nothing of them.
   */
  private boolean seemsCutShort(int place, List<SegmentScan> scans) {
    long leastBytes = setup.limits().firstSegmentBytes();
    if (place > 0 && !scans.get(place - 1).mayHaveGrown()) {
      long before = Long.highestOneBit(segments.get(place - 1).sizeBytes());
      leastBytes = Math.max(leastBytes, Math.min(before, setup.limits().segmentBytes()));
    }
    if (place + 1 < segments.size() && !scans.get(place + 1).mayHaveGrown()) {
      leastBytes = Math.max(leastBytes, segments.get(place + 1).sizeBytes() / 2);
    }
    long sizeBytes = segments.get(place).sizeBytes();
    return sizeBytes % BatchHeader.ALIGNMENT != 0
        || (scans.get(place).endsInsideBatch() && sizeBytes < leastBytes);
  }

  private static long firstBatchOf(Segment segment) throws IOException {
    BatchHeader header =
        new SegmentReader(segment, BatchHeader.ALIGNMENT).headerAt(Segment.HEADER_BYTES);
    return header == null ? NO_BATCH : header.number();
  }

  private SegmentScan read(SegmentScan scan) {
    try {
      scan.read(setup.limits().segmentBytes() / BLOCKS_IN_SEGMENT);
      return scan;
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  private static SegmentScan resultOf(CompletableFuture<SegmentScan> read) throws IOException {
    if (!read.isCompletedExceptionally()) {
      return read.resultNow();
    }
    switch (read.exceptionNow()) {
      case IOException e -> throw e;
      case RuntimeException e -> throw e;
      case Error e -> throw e;
      case Throwable e -> throw new IllegalStateException(e);
    }
  }

  /** Returns the number of the last intact batch. */
  public long lastBatch() {
    return lastBatch;
  }

  /** Whether earlier releases made all its segments. This one adds a segment as it starts. */
  public boolean isOfEarlierRelease() {
    return segments.stream().noneMatch(Segment::isSizeChecked);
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
    retireEmptySegments();
    // After a failed sync the kernel may show pages that it will never write, unless they change.
    DiskFile file = segments.getLast().file();
    ByteBuffer batch = ByteBuffer.allocate(lastBatchExtent.sizeBytes());
    file.read(batch, lastBatchExtent.offset());
    file.write(batch.flip(), lastBatchExtent.offset());
    file.sync();
    return begin();
  }

  /** Deletes the files that were made ready for later batches. */
  public void freeUnusedSpace() throws IOException {
    retireEmptySegments();
    files.tidy();
  }

  /** One may hold a torn batch, so it needs a new salt. */
  private void retireEmptySegments() throws IOException {
    while (segments.getLast().isEmpty()) {
      files.retire(segments.removeLast());
    }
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
