package io.viewq.node.host;

import io.viewq.group.Clock;
import io.viewq.group.Epoch;
import io.viewq.group.Status;
import io.viewq.group.View;

/** Times a group's flushes: from when this replica lost its sequencer to the next epoch's view. */
final class FlushTimer {
  private final Clock clock;
  private Epoch epoch = Epoch.NONE;
  private boolean wasServing;
  private boolean isTiming;
  private long lostMillis;
  private volatile long lastMillis;

  FlushTimer(Clock clock) {
    this.clock = clock;
  }

  void statusChanged(Status status) {
    if (wasServing && !status.serving()) {
      isTiming = true;
      lostMillis = clock.monotonicMillis();
    }
    wasServing = status.serving();
  }

  void delivered(View view) {
    if (!view.epoch().equals(epoch)) {
      epoch = view.epoch();
      // A follower may hear of a flush only when it is over.
      lastMillis = isTiming ? clock.monotonicMillis() - lostMillis : 0;
      isTiming = false;
    }
  }

  /** For any thread. */
  long lastMillis() {
    return lastMillis;
  }
}
