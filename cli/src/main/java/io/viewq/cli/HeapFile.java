package io.viewq.cli;

import static java.nio.channels.FileChannel.MapMode.READ_ONLY;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * The file in memory that holds ZGC's heap. Whichever thread needs more heap fills more of it,
 * under a lock. A virtual machine's host can take 4 s to supply each new GiB, and a heartbeat that
 * waits behind that gets its node suspected, just when the load has risen.
 */
final class HeapFile {
  private static final String NAME = "/memfd:java_heap";
  private static final long STEP_BYTES = HugePages.BYTES;
  private static final Path MEMORY_REPORT = Path.of("/proc/meminfo");

  private HeapFile() {}

  /**
   * Has the kernel supply that part of the file's memory now, by reading it, which needs no such
   * lock. {@code -Xms} would have the same effect, but the node could not start until it was done.
   */
  static void claimMemory(long fromBytes, long toBytes) {
    try (DirectoryStream<Path> open = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path file : open) {
        if (isHeap(file)) {
          read(file, fromBytes, toBytes);
          return;
        }
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(HeapFile.class)
          .warn(
              "cannot claim the heap's memory, so the node may stall as it grows: {}",
              e.toString());
    }
  }

  /** Nodes that share a machine, as containers without limits do, must not use it up while idle. */
  static boolean isHalfAvailable(List<String> memoryReport) {
    return 2 * amount("MemAvailable:", memoryReport) > amount("MemTotal:", memoryReport);
  }

  private static long amount(String label, List<String> memoryReport) {
    return memoryReport.stream()
        .filter(line -> line.startsWith(label))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  private static boolean isHeap(Path descriptor) throws IOException {
    try {
      return Files.readSymbolicLink(descriptor).toString().startsWith(NAME);
    } catch (NoSuchFileException _) {
      return false; // Another thread has just closed it.
    }
  }

  // A plain read would give zeros and leave the holes as they are.
  private static void read(Path file, long fromBytes, long toBytes) throws IOException {
    int descriptor = Integer.parseInt(file.getFileName().toString());
    try (FileChannel heap = FileChannel.open(file)) {
      long size = Math.min(heap.size(), toBytes);
      for (long offset = fromBytes;
          offset < size && isHalfAvailable(Files.readAllLines(MEMORY_REPORT));
          offset += STEP_BYTES) {
        try (Arena step = Arena.ofConfined()) {
          MemorySegment part =
              heap.map(READ_ONLY, offset, Math.min(STEP_BYTES, size - offset), step);
          part.asSlice(0, 1).load();
          if (!HugePages.request(descriptor, offset)) {
            part.load();
          }
        }
      }
    }
  }
}
