package io.viewq.node.host;

import io.viewq.group.Clock;
import io.viewq.group.Status;

/** A replica's status as its dispatcher last heard it, or a newer lapse. Any thread may read it. */
final class HeardStatus {
  private record Heard(Status status, long lapsedMillis) {}

  private final Clock clock;
  private volatile Heard heard = new Heard(Status.STARTING, Long.MIN_VALUE);

  private volatile Status newest = Status.STARTING;

  HeardStatus(Clock clock) {
    this.clock = clock;
  }

  /** Call it in a turn, so that no request that relies on a status gets there before it. */
  void set(Status status) {
    Heard old = heard;
    heard = new Heard(status, old.status.serving() ? clock.monotonicMillis() : old.lapsedMillis);
  }

  /** Takes a status at once. The dispatcher may hear it only behind a long backlog. */
  void announce(Status status) {
    newest = status;
  }

  boolean isSequencer() {
    return newest.role() == Status.Role.SEQUENCER;
  }

  Status status() {
    Status announced = newest;
    return announced.serving() ? heard.status : announced;
  }

  boolean servedWithin(long millis) {
    Heard now = heard;
    return now.status.serving() || now.lapsedMillis > clock.monotonicMillis() - millis;
  }
}
