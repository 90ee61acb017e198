package io.viewq.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * Watches how much processor time a virtual machine's host withholds. One thread makes all calls.
 */
final class StolenTime {
  static final Path KERNEL_REPORT = Path.of("/proc/stat");

  private static final long PERIOD_MILLIS = 250;

  /** A host takes time in spells, which have short breaks. */
  private static final long MEMORY_MILLIS = 10_000;

  /** The loss is high from one in so many of the ticks that the machine wanted. */
  private static final int HIGH_ONE_IN = 4;

  /** In the kernel's ticks of 10 ms. A machine that is nearly idle loses much of very little. */
  private static final long LEAST_HIGH_TICKS = 5;

  // The columns for user, nice, system, irq and softirq, and that for steal.
  private static final int[] BUSY_COLUMNS = {1, 2, 3, 6, 7};
  private static final int STOLEN_COLUMN = 8;

  private record Ticks(long busy, long stolen) {}

  private final Path report;
  private final LongSupplier clockMillis;
  private Ticks last = new Ticks(0, 0);
  private long nextReadMillis;
  private long highUntilMillis;

  StolenTime(Path report, LongSupplier clockMillis) {
    this.report = report;
    this.clockMillis = clockMillis;
    last = read();
    highUntilMillis = clockMillis.getAsLong();
    nextReadMillis = highUntilMillis + PERIOD_MILLIS;
  }

  /** Whether the loss has lately been high. Call it often. */
  boolean isHigh() {
    long nowMillis = clockMillis.getAsLong();
    if (nowMillis >= nextReadMillis) {
      nextReadMillis = nowMillis + PERIOD_MILLIS;
      Ticks now = read();
      long stolen = now.stolen - last.stolen;
      if (stolen >= LEAST_HIGH_TICKS && HIGH_ONE_IN * stolen >= stolen + now.busy - last.busy) {
        highUntilMillis = nowMillis + MEMORY_MILLIS;
      }
      last = now;
    }
    return nowMillis < highUntilMillis;
  }

  private Ticks read() {
    try (BufferedReader lines = Files.newBufferedReader(report, US_ASCII)) {
      String[] columns = lines.lines().findFirst().orElse("").split(" +", -1);
      if (columns.length <= STOLEN_COLUMN) {
        return last; // A container may mask the file.
      }
      long busy = 0;
      for (int column : BUSY_COLUMNS) {
        busy += Long.parseLong(columns[column]);
      }
      return new Ticks(busy, Long.parseLong(columns[STOLEN_COLUMN]));
    } catch (IOException | UncheckedIOException | NumberFormatException _) {
      return last; // A service may be kept from reading it, or be out of files.
    }
  }
}
