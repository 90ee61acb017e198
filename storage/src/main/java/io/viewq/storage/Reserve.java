package io.viewq.storage;

import io.viewq.rows.Growth;

/**
 * The part of a disk that new tasks may not take, because finishing tasks needs room before it
 * frees any. As it is used up, operations stop in the order of how much they add and for how long,
 * so that the last of it is left to the log, flushes and compactions.
 *
 * <p>It is for what passes within minutes. What finished tasks leave for hours has room of its own.
 */
record Reserve(long bytes) {
  /** The greatest {@linkplain #shortageAt shortage}, which fits in four bits of a heartbeat. */
  private static final int MAX_SHORTAGE = 15;

  private static final int DISK_SHARE = 4;

  // Past 2 GiB only compactions need more, and they stop growing at a disk of 64 GiB.
  private static final int LARGE_DISK_SHARE = 16;
  private static final long LARGE_BYTES = 2L << 30;
  private static final long MAX_BYTES = 4L << 30;

  /** A group is held back by this many times its own results, since others may have as many. */
  private static final int GROUP_WEIGHT = 4;

  /** The default retry window. */
  private static final long RATION_MILLIS = 600_000;

  /** A merge takes its rows again, and their former versions, and the next claim adds as much. */
  private static final int UNMERGED_WEIGHT = 4;

  /** One entry's pages have been seen to take 80 MiB, and level 0 may hold as much again. */
  private static final long BURST_BYTES = 256 << 20;

  /**
   * What has used the reserve.
   *
   * @param resultBytes the results on this disk, which the retry window will give back
   * @param groupResultBytes the part of them that is the asking group's
   * @param rationedMillis for how long the room has been less than claims may take at once
   * @param unmergedBytes the changed rows and pages whose former versions still take space
   */
  record Pressure(
      long resultBytes, long groupResultBytes, long rationedMillis, long unmergedBytes) {}

  static Reserve ofDisk(long totalBytes) {
    long mostBytes = Math.clamp(totalBytes / LARGE_DISK_SHARE, LARGE_BYTES, MAX_BYTES);
    return new Reserve(Math.min(totalBytes / DISK_SHARE, mostBytes));
  }

  /**
   * Returns the room below which such operations wait. Waiting helps only as far as results will
   * expire or rows be merged.
   */
  long stopBytes(Growth growth, Pressure pressure) {
    return switch (growth) {
      case LASTING -> Math.max(roomAt(1), stopForMerges(pressure));
      case SESSION -> bytes / 12;
      case PAYLOADS -> Math.max(stopForResults(pressure), stopForMerges(pressure));
      // If these went further than claims, a stream of them would keep every claim out.
      case PAGES -> Math.max(stopBytes(Growth.SLIGHT, pressure), stopForMerges(pressure));
      // After a failed flush RocksDB waits for room for a memtable, which is up to 1/32.
      case SLIGHT -> bytes / 24;
    };
  }

  /**
   * Claims may go further while few results are remembered, as when another program has filled the
   * disk, and in a group that has had little part in the shortage.
   */
  private long stopForResults(Pressure pressure) {
    return Math.min(
        rationedBytes(pressure.rationedMillis()),
        Math.min(
            bytes / 16 + pressure.resultBytes(),
            bytes / 4 + GROUP_WEIGHT * pressure.groupResultBytes()));
  }

  /**
   * Changes to tasks can outrun the merges until none fits, and RocksDB then frees nothing more. A
   * large disk, whose merges take minutes, waits for them only once half of its reserve is gone.
   */
  private long stopForMerges(Pressure pressure) {
    return Math.min(
        UNMERGED_WEIGHT * pressure.unmergedBytes(), Math.clamp(BURST_BYTES, bytes / 2, bytes));
  }

  /**
   * Returns the room down to which claims may have gone, that long after they first had to wait. It
   * falls steadily, so that some work goes on until the first results expire.
   */
  long rationedBytes(long rationedMillis) {
    return bytes * 5 / 8 - bytes / 4 * Math.min(rationedMillis, RATION_MILLIS) / RATION_MILLIS;
  }

  /** Returns the room that a snapshot must leave, in a store that would then be that large. */
  long snapshotStopBytes(long storeBytes) {
    return Math.min(bytes / 2, bytes / 16 + storeBytes);
  }

  /**
   * Tells other nodes, whose disks may be of any size, how much of the reserve is used. It is 0
   * while most is left, and rises by two each time that the room is halved.
   */
  int shortageAt(long roomBytes) {
    int shortage = 0;
    while (shortage < MAX_SHORTAGE && roomBytes <= roomAt(shortage + 1)) {
      shortage++;
    }
    return shortage;
  }

  /** Returns the most room that a disk with that shortage has. */
  long roomAt(int shortage) {
    return shortage == 0 ? Long.MAX_VALUE : (long) (bytes / Math.pow(2, shortage / 2.0));
  }
}
