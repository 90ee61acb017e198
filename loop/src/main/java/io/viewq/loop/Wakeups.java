package io.viewq.loop;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The threads that one thread has given work to in its present pass, and has yet to wake. Woken at
 * once, such a thread would finish each item before the next came, and sleep and wake for each.
 * That costs more than the items do.
 *
 * <p>Only the waking is put off. A thread that is awake, or that a timer wakes, finds its work.
 */
public final class Wakeups {
  /** A longer pass wakes them as it goes, so that they work beside it. */
  private static final long LONGEST_NANOS = MICROSECONDS.toNanos(500);

  /** Each reply asks for a wake-up, and reading the clock would cost more than the rest of that. */
  private static final int REPEATS_PER_READING = 8;

  private static final ThreadLocal<@Nullable Wakeups> OWN = new ThreadLocal<>();

  private final List<Runnable> owed = new ArrayList<>();
  private long dueNanos;
  private int repeats;

  private Wakeups() {}

  /** Has this thread put its wake-ups off from now on. It must {@link #flush} before it sleeps. */
  static Wakeups ofThisThread() {
    Wakeups own = new Wakeups();
    OWN.set(own);
    return own;
  }

  /** Runs a wake-up once by the end of this thread's pass, or at once if it has no passes. */
  public static void request(Runnable wakeup) {
    Wakeups own = OWN.get();
    if (own == null) {
      wakeup.run();
    } else {
      own.add(wakeup);
    }
  }

  void flush() {
    while (!owed.isEmpty()) {
      owed.removeLast().run();
    }
  }

  void flushIfDue() {
    if (!owed.isEmpty() && System.nanoTime() - dueNanos >= 0) {
      flush();
    }
  }

  private void add(Runnable wakeup) {
    if (owed.isEmpty()) {
      dueNanos = System.nanoTime() + LONGEST_NANOS;
      owed.add(wakeup);
      return;
    }
    if (!owed.contains(wakeup)) {
      owed.add(wakeup);
      flushIfDue();
    } else if (++repeats % REPEATS_PER_READING == 0) {
      flushIfDue();
    }
  }
}
