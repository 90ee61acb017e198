package io.viewq.storage.log;

import io.viewq.storage.disk.DiskFullException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The log's segments, oldest first, and the janitor's work of adding and removing them. */
final class SegmentChain {
  /** Offsets are ints, so a segment that is still waiting for a spare stops growing here. */
  private static final int MAX_SEGMENT_BYTES = 1 << 30;

  /** A segment that fills in so few syncs gains less from its zeros than they cost. */
  private static final int FEW_BATCHES = 1_024;

  private final SegmentFiles files;
  private final LogLimits limits;
  private final LogHost host;
  private final RandomGenerator random;
  private final Deque<Segment> segments;
  private final Deque<Segment> trimmed = new ArrayDeque<>();
  private @Nullable Segment spare;
  private boolean janitorBusy;
  private boolean noRoomForSpare;
  private boolean hasFileToReuse;
  private long sealedBytes;
  private long batchesInNewest;
  private boolean fillsQuickly;

  SegmentChain(List<Segment> recovered, SegmentFiles files, LogSetup setup) {
    this.files = files;
    this.limits = setup.limits();
    this.host = setup.host();
    this.random = setup.random();
    this.segments = new ArrayDeque<>(recovered);
    this.sealedBytes =
        recovered.stream().mapToLong(Segment::sizeBytes).sum() - newest().sizeBytes();
  }

  /** Returns the segment that holds the last synced batch. */
  Segment newest() {
    return segments.getLast();
  }

  /** Returns the oldest segment, unless it is the only one. */
  Optional<Segment> oldestSealed() {
    return segments.size() > 1 ? Optional.of(segments.getFirst()) : Optional.empty();
  }

  long sizeBytes() {
    return sealedBytes + newest().sizeBytes();
  }

  /**
   * Returns where a batch should go. Rather than wait for the janitor, it grows the newest file.
   */
  Optional<Segment> placeFor(int batchBytes) {
    long end = (long) newest().end() + batchBytes;
    if (end > newest().sizeBytes() && spare != null) {
      return Optional.of(spare);
    }
    return end <= MAX_SEGMENT_BYTES ? Optional.of(newest()) : Optional.empty();
  }

  void batchSynced(Segment segment, int batchBytes) {
    segment.addBatch(batchBytes);
    batchesInNewest++;
    if (segment.equals(spare)) {
      fillsQuickly = batchesInNewest < FEW_BATCHES && newest().sizeBytes() >= limits.segmentBytes();
      batchesInNewest = 0;
      sealedBytes += newest().sizeBytes();
      segments.add(segment);
      spare = null;
      keepJanitorBusy();
    }
  }

  /** Whether the next full-sized segment would take a new file, unless one is trimmed first. */
  boolean needsFileToReuse() {
    return !hasFileToReuse
        && !janitorBusy
        && trimmed.isEmpty()
        && newest().sizeBytes() >= limits.segmentBytes();
  }

  void trimOldest() {
    Segment oldest = segments.removeFirst();
    oldest.setTrimmed();
    sealedBytes -= oldest.sizeBytes();
    trimmed.add(oldest);
  }

  /** Starts the janitor if there is work, and lets it try again on a disk that was full. */
  void maintain() {
    noRoomForSpare = false;
    keepJanitorBusy();
  }

  private void keepJanitorBusy() {
    if (janitorBusy) {
      return;
    }
    if (spare == null && !noRoomForSpare) {
      long number = newest().number() + 1;
      long salt = random.nextLong();
      int sizeBytes =
          Math.clamp(2 * newest().sizeBytes(), limits.firstSegmentBytes(), limits.segmentBytes());
      janitorBusy = true;
      hasFileToReuse = false;
      boolean sparse = fillsQuickly;
      host.janitor().execute(() -> prepare(number, salt, sizeBytes, sparse));
    } else if (!trimmed.isEmpty()) {
      Segment oldest = trimmed.getFirst();
      janitorBusy = true;
      host.janitor().execute(() -> retire(oldest));
    }
  }

  private void prepare(long number, long salt, int sizeBytes, boolean sparse) {
    try {
      Segment prepared = files.prepare(number, salt, sizeBytes, sparse);
      janitorDone(() -> spare = prepared);
    } catch (DiskFullException _) {
      janitorDone(() -> noRoomForSpare = true);
    } catch (IOException e) {
      host.failed().accept(e);
    }
  }

  private void retire(Segment segment) {
    try {
      boolean leavesFile = files.retire(segment);
      janitorDone(
          () -> {
            trimmed.removeFirst();
            hasFileToReuse = leavesFile;
          });
    } catch (IOException e) {
      host.failed().accept(e);
    }
  }

  private void janitorDone(Runnable outcome) {
    host.ordering()
        .execute(
            () -> {
              outcome.run();
              janitorBusy = false;
              keepJanitorBusy();
            });
  }
}
