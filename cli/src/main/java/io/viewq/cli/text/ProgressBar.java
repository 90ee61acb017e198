package io.viewq.cli.text;

import java.io.PrintWriter;
import java.util.Locale;

/** One line that is redrawn as work goes on, if standard error is a terminal. */
public final class ProgressBar implements AutoCloseable {
  private static final int WIDTH = 20;
  private static final long REDRAW_NANOS = 100_000_000;
  private static final String CLEAR_LINE = "\r\033[K";

  private final PrintWriter err;
  private final String activity;
  private boolean isShown = Boolean.getBoolean("viewq.terminal"); // The launcher sets it.
  private final long startNanos = System.nanoTime();
  private long drawnNanos = startNanos;

  public ProgressBar(PrintWriter err, String activity) {
    this.err = err;
    this.activity = activity;
  }

  /** Shows that so many tasks are done, which is that share of all, or NaN if nobody can tell. */
  public synchronized void show(long tasks, double share) {
    long now = System.nanoTime();
    if (isShown && now - drawnNanos >= REDRAW_NANOS) {
      drawnNanos = now;
      err.printf(
          Locale.ROOT,
          "%s%s %s%,d tasks, %,.0f/s",
          CLEAR_LINE,
          activity,
          bar(share),
          tasks,
          tasks * 1e9 / (now - startNanos));
    }
  }

  @Override
  public synchronized void close() {
    isShown = false;
    if (drawnNanos != startNanos) {
      err.print(CLEAR_LINE);
      err.flush();
    }
  }

  private static String bar(double share) {
    if (Double.isNaN(share)) {
      return "";
    }
    int filled = Math.clamp((long) (share * WIDTH), 0, WIDTH);
    return "[%s%s] %3d%%  "
        .formatted("#".repeat(filled), ".".repeat(WIDTH - filled), (int) (100 * share));
  }
}
