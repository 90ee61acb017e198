package io.viewq.storage.disk;

import java.io.IOException;
import java.nio.file.Path;

/** What a file system has, and has left. One that sets no limit counts as very large. */
public record Space(long totalBytes, long freeBytes, long freeInodes) {
  /** More than any node can use, and little enough to be added up and multiplied. */
  static final long UNLIMITED = 1L << 50;

  /** Measures the file system of a directory. It may block. */
  public static Space of(Path directory) throws IOException {
    return of(Libc.statvfs(directory));
  }

  /**
   * Whether it gives any size. If not, its free space reads as 0 to code that does not ask this.
   */
  public static boolean isCounted(Path directory) throws IOException {
    return Libc.statvfs(directory).blocks() != 0;
  }

  /**
   * File systems say "no limit" in two ways: with a total of 0, as btrfs does of its inodes and
   * some FUSE drivers of everything, or with all bits set, as CephFS does of its free inodes.
   */
  static Space of(Libc.Statvfs status) {
    boolean countsBlocks = status.blocks() != 0;
    return new Space(
        countsBlocks ? product(status.blocks(), status.blockBytes()) : UNLIMITED,
        countsBlocks ? product(status.availableBlocks(), status.blockBytes()) : UNLIMITED,
        status.inodes() != 0 ? product(status.availableInodes(), 1) : UNLIMITED);
  }

  private static long product(long unsignedCount, long unitBytes) {
    return Long.compareUnsigned(unsignedCount, UNLIMITED / Math.max(1, unitBytes)) < 0
        ? unsignedCount * unitBytes
        : UNLIMITED;
  }
}
