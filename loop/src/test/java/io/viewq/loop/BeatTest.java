package io.viewq.loop;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BeatTest {
  private long nowNanos = -SECONDS.toNanos(3);
  private long requests;
  private final Beat beat = beatOf(1);

  @Test
  void itsPeriodFollowsTheLoad() {
    assertThat(periodAt(0)).isZero();
    assertThat(periodAt(Beat.BUSY_REQUESTS - 10)).isZero();
    assertThat(periodAt(Beat.BUSY_REQUESTS + 10)).isEqualTo(600_000);
    assertThat(periodAt(Beat.VERY_BUSY_REQUESTS - 10)).isEqualTo(600_000);
    assertThat(periodAt(Beat.VERY_BUSY_REQUESTS + 10)).isEqualTo(1_200_000);
    assertThat(periodAt(Beat.SATURATED_REQUESTS - 10)).isEqualTo(1_200_000);
    assertThat(periodAt(Beat.SATURATED_REQUESTS + 100)).isZero();
    assertThat(periodAt(10)).isZero();
    assertThat(beat.nanosToNextRead()).isZero();
  }

  @Test
  void clientsAreReadShortlyBeforeEachPass() {
    assertThat(periodAt(10_000)).isPositive();
    nowNanos += beat.nanosToNextRead();

    assertThat(beat.nanosToNextPass()).isEqualTo(450_000);
  }

  @Test
  void nodesOnOneClockBeatApart() {
    var beats = IntStream.rangeClosed(1, 5).mapToObj(this::beatOf).toList();
    assertThat(periodAt(10_000)).isPositive();
    long[] times = beats.stream().mapToLong(Beat::nanosToNextPass).sorted().toArray();

    for (int i = 1; i < times.length; i++) {
      assertThat(times[i] - times[i - 1]).isGreaterThan(150_000);
    }
  }

  private Beat beatOf(int node) {
    return new Beat(() -> requests, () -> nowNanos, node);
  }

  /** Lets a second pass with that many requests, and ends on a beat. */
  private long periodAt(int requestsPerSecond) {
    nowNanos += SECONDS.toNanos(1);
    requests += requestsPerSecond;
    nowNanos += beat.nanosToNextPass();
    return beat.nanosToNextPass();
  }
}
