package io.viewq.storage.disk;

import static java.lang.foreign.MemoryLayout.PathElement.groupElement;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.stream.Stream;

/** What the JDK does not tell of a disk's space. The numbers are those of 64-bit Linux. */
@SuppressWarnings("restricted")
final class Libc {
  /** The counts are unsigned. */
  record Statvfs(
      long blockBytes, long blocks, long availableBlocks, long inodes, long availableInodes) {}

  private static final int EINTR = 4;
  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;

  // A struct statvfs, as an array of words.
  private static final int STATVFS_WORDS = 14;
  private static final int BLOCK_BYTES_WORD = 1;
  private static final int BLOCKS_WORD = 2;
  private static final int AVAILABLE_BLOCKS_WORD = 4;
  private static final int INODES_WORD = 5;
  private static final int AVAILABLE_INODES_WORD = 7;

  private static final MethodHandle STRERROR =
      function("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT));
  private static final MethodHandle STATVFS =
      function(
          "statvfs",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS),
          Linker.Option.captureCallState("errno"));

  private Libc() {}

  private static MethodHandle function(
      String name, FunctionDescriptor type, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type, options);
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

  static Statvfs statvfs(Path directory) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(JAVA_LONG, STATVFS_WORDS);
      MemorySegment error = arena.allocate(Linker.Option.captureStateLayout());
      if (callStatvfs(error, arena.allocateFrom(directory.toString()), status) != 0) {
        throw new FileSystemException(directory.toString(), null, textOf(errnoIn(error)));
      }
      return new Statvfs(
          status.getAtIndex(JAVA_LONG, BLOCK_BYTES_WORD),
          status.getAtIndex(JAVA_LONG, BLOCKS_WORD),
          status.getAtIndex(JAVA_LONG, AVAILABLE_BLOCKS_WORD),
          status.getAtIndex(JAVA_LONG, INODES_WORD),
          status.getAtIndex(JAVA_LONG, AVAILABLE_INODES_WORD));
    }
  }

  /** A network file system can be interrupted by any signal. */
  private static int callStatvfs(MemorySegment error, MemorySegment path, MemorySegment status) {
    try {
      int result;
      do {
        result = (int) STATVFS.invokeExact(error, path, status);
      } while (result != 0 && errnoIn(error) == EINTR);
      return result;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call statvfs", e);
    }
  }

  private static int errnoIn(MemorySegment error) {
    return error.get(
        JAVA_INT, Linker.Option.captureStateLayout().byteOffset(groupElement("errno")));
  }
}
