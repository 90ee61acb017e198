package io.viewq.lab.bench;

import static java.time.temporal.ChronoUnit.MILLIS;

import io.viewq.lab.link.Access;
import io.viewq.lab.load.Workload;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that decides a run, apart from its cluster.
 *
 * @param rate operations a second in an open loop, or null to saturate
 * @param measureFrom the warm-up goes on until then
 */
record Plan(
    Workload workload,
    Access access,
    @Nullable Integer rate,
    Duration warmup,
    Instant measureFrom,
    Duration duration) {
  // The timeline is held in memory.
  private static final Duration LONGEST = Duration.ofHours(24);

  Plan {
    if (rate != null && rate < 1) {
      throw new IllegalArgumentException("--rate must be at least 1");
    }
    if (!duration.isPositive() || duration.plus(warmup).compareTo(LONGEST) > 0) {
      throw new IllegalArgumentException("--duration must be from 1ms to 24h, with the warm-up");
    }
  }

  /** Returns the length of a warm-up that begins now. */
  Duration warmupFromNow() {
    return Collections.max(List.of(warmup, Instant.now().until(measureFrom).truncatedTo(MILLIS)));
  }
}
