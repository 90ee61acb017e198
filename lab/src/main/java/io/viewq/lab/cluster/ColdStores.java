package io.viewq.lab.cluster;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Keeps dropping a cluster's store files from the page cache, as if the backlog were far larger
 * than the machine's memory. It touches no other file, and needs no privilege.
 */
@SuppressWarnings("restricted")
public final class ColdStores {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  private static final MethodHandle OPEN = function("open", ADDRESS, JAVA_INT);
  private static final MethodHandle ADVISE =
      function("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle CLOSE = function("close", JAVA_INT);

  private ColdStores() {}

  /** Goes on until the cluster is closed. */
  public static void evictEvery(Duration period, LocalCluster cluster) {
    Thread.ofPlatform()
        .name("evictor")
        .daemon()
        .start(
            () -> {
              while (!cluster.isClosed()) {
                for (LocalNode node : cluster.ownNodes()) {
                  for (File file :
                      Objects.requireNonNullElse(node.store().toFile().listFiles(), new File[0])) {
                    evict(file);
                  }
                }
                LockSupport.parkNanos(period.toNanos());
              }
            });
  }

  /** Drops a stopped node's log and store once, as a reboot would. */
  public static void evictAllOf(LocalNode node) throws IOException {
    try (Stream<Path> files = Files.walk(node.store().resolve(".."))) {
      files.map(Path::toFile).forEach(ColdStores::evict);
    }
  }

  private static MethodHandle function(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
  }

  private static void evict(File file) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.getPath()), O_RDONLY);
      if (descriptor >= 0) { // The node may just have deleted it.
        var _ = (int) ADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
        var _ = (int) CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call posix_fadvise", e);
    }
  }
}
