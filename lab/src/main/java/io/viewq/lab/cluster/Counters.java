package io.viewq.lab.cluster;

import io.viewq.admin.local.Usage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * What Linux has counted for a process or a thread.
 *
 * @param ticks of CPU time
 * @param kernelTicks the part of that which the kernel took
 * @param queuedNanos for which a thread waited for a core
 * @param passedBytes to calls that write, also to sockets
 * @param dirtiedBytes of the page cache, or written past it
 * @param readBytes from disk
 */
record Counters(
    long ticks,
    long kernelTicks,
    long queuedNanos,
    long writeCalls,
    long passedBytes,
    long dirtiedBytes,
    long readBytes) {
  static final Counters ZERO = new Counters(0, 0, 0, 0, 0, 0, 0);

  // Counted from the field that follows the name in a stat file.
  private static final int USER_TICKS_FIELD = 11;
  private static final int BLOCK_BYTES = 4_096;

  /** Reads the directory of a process or a thread in /proc. */
  static Counters of(Path task) throws IOException {
    String stat = Files.readString(task.resolve("stat"));
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    List<String> io = Files.readAllLines(task.resolve("io"));
    return new Counters(
        Long.parseLong(fields[USER_TICKS_FIELD]) + Long.parseLong(fields[USER_TICKS_FIELD + 1]),
        Long.parseLong(fields[USER_TICKS_FIELD + 1]),
        Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ", -1)[1]),
        Usage.numberAt(io, "syscw:"),
        Usage.numberAt(io, "wchar:"),
        Usage.numberAt(io, "write_bytes:"),
        Usage.numberAt(io, "read_bytes:"));
  }

  Counters minus(Counters other) {
    return new Counters(
        ticks - other.ticks,
        kernelTicks - other.kernelTicks,
        queuedNanos - other.queuedNanos,
        writeCalls - other.writeCalls,
        passedBytes - other.passedBytes,
        dirtiedBytes - other.dirtiedBytes,
        readBytes - other.readBytes);
  }

  /**
   * Estimates what one thread has sent to disk. Linux charges each small append for a whole folio
   * of the page cache, up to 2 MiB, though it writes only the blocks that changed. Those are the
   * bytes passed, and on average one more block for each call.
   */
  long writtenBytes() {
    return Math.min(dirtiedBytes, passedBytes + writeCalls * BLOCK_BYTES);
  }
}
