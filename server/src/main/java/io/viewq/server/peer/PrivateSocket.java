package io.viewq.server.peer;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.viewq.group.Invariant;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/**
 * Holds a socket open in a table of files that belongs to one idle thread.
 *
 * <p>The threads of a process share one table, and when the process is killed, the last of them
 * frees all its memory before it closes any file. That takes a fifth of a second for a node's heap.
 * Every other thread ends at once, and so does a table of its own.
 */
final class PrivateSocket {
  /** The same on every architecture. The C library has no wrapper for it before glibc 2.34. */
  private static final long CLOSE_RANGE = 436;

  private static final long CLOSE_RANGE_UNSHARE = 2;
  private static final long HIGHEST_FILE = Integer.MAX_VALUE;
  private static final MethodHandle SYSCALL = linkSyscall();

  /** The JVM opens its own files before any other. */
  private static final int EARLY_FILES = 16;

  private static final int LAST_FILE_OF_JVM = findLastFileOfJvm();

  private final Semaphore taken = new Semaphore(0);
  private final Semaphore released = new Semaphore(0);

  /** Takes a copy of the socket. The caller closes its own afterwards. */
  PrivateSocket(int descriptor) {
    Thread.ofPlatform().daemon().name("lifeline").start(() -> hold(descriptor));
    taken.acquireUninterruptibly();
  }

  /** It needs Linux 5.9, a container's filter may forbid it, and the JVM's files must be known. */
  static boolean isSupported() {
    return LAST_FILE_OF_JVM > 0 && closeRange(HIGHEST_FILE, HIGHEST_FILE, 0);
  }

  void close() {
    released.release();
  }

  /** Nothing here may log or load a class of viewq's, since the thread gives up those files. */
  private void hold(int descriptor) {
    // Without a table of its own, the second call would close the files of the whole process.
    if (closeRange(Math.max(descriptor, LAST_FILE_OF_JVM) + 1L, HIGHEST_FILE, CLOSE_RANGE_UNSHARE)
        && descriptor > LAST_FILE_OF_JVM + 1) {
      closeRange(LAST_FILE_OF_JVM + 1L, descriptor - 1L, 0);
    }
    taken.release();
    released.acquireUninterruptibly();
  }

  /**
   * Any thread that runs Java code may have to load a class of the JDK from its {@code modules}, or
   * to map more of the nameless file in which ZGC keeps the heap. The JVM would crash if that
   * thread had closed the file.
   */
  private static int findLastFileOfJvm() {
    return IntStream.range(0, EARLY_FILES).filter(PrivateSocket::isFileOfJvm).max().orElse(0);
  }

  private static boolean isFileOfJvm(int descriptor) {
    try {
      Path file = Files.readSymbolicLink(Path.of("/proc/self/fd/" + descriptor));
      return file.endsWith("lib/modules") || file.toString().endsWith("(deleted)");
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean closeRange(long first, long last, long flags) {
    try {
      return (long) SYSCALL.invokeExact(CLOSE_RANGE, first, last, flags) == 0;
    } catch (Throwable e) {
      throw new Invariant.Violation("a system call threw " + e);
    }
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static MethodHandle linkSyscall() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }
}
