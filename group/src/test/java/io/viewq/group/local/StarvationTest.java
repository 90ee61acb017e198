package io.viewq.group.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.AwakeClock;
import io.viewq.group.Clock;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In a group of three, one follower's link is bad, and the other's is only long. */
final class StarvationTest {
  private static final NodeId BAD = new NodeId(2);
  private static final NodeId FAR = new NodeId(3);
  private static final Lineup LINEUP = Lineup.founding(List.of(new NodeId(1), BAD, FAR));

  /** A round trip is late once it has taken this long. */
  private static final int LATE_MILLIS = 100;

  private long nowMillis;

  @Test
  void theSequencerIsNotBlamed() {
    assertThat(isBlamedAtRoundTripsOf(140)).isFalse();
  }

  private boolean isBlamedAtRoundTripsOf(int millis) {
    AwakeClock awake = new AwakeClock(Clock.following(() -> nowMillis));
    Starvation starvation = new Starvation(awake);
    long beganAt = 0;
    for (; nowMillis < 6_000; nowMillis += 10) {
      awake.tick();
      boolean isFarLate = nowMillis % millis >= LATE_MILLIS;
      beganAt = starvation.beganAt(LINEUP, it -> it.equals(BAD) || (it.equals(FAR) && isFarLate));
    }
    return awake.since(beganAt) > 0;
  }
}
