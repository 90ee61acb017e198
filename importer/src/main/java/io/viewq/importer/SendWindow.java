package io.viewq.importer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;

/**
 * Bounds the batches that await their answers. Those on a slow link share it, and so all arrive
 * late together. The bound therefore starts small, and grows only while answers are prompt.
 */
final class SendWindow {
  /** Two full batches, which even 1 Mbit/s carries within the default timeout. */
  private static final int FIRST_BYTES = 3 << 20;

  /** More would only make devices wait behind them. */
  static final int MOST_BYTES = 32 << 20;

  /** Far less than a node waits for the rest of a request. */
  private static final Duration PROMPT = Duration.ofSeconds(5);

  private int limitBytes = FIRST_BYTES;
  private int unansweredBytes;

  /** Takes room for a batch, unless there is none within the wait. */
  synchronized boolean tryTake(int bytes, long waitMillis) throws InterruptedException {
    long dueNanos = System.nanoTime() + MILLISECONDS.toNanos(waitMillis);
    while (unansweredBytes > 0 && unansweredBytes + bytes > limitBytes) {
      long leftNanos = dueNanos - System.nanoTime();
      if (leftNanos <= 0) {
        return false;
      }
      NANOSECONDS.timedWait(this, leftNanos);
    }
    unansweredBytes += bytes;
    return true;
  }

  synchronized void answered(int bytes, Duration after) {
    unansweredBytes -= bytes;
    int change = after.compareTo(PROMPT) <= 0 ? bytes : -bytes;
    limitBytes = Math.clamp((long) limitBytes + change, 0, MOST_BYTES);
    notifyAll();
  }
}
