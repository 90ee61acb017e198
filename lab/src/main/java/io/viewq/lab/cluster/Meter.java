package io.viewq.lab.cluster;

import static java.util.stream.Collectors.toMap;

import io.viewq.admin.local.Usage;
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
  private static final String ENDED_THREADS = "ended";

  /**
   * What a node used while it was measured.
   *
   * @param coresByThread by kind of thread, the busiest first
   * @param kernelCoresByThread the part of those that the kernel took, mostly for sockets and files
   * @param queuedThreads how many of its threads waited for a core, on average
   * @param stolenCores from the whole machine, by its host
   * @param diskBusyShare of the time, for the whole machine
   * @param writtenBytes to disk, estimated, without the file system's own records
   * @param machineWrittenBytes what all the machine's disks really took, from any process
   * @param readBytes from disk, and so not from the page cache
   * @param residentBytes at the end
   * @param peakResidentBytes over the process's whole life
   */
  public record Cost(
      String node,
      double seconds,
      double cores,
      Map<String, Double> coresByThread,
      Map<String, Double> kernelCoresByThread,
      double queuedThreads,
      double stolenCores,
      double diskBusyShare,
      long writtenBytes,
      long machineWrittenBytes,
      long readBytes,
      long residentBytes,
      long peakResidentBytes) {}

  private record ThreadReading(String kind, Counters counters) {}

  private record Reading(
      long nanos, Counters process, Map<Path, ThreadReading> threads, MachineCounters machine) {}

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
    Counters all = last.process().minus(first.process());
    Map<String, Long> byKind = new HashMap<>();
    Map<String, Double> kernelCores = new HashMap<>();
    long queuedNanos = 0;
    long writtenBytes = 0;
    for (ThreadReading used : threadsBetween(first, last)) {
      byKind.merge(used.kind(), used.counters().ticks(), Long::sum);
      kernelCores.merge(used.kind(), used.counters().kernelTicks() * coresPerTick, Double::sum);
      // A process shows only its first thread's wait, so that of ended threads is unknown.
      queuedNanos += used.kind().equals(ENDED_THREADS) ? 0 : used.counters().queuedNanos();
      writtenBytes += used.counters().writtenBytes();
    }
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
    MachineCounters machine = last.machine().minus(first.machine());
    return Optional.of(
        new Cost(
            node,
            seconds,
            all.ticks() * coresPerTick,
            cores,
            kernelCores,
            queuedNanos / 1e9 / seconds,
            machine.stolenTicks() * coresPerTick,
            machine.diskBusyMillis() / 1e3 / seconds,
            writtenBytes,
            machine.writtenBytes(),
            all.readBytes(),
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

  /** Returns what each thread has used, and last what those that have ended did together. */
  private static List<ThreadReading> threadsBetween(Reading first, Reading last) {
    List<ThreadReading> threads = new ArrayList<>();
    Counters rest = last.process().minus(first.process());
    for (Map.Entry<Path, ThreadReading> now : last.threads().entrySet()) {
      ThreadReading before = first.threads().get(now.getKey());
      Counters used =
          now.getValue().counters().minus(before == null ? Counters.ZERO : before.counters());
      threads.add(new ThreadReading(now.getValue().kind(), used));
      rest = rest.minus(used);
    }
    threads.add(new ThreadReading(ENDED_THREADS, rest));
    return threads;
  }

  private Reading read() throws IOException {
    Map<Path, ThreadReading> threads = new HashMap<>();
    try (DirectoryStream<Path> all = Files.newDirectoryStream(directory.resolve("task"))) {
      for (Path thread : all) {
        try {
          String name = Files.readString(thread.resolve("comm")).strip();
          threads.put(thread, new ThreadReading(kindOf(name), Counters.of(thread)));
        } catch (IOException _) {
          // The thread has just ended, and the process's totals still have its share.
        }
      }
    }
    return new Reading(System.nanoTime(), Counters.of(directory), threads, MachineCounters.read());
  }
}
