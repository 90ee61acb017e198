package io.viewq.bench.apply;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Measures the CPU time of the process by kind of thread, from its making until it is read. */
final class Meter {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final long IDLE_MILLIS = 300;

  private final Map<String, Long> startNanos = nanosByKind();
  private final long startBytes = THREADS.getCurrentThreadAllocatedBytes();

  private final long startWrittenBytes = writtenBytes();

  Meter() throws IOException {}

  static long threadNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  /** Waits for compactions to end, and then says what each of that many things cost. */
  String per(long count) throws IOException, InterruptedException {
    long bytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    Map<String, Long> nanos = onceIdle();
    nanos.replaceAll((kind, end) -> end - startNanos.getOrDefault(kind, 0L));
    nanos.remove("JIT");
    String parts =
        nanos.entrySet().stream()
            .map(kind -> "%s %.2f".formatted(kind.getKey(), kind.getValue() / 1e3 / count))
            .collect(Collectors.joining(", "));
    return "%.2f us (%s), %d bytes allocated, %d written"
        .formatted(
            sum(nanos) / 1e3 / count,
            parts,
            bytes / count,
            (writtenBytes() - startWrittenBytes) / count);
  }

  static long writtenBytes() throws IOException {
    String line = Files.readAllLines(Path.of("/proc/self/io")).get(1);
    return Long.parseLong(line.substring("wchar: ".length()));
  }

  private static Map<String, Long> onceIdle() throws IOException, InterruptedException {
    while (true) {
      long before = sum(nanosByKind());
      Thread.sleep(IDLE_MILLIS);
      Map<String, Long> after = nanosByKind();
      if (sum(after) - before < IDLE_MILLIS * 100_000) {
        return after;
      }
    }
  }

  private static long sum(Map<String, Long> nanos) {
    return nanos.values().stream().mapToLong(Long::longValue).sum();
  }

  private static Map<String, Long> nanosByKind() throws IOException {
    Map<String, Long> nanos = new TreeMap<>();
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        long ran = Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
        nanos.merge(kindOf(Files.readString(thread.resolve("comm"))), ran, Long::sum);
      }
    }
    return nanos;
  }

  private static String kindOf(String thread) {
    return switch (thread) {
      case String _ when thread.startsWith("java") -> "apply";
      case String _ when thread.startsWith("rocksdb:high") -> "flush";
      case String _ when thread.startsWith("rocksdb") -> "compaction";
      case String _ when thread.contains("store-") -> "write";
      case String _ when thread.contains("Compiler") -> "JIT";
      default -> "collector";
    };
  }
}
