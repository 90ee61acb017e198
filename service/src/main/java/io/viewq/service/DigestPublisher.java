package io.viewq.service;

import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.Group;
import io.viewq.state.StateMachine;

/**
 * Offers the digest of results for comparison at points that all replicas choose alike: the last
 * entry of each second of group time, and the last entry of all once the group has fallen quiet.
 */
final class DigestPublisher {
  private static final long PERIOD_MILLIS = 1_000;

  private final StateMachine state;
  private final Group group;
  private final Clock clock;

  private long attestedPosition;
  private long quietPosition;
  private long quietSinceMillis;

  DigestPublisher(StateMachine state, Group group, Clock clock) {
    this.state = state;
    this.group = group;
    this.clock = clock;
  }

  void beforeAdvancingTo(Checkpoint next) {
    if (next.timeMillis() / PERIOD_MILLIS != state.checkpoint().timeMillis() / PERIOD_MILLIS) {
      attest();
    }
  }

  void tick() {
    if (state.checkpoint().position() != quietPosition) {
      quietPosition = state.checkpoint().position();
      quietSinceMillis = clock.monotonicMillis();
    } else if (clock.monotonicMillis() - quietSinceMillis >= PERIOD_MILLIS) {
      attest();
    }
  }

  private void attest() {
    Checkpoint checkpoint = state.checkpoint();
    if (checkpoint.position() != attestedPosition) {
      attestedPosition = checkpoint.position();
      group.attest(checkpoint, state.resultDigest().hash());
    }
  }
}
