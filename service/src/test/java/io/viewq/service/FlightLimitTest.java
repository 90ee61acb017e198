package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** A sender that always has more, on a path with a round trip and one bottleneck. */
final class FlightLimitTest {
  private static final int WEIGHT = 1_000;
  private static final int RESTING_MESSAGES = 100;

  private record Flight(long sentMillis, long sentBehind) {}

  private final FlightLimit limit = new FlightLimit(RESTING_MESSAGES * WEIGHT);
  private final Queue<Flight> flights = new ArrayDeque<>();
  private long nowMillis;
  private long longestMillis;

  @Test
  void onAThinLinkMessagesSoonLandInTimeAndKeepItBusy() {
    run(20_000, /* roundTripMillis= */ 1, /* millisEach= */ 100);

    assertThat(run(60_000, 1, 100)).isEqualTo(600);
    assertThat(longestMillis).isLessThan(3_000);
  }

  @Test
  void behindASlowDiskItOpensAgainAfterAnOutage() {
    fill();
    nowMillis += 60_000;
    run(40_000, /* roundTripMillis= */ 1_500, /* millisEach= */ 1);

    assertThat(run(3_000, 1_500, 1)).isGreaterThan(2 * RESTING_MESSAGES);
  }

  @Test
  void disksThatMakeEveryMessageLateDoNotCloseIt() {
    run(20_000, /* roundTripMillis= */ 2_600, /* millisEach= */ 1);

    assertThat(flights).hasSizeGreaterThanOrEqualTo(RESTING_MESSAGES);
  }

  @Test
  void ifDisksSlowDownSoUnderLoadItSoonOpensAgain() {
    run(1_000, /* roundTripMillis= */ 100, /* millisEach= */ 1);
    run(30_000, /* roundTripMillis= */ 2_600, /* millisEach= */ 1);

    assertThat(flights).hasSizeGreaterThanOrEqualTo(RESTING_MESSAGES / 2);
  }

  @Test
  void aPaceThatIsLongPastLetsNoLargerBurstOut() {
    run(1_000, /* roundTripMillis= */ 1, /* millisEach= */ 1);
    assertThat(flights).hasSizeGreaterThan(2 * RESTING_MESSAGES);
    while (!flights.isEmpty()) {
      land();
    }
    nowMillis += 10_000;
    fill();

    assertThat(flights).hasSize(RESTING_MESSAGES);
  }

  @Test
  void oneMessageMayFollowThoseThatHaveAllExpired() {
    fill();
    nowMillis += Call.PATIENCE_MILLIS;
    fill();

    assertThat(flights).hasSize(RESTING_MESSAGES + 1);
  }

  /** Returns how many messages landed. */
  private int run(int millis, int roundTripMillis, int millisEach) {
    int landed = 0;
    longestMillis = 0;
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis++) {
      if (nowMillis % millisEach == 0
          && !flights.isEmpty()
          && nowMillis - flights.element().sentMillis() >= roundTripMillis) {
        land();
        landed++;
      }
      fill();
    }
    return landed;
  }

  private void land() {
    Flight flight = flights.remove();
    long delayMillis = nowMillis - flight.sentMillis();
    longestMillis = Math.max(longestMillis, delayMillis);
    limit.observe(WEIGHT, flight.sentBehind(), delayMillis, nowMillis);
    limit.giveBack(WEIGHT);
  }

  private void fill() {
    while (limit.hasRoom(0, nowMillis)) {
      long sentBehind = limit.take(WEIGHT, nowMillis + Call.PATIENCE_MILLIS, nowMillis);
      flights.add(new Flight(nowMillis, sentBehind));
    }
  }
}
