package io.viewq.storage.log;

/**
 * How much disk the log uses. Safety depends on none of these.
 *
 * @param firstSegmentBytes the size of a new log's segments, which double as they fill
 * @param segmentBytes the size at which they stop doubling
 * @param softBytes up to this size nothing is trimmed, so a short absence needs only the log
 * @param hardBytes beyond this size, entries that another replica still wants are trimmed too
 * @param checkpointBytes a checkpoint is due each time this much has been written
 */
public record LogLimits(
    int firstSegmentBytes, int segmentBytes, long softBytes, long hardBytes, long checkpointBytes) {
  /** Makes a short simulation roll over and trim. */
  public static final LogLimits TINY =
      new LogLimits(16 << 10, 32 << 10, 64 << 10, 256 << 10, 32 << 10);

  /** Returns the defaults for a disk of this capacity. */
  public static LogLimits forDisk(long totalBytes) {
    long softBytes = Math.clamp(totalBytes / 32, 4L << 20, 1L << 30);
    long hardBytes = Math.clamp(totalBytes / 8, softBytes, 16L << 30);
    return new LogLimits(
        1 << 20,
        (int) Math.max(1 << 20, Long.highestOneBit(softBytes / 32)),
        softBytes,
        hardBytes,
        softBytes / 4);
  }
}
