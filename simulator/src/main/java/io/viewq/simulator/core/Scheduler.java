package io.viewq.simulator.core;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** The one event queue, ordered by time and then by when an event was added. */
public final class Scheduler {
  public static final long MICROS_PER_MILLI = 1_000;

  private record Event(long micros, long sequence, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(micros, other.micros);
      return byTime != 0 ? byTime : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowMicros;
  private long added;

  public long nowMicros() {
    return nowMicros;
  }

  public long nowMillis() {
    return nowMicros / MICROS_PER_MILLI;
  }

  public void afterMicros(long micros, Runnable action) {
    events.add(new Event(nowMicros + micros, added++, action));
  }

  public void afterMillis(long millis, Runnable action) {
    afterMicros(millis * MICROS_PER_MILLI, action);
  }

  /** Runs events until the condition holds or the time is up, and returns whether it holds. */
  public boolean runUntil(BooleanSupplier condition, long limitMillis) {
    long endMicros = nowMicros + limitMillis * MICROS_PER_MILLI;
    while (!condition.getAsBoolean()) {
      Event next = events.peek();
      if (next == null || next.micros > endMicros) {
        nowMicros = endMicros;
        return condition.getAsBoolean();
      }
      events.remove();
      nowMicros = next.micros;
      next.action.run();
    }
    return true;
  }

  public void runFor(long millis) {
    runUntil(() -> false, millis);
  }
}
