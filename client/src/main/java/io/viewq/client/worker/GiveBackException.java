package io.viewq.client.worker;

import io.viewq.protocol.wire.Requeue;
import java.time.Duration;

/** A handler throws it to requeue its task with a delay, or to give it up as dead. */
public final class GiveBackException extends RuntimeException {
  private static final long serialVersionUID = 1;

  final transient Outcome outcome;

  private GiveBackException(String reason, Requeue.Builder requeue) {
    super(reason);
    this.outcome = Outcome.requeued(reason, requeue);
  }

  public static GiveBackException after(Duration delay, String reason) {
    return new GiveBackException(
        reason, Requeue.newBuilder().setDelayMs(LeaseClock.millisOf(delay)));
  }

  public static GiveBackException dead(String reason) {
    return new GiveBackException(reason, Requeue.newBuilder().setDead(true));
  }
}
