package io.viewq.fleet.cluster;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Measures what a node's process uses from now on, by what Linux counts for it. */
public final class Meter {
  // Linux reports CPU time in these units, whatever its own clock does.
  private static final double TICKS_PER_SECOND = 100;
  // Counted from the field that follows the name in a stat file.
  private static final int USER_TICKS_FIELD = 11;
  private static final String ENDED_THREADS = "ended";

  /**
   * What a node used while it was measured.
   *
   * @param coresByThread by kind of thread, the busiest first
   * @param writtenBytes to disk, less what was deleted before it got there
   * @param readBytes from disk, and so not from the page cache
   * @param residentBytes at the end
   * @param peakResidentBytes over the process's whole life
   */
  public record Cost(
      String node,
      double seconds,
      double cores,
      Map<String, Double> coresByThread,
      long writtenBytes,
      long readBytes,
      long residentBytes,
      long peakResidentBytes) {}

  private record Ticks(String name, long count) {}

  private record Reading(
      long nanos, long ticks, Map<Path, Ticks> threads, long writtenBytes, long readBytes) {}

  private final String node;
  private final long pid;
  private final Path directory;
  private final Reading first;

  public Meter(String node, long pid) throws IOException {
    this.node = node;
    this.pid = pid;
    directory = Path.of("/proc", Long.toString(pid));
    first = read();
  }

  /** Returns the costs so far of the processes that still run. */
  public static List<Cost> costs(List<Meter> meters) throws IOException {
    List<Cost> costs = new ArrayList<>();
    for (Meter meter : meters) {
      meter.cost().ifPresent(costs::add);
    }
    return costs;
  }

  /** Returns the cost so far, or nothing if the process has ended. */
  private Optional<Cost> cost() throws IOException {
    if (Files.notExists(directory)) {
      return Optional.empty();
    }
    Reading last = read();
    double seconds = (last.nanos() - first.nanos()) / 1e9;
    double coresPerTick = 1 / TICKS_PER_SECOND / seconds;
    long ticks = last.ticks() - first.ticks();
    Map<String, Long> byKind = new HashMap<>();
    last.threads()
        .forEach(
            (thread, now) -> {
              Ticks before = first.threads().get(thread);
              long used = now.count() - (before == null ? 0 : before.count());
              byKind.merge(kindOf(now.name()), used, Long::sum);
            });
    byKind.put(ENDED_THREADS, ticks - byKind.values().stream().mapToLong(Long::longValue).sum());
    Map<String, Double> cores =
        byKind.entrySet().stream()
            .filter(kind -> kind.getValue() > 0)
            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
            .collect(
                toMap(
                    Map.Entry::getKey,
                    kind -> kind.getValue() * coresPerTick,
                    Double::sum,
                    LinkedHashMap::new));
    return Optional.of(
        new Cost(
            node,
            seconds,
            ticks * coresPerTick,
            cores,
            last.writtenBytes() - first.writtenBytes(),
            last.readBytes() - first.readBytes(),
            Usage.bytesOf(pid, "VmRSS:"),
            Usage.bytesOf(pid, "VmHWM:")));
  }

  /** Threads of a kind differ only in their numbers, apart from the JVM's own. */
  static String kindOf(String thread) {
    if (thread.matches("Z[A-Z].*|RuntimeWorker.*|GC Thread.*|G1 .*")) {
      return "collector";
    }
    return thread.matches("C[12] Compiler.*") ? "compiler" : thread.replaceFirst("[-#\\d]+$", "");
  }

  private Reading read() throws IOException {
    Map<Path, Ticks> threads = new HashMap<>();
    try (DirectoryStream<Path> all = Files.newDirectoryStream(directory.resolve("task"))) {
      for (Path thread : all) {
        try {
          threads.put(thread, ticksOf(thread));
        } catch (IOException _) {
          // The thread has just ended, and the process's total still has its time.
        }
      }
    }
    List<String> io = Files.readAllLines(directory.resolve("io"));
    return new Reading(
        System.nanoTime(),
        ticksOf(directory).count(),
        threads,
        Usage.numberAt(io, "write_bytes:") - Usage.numberAt(io, "cancelled_write_bytes:"),
        Usage.numberAt(io, "read_bytes:"));
  }

  private static Ticks ticksOf(Path task) throws IOException {
    String stat = Files.readString(task.resolve("stat"));
    int nameEnd = stat.lastIndexOf(')');
    String[] fields = stat.substring(nameEnd + 2).split(" ", -1);
    return new Ticks(
        stat.substring(stat.indexOf('(') + 1, nameEnd),
        Long.parseLong(fields[USER_TICKS_FIELD]) + Long.parseLong(fields[USER_TICKS_FIELD + 1]));
  }
}
