package io.viewq.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class TransitTest {
  /** The two clocks have nothing in common. */
  private static final long PEERS_START_MILLIS = -987_654_321_000L;

  private final Transit transit = new Transit();

  @Test
  void aStandingQueueIsLateThoughStampsKeepComing() {
    transit.heard(PEERS_START_MILLIS, 0);
    for (long sent = 100; sent < 60_000; sent += 100) {
      transit.heard(PEERS_START_MILLIS + sent, sent + 600);
      assertThat(transit.isLate(sent + 600)).isTrue();
    }

    transit.heard(PEERS_START_MILLIS + 61_000, 61_000);
    assertThat(transit.isLate(61_100)).isFalse();
  }

  @Test
  void stampsThatStopAreLate() {
    assertThat(transit.isLate(5_000)).isFalse();
    transit.heard(PEERS_START_MILLIS, 5_000);

    assertThat(transit.isLate(5_200)).isFalse();
    assertThat(transit.isLate(5_300)).isTrue();
  }

  @Test
  void aPeersSlowClockIsNotLateInAnHour() {
    for (long now = 0; now < 3_600_000; now += 100) {
      assertThat(transit.isLate(now)).isFalse();
      transit.heard(PEERS_START_MILLIS + now - now / 2_000, now);
    }
  }
}
