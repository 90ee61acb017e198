package io.viewq.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.stream.Stream;

/** What the JDK does not tell of a disk's space. The numbers are those of 64-bit Linux. */
@SuppressWarnings("restricted")
final class Libc {
  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;

  // A struct statvfs, as an array of words.
  private static final int STATVFS_WORDS = 14;
  private static final int INODES_WORD = 5;
  private static final int AVAILABLE_INODES_WORD = 7;

  private static final MethodHandle STRERROR =
      function("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT));
  private static final MethodHandle STATVFS =
      function("statvfs", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));

  private Libc() {}

  private static MethodHandle function(String name, FunctionDescriptor type) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
  }

  /**
   * The JDK gives no error number, only the C library's text for it, which may be translated. So
   * this asks the same library for its wording.
   */
  static boolean isLackOfSpace(IOException failure) {
    String message = String.valueOf(failure.getMessage());
    return Stream.of(ENOSPC, EDQUOT).map(Libc::textOf).anyMatch(message::endsWith);
  }

  private static String textOf(int errno) {
    try {
      return ((MemorySegment) STRERROR.invokeExact(errno))
          .reinterpret(Integer.MAX_VALUE)
          .getString(0);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call strerror", e);
    }
  }

  /** Returns how many more files fit there, or {@link Long#MAX_VALUE} if no limit is known. */
  static long freeInodes(Path directory) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(JAVA_LONG, STATVFS_WORDS);
      int result = (int) STATVFS.invokeExact(arena.allocateFrom(directory.toString()), status);
      return result != 0 || status.getAtIndex(JAVA_LONG, INODES_WORD) == 0
          ? Long.MAX_VALUE
          : status.getAtIndex(JAVA_LONG, AVAILABLE_INODES_WORD);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call statvfs", e);
    }
  }
}
