package io.viewq.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ReadIntervalTest {
  private Instant now = Instant.parse("2030-01-01T00:00:00.000300Z");
  private long requests;
  private long connections = 10_000;
  private final ReadInterval interval = new ReadInterval(() -> requests, () -> now);

  @BeforeEach
  void countConnections() {
    interval.countConnectionsWith(() -> connections);
  }

  @Test
  void busyConnectionsAreReadAtOnce() {
    connections = 200;
    assertThat(after(1, 0)).isZero();
    assertThat(after(1, 200 * ReadInterval.FLEET_REQUESTS_PER_CONNECTION)).isPositive();
    assertThat(after(1, 200 * ReadInterval.FLEET_REQUESTS_PER_CONNECTION + 1)).isZero();
  }

  @Test
  void itFollowsTheLoadAndEndsOnAMultipleOfItself() {
    assertThat(after(1, 0)).isZero();
    assertThat(after(1, ReadInterval.BUSY_REQUESTS - 1)).isZero();
    assertThat(after(1, ReadInterval.BUSY_REQUESTS)).isEqualTo(700_000);
    assertThat(after(1, ReadInterval.VERY_BUSY_REQUESTS - 1)).isEqualTo(700_000);
    assertThat(after(1, ReadInterval.SATURATED_REQUESTS - 1)).isEqualTo(1_500_000);
    assertThat(after(1, ReadInterval.SATURATED_REQUESTS)).isZero();
    assertThat(after(1, 10)).isZero();
  }

  @Test
  void aClockThatIsSetBackDoesNotFreezeIt() {
    assertThat(after(1, 0)).isZero();
    assertThat(after(1, 10_000)).isPositive();

    assertThat(after(-3_600, 0)).isZero();
    assertThat(after(1, 10_000)).isPositive();
  }

  private long after(int seconds, int moreRequests) {
    now = now.plusSeconds(seconds);
    requests += moreRequests;
    return interval.nanosToNextRead();
  }
}
