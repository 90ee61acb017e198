package io.viewq.lab.load;

import io.viewq.lab.link.Answer;
import io.viewq.lab.link.Operation;

/**
 * An operation and its answer. Times are from {@link System#nanoTime}.
 *
 * @param dueNanos when it should have been sent, which is when the device's wait began
 */
public record Exchange(
    String zone,
    int device,
    Operation operation,
    Answer answer,
    long dueNanos,
    long sentNanos,
    long answeredNanos) {
  Exchange dueAt(long nanos) {
    return new Exchange(zone, device, operation, answer, nanos, sentNanos, answeredNanos);
  }

  public long waitNanos() {
    return answeredNanos - dueNanos;
  }
}
