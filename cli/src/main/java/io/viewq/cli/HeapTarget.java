package io.viewq.cli;

/**
 * How much heap a node should use: its live data, and room for garbage. ZGC would let garbage fill
 * all that it may have. The target never falls, since the node gives no memory back. {@code
 * journal/decisions/heap-follows-live-data.md} has the measurements.
 */
final class HeapTarget {
  /** With less, the collector runs so often that it costs more than the memory is worth. */
  private static final long LEAST_ROOM_BYTES = 768L << 20;

  private static final double GARBAGE_SECONDS = 0.5;

  /** Of each new second in the rate of allocation, so that one burst does not set it for good. */
  private static final double RATE_WEIGHT = 0.1;

  private final long mostBytes;
  private double bytesPerSecond;
  private long bytes;

  HeapTarget(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /**
   * Takes one more second's figures, and returns the target.
   *
   * @param liveBytes what the last full collection left
   */
  long next(long liveBytes, long allocatedBytes) {
    bytesPerSecond += RATE_WEIGHT * ((double) allocatedBytes - bytesPerSecond);
    long roomBytes = Math.max(LEAST_ROOM_BYTES, (long) (GARBAGE_SECONDS * bytesPerSecond));
    bytes = Math.clamp(liveBytes + roomBytes, bytes, mostBytes);
    return bytes;
  }
}
