package io.viewq.client.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LeaseClockTest {
  private static final long HOUR = 3_600_000;

  private long wall = 100 * HOUR;
  private long uptime = HOUR;

  @Test
  void aSleepCountsThoughTheWallClockIsSetBackDuringIt() {
    LeaseClock clock = new LeaseClock(() -> wall, () -> uptime);

    uptime += 2 * HOUR;
    wall -= HOUR;

    assertThat(clock.now()).isEqualTo(2 * HOUR);
  }

  @Test
  void aSleepThatBothClocksShowCountsOnce() {
    LeaseClock clock = new LeaseClock(() -> wall, () -> uptime);

    uptime += HOUR;
    wall += HOUR;
    assertThat(clock.now()).isEqualTo(HOUR);

    wall -= 5 * HOUR;
    assertThat(clock.now()).isBetween(HOUR, HOUR + clock.awake());
  }

  @Test
  void linuxTellsItsUptime() {
    assertThat(LeaseClock.uptimeMillis()).isPositive();
  }

  @Test
  @ExpectedToFail(
      value = "Java has no other clock that runs in a sleep",
      withExceptions = AssertionError.class)
  void itCountsWithoutAnUptimeToo() {
    LeaseClock clock = new LeaseClock(() -> wall, () -> 0);

    wall += 3 * HOUR;
    wall -= 2 * HOUR;

    assertThat(clock.now()).isGreaterThanOrEqualTo(3 * HOUR);
  }
}
