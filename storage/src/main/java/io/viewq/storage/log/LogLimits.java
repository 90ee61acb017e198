package io.viewq.storage.log;

/**
 * How much disk the log uses. Safety depends on none of these.
 *
 * @param firstSegmentBytes the size of a new log's segments, which double as they fill
 * @param segmentBytes the size at which they stop doubling
 * @param softBytes up to this size nothing is trimmed while a replica is absent, so a short absence
 *     needs only the log
 * @param hardBytes beyond this size, entries that another replica still wants are trimmed too
 * @param checkpointBytes a checkpoint is due each time this much has been written
 * @param reprieveMillis bulk work is paced so that wanted entries last this long
 */
public record LogLimits(
    int firstSegmentBytes,
    int segmentBytes,
    long softBytes,
    long hardBytes,
    long checkpointBytes,
    int reprieveMillis) {
  private static final int REPRIEVE_MILLIS = 600_000;

  /** Makes a short simulation roll over and trim. */
  public static final LogLimits TINY =
      new LogLimits(16 << 10, 32 << 10, 64 << 10, 256 << 10, 32 << 10, REPRIEVE_MILLIS);

  /** Returns the defaults for a disk of this capacity. */
  public static LogLimits forDisk(long totalBytes) {
    return forDisk(totalBytes, Math.clamp(totalBytes / 32, 4L << 20, 1L << 30));
  }

  /** Returns the limits for a disk of this capacity, with another soft budget. */
  public static LogLimits forDisk(long totalBytes, long softBytes) {
    long hardBytes = Math.max(softBytes, Math.min(totalBytes / 8, 16L << 30));
    long leastSegmentBytes = Math.min(1 << 20, softBytes / 4);
    return new LogLimits(
        (int) leastSegmentBytes,
        Math.clamp(Long.highestOneBit(softBytes / 32), (int) leastSegmentBytes, 32 << 20),
        softBytes,
        hardBytes,
        softBytes / 4,
        REPRIEVE_MILLIS);
  }
}
