package io.viewq.cli;

import io.viewq.admin.Libc;

/**
 * Puts shared memory in huge pages, which halves the time of a cache miss in a virtual machine.
 * ZGC's heap is such memory, and the JVM's own request for them has no effect on it under Linux's
 * defaults. {@code journal/decisions/huge-pages.md} has the measurements.
 */
final class HugePages {
  static final long BYTES = 2 << 20;

  private static final int PROT_NONE = 0;
  private static final int PROT_READ = 1;
  private static final int MAP_SHARED = 0x1;
  private static final int MAP_PRIVATE = 0x2;
  private static final int MAP_FIXED = 0x10;
  private static final int MAP_ANONYMOUS = 0x20;
  private static final int MADV_COLLAPSE = 25;

  private HugePages() {}

  /**
   * Asks for one huge page at that offset of an open file, and returns whether it was given. No
   * byte changes, and other threads may go on using the memory. Linux refuses before version 6.1,
   * if none of that part has been touched, if it has no huge page, or if {@code shmem_enabled} is
   * {@code deny}.
   */
  static boolean request(int descriptor, long offset) {
    // The mapping must be aligned, which FileChannel's are not.
    long reserved = Libc.MMAP.call(0L, 2 * BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0L);
    if (reserved < 0) {
      return false;
    }
    try {
      long page = Math.ceilDiv(reserved, BYTES) * BYTES;
      long mapped =
          Libc.MMAP.call(page, BYTES, PROT_READ, MAP_SHARED | MAP_FIXED, descriptor, offset);
      return mapped == page && Libc.MADVISE.call(page, BYTES, MADV_COLLAPSE) == 0;
    } finally {
      var _ = Libc.MUNMAP.call(reserved, 2 * BYTES);
    }
  }
}
