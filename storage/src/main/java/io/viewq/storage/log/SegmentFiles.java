package io.viewq.storage.log;

import io.viewq.storage.disk.Disk;
import io.viewq.storage.disk.DiskFile;
import io.viewq.storage.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The log's directory. A file has a segment's name only while its header is durable, and segments
 * go oldest first, one sync apart. So a bad header or a gap in the numbers is always damage.
 *
 * <p>Its methods block, and are called from one thread at a time.
 */
final class SegmentFiles {
  private static final Pattern SEGMENT_NAME = Pattern.compile("([0-9]{16})\\.segment");

  /** A file that is being filled with zeros, or that waits to be recycled. */
  private static final String UNUSED = SharedLog.DIRECTORY + "/unused";

  /** Zeros are synced in steps, so that a commit never queues behind a whole segment of them. */
  private static final int FILL_STEP_BYTES = 1 << 20;

  /**
   * Linux caches a file in pieces as large as the writes that filled it, and each later sync goes
   * through every block of a piece that it touches.
   */
  private static final int FILL_WRITE_BYTES = 64 << 10;

  private final Disk disk;
  private final int fullSizeBytes;

  SegmentFiles(Disk disk, LogLimits limits) {
    this.disk = disk;
    this.fullSizeBytes = limits.segmentBytes();
  }

  /** Returns the segments' numbers, in order. */
  List<Long> list() throws IOException {
    if (!disk.exists(SharedLog.DIRECTORY)) {
      return List.of();
    }
    return disk.list(SharedLog.DIRECTORY).stream()
        .map(SEGMENT_NAME::matcher)
        .filter(Matcher::matches)
        .map(name -> Long.valueOf(name.group(1)))
        .toList();
  }

  Segment open(long number) throws IOException {
    return Segment.recover(number, disk.open(pathOf(number)));
  }

  /** Drops a file that the last run may have left half filled, and makes the names durable. */
  void tidy() throws IOException {
    disk.delete(UNUSED);
    disk.syncDirectory(SharedLog.DIRECTORY);
  }

  /**
   * Makes an empty segment. If all its blocks have been written before, syncing a batch changes no
   * metadata, which for a small one takes less than half the time.
   *
   * @param sparse whether to give that up in a new file, rather than write every byte twice
   */
  Segment prepare(long number, long salt, int sizeBytes, boolean sparse) throws IOException {
    boolean recycling = disk.exists(UNUSED);
    if (!recycling && disk.freeBytes() < sizeBytes) {
      throw new DiskFullException(pathOf(number));
    }
    DiskFile file = recycling ? disk.open(UNUSED) : disk.create(UNUSED);
    try {
      if (!recycling && sparse) {
        file.write(ByteBuffer.allocate(1), sizeBytes - 1);
      } else if (!recycling) {
        fillWithZeros(file, sizeBytes);
      }
      Segment segment = Segment.format(number, salt, file);
      disk.rename(UNUSED, pathOf(number));
      disk.syncDirectory(SharedLog.DIRECTORY);
      return segment;
    } catch (IOException e) {
      file.close();
      disk.delete(UNUSED);
      throw e;
    }
  }

  private static void fillWithZeros(DiskFile file, int sizeBytes) throws IOException {
    byte[] zeros = new byte[Math.min(sizeBytes, FILL_WRITE_BYTES)];
    for (int offset = 0; offset < sizeBytes; offset += zeros.length) {
      int end = Math.min(offset + zeros.length, sizeBytes);
      file.write(ByteBuffer.wrap(zeros, 0, end - offset), offset);
      if (end % FILL_STEP_BYTES == 0 || end == sizeBytes) {
        file.sync();
      }
    }
  }

  /**
   * Removes a segment, keeping its file for {@link #prepare} if that has a use for it.
   *
   * @return whether that now has a file to use
   */
  boolean retire(Segment segment) throws IOException {
    segment.file().close();
    String path = pathOf(segment.number());
    boolean rightSize = segment.sizeBytes() / fullSizeBytes == 1;
    if (!rightSize || disk.exists(UNUSED) || !keepAsUnused(path)) {
      disk.delete(path);
    }
    disk.syncDirectory(SharedLog.DIRECTORY);
    return disk.exists(UNUSED);
  }

  private boolean keepAsUnused(String path) throws IOException {
    try {
      disk.rename(path, UNUSED);
      return true;
    } catch (DiskFullException _) {
      return false;
    }
  }

  private static String pathOf(long number) {
    return String.format(Locale.ROOT, "%s/%016d.segment", SharedLog.DIRECTORY, number);
  }
}
