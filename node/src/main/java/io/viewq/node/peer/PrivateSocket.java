package io.viewq.node.peer;

import io.viewq.node.peer.NativeThread.Call;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.List;

/**
 * Holds a socket open in a table of files that belongs to one idle thread.
 *
 * <p>The threads of a process share one table, and when the process is killed, the last of them
 * frees all its memory before it closes any file. That takes a fifth of a second for a node's heap.
 * Every other thread ends at once, and so does a table of its own.
 *
 * <p>It cannot be a Java thread. The JVM uses its files from any of those, to load a class, to map
 * the heap or to log, and crashes if they are gone.
 */
final class PrivateSocket {
  /** The caller gets a table of its own first, or else nothing is closed. */
  private static final int CLOSE_RANGE_UNSHARE = 2;

  private static final int HIGHEST_FILE = Integer.MAX_VALUE;

  /** A {@code pthread_barrier_t} takes 32 bytes. */
  private static final int BARRIER_BYTES = 64;

  private final Arena memory = Arena.ofShared();

  /** Where the two threads meet: once the socket has been taken, and again to let it go. */
  private final long barrier = memory.allocate(BARRIER_BYTES, Long.BYTES).address();

  private final NativeThread holder;

  /** Takes a copy of the socket. The caller closes its own afterwards. */
  PrivateSocket(int descriptor) throws IOException {
    CLibrary.call("pthread_barrier_init", barrier, 0, 2);
    try {
      holder =
          new NativeThread(
              memory,
              List.of(
                  Call.of("close_range", descriptor + 1L, HIGHEST_FILE, CLOSE_RANGE_UNSHARE),
                  Call.of("close_range", 0, descriptor - 1L, CLOSE_RANGE_UNSHARE),
                  Call.of("pthread_barrier_wait", barrier),
                  Call.of("pthread_barrier_wait", barrier)));
    } catch (IOException e) {
      memory.close();
      throw e;
    }
    CLibrary.call("pthread_barrier_wait", barrier);
  }

  /** It needs glibc 2.34 and Linux 5.9, and a container's filter may forbid it. */
  static boolean isSupported() {
    return CLibrary.has("close_range")
        && CLibrary.has("makecontext")
        && CLibrary.call("close_range", HIGHEST_FILE, HIGHEST_FILE, 0) == 0;
  }

  /** Call it once. */
  void close() {
    CLibrary.call("pthread_barrier_wait", barrier);
    holder.join();
    memory.close();
  }
}
