package io.viewq.simulator.core;

import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A run's timeline: always as a hash and as counts, and on request in words. */
public final class Trace {
  private static final long MIXER = 0x9E3779B97F4A7C15L;

  /**
   * What to print.
   *
   * @param fromMillis the simulated time at which to begin
   */
  public record Printing(long fromMillis, Consumer<String> lines) {
    public static final Printing NONE = new Printing(Long.MAX_VALUE, line -> {});
  }

  private final Scheduler scheduler;
  private final Printing printing;
  private final SortedMap<String, Long> reached = new TreeMap<>();
  private long hash;

  public Trace(Scheduler scheduler, Printing printing) {
    this.scheduler = scheduler;
    this.printing = printing;
  }

  public boolean isPrinting() {
    return scheduler.nowMillis() >= printing.fromMillis;
  }

  /** Prints a line, which is built only if it is wanted. */
  public void print(Object who, Supplier<String> what) {
    if (isPrinting()) {
      double millis = (double) scheduler.nowMicros() / Scheduler.MICROS_PER_MILLI;
      printing.lines.accept(String.format(Locale.ROOT, "%10.3f %-6s %s", millis, who, what.get()));
    }
  }

  /** Prints and counts a fault. */
  public void fault(Object who, String kind) {
    reach("fault: " + kind);
    print(who, () -> "FAULT " + kind);
  }

  /** Counts a situation that the run has reached. */
  public void reach(String situation) {
    reached.merge(situation, 1L, Long::sum);
  }

  public SortedMap<String, Long> reached() {
    return new TreeMap<>(reached);
  }

  /** Adds a fact, and the time, to the hash. */
  public void mix(long fact) {
    hash = Long.rotateLeft((hash ^ fact) * MIXER, 29) + scheduler.nowMicros();
  }

  public long hash() {
    return hash;
  }
}
