package io.viewq.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

final class ReadIntervalTest {
  private Instant now = Instant.parse("2030-01-01T00:00:00.000300Z");
  private long requests;
  private final ReadInterval interval = new ReadInterval(() -> requests, () -> now);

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
