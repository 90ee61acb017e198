package io.viewq.cli.bench;

import io.viewq.fleet.link.Access;
import io.viewq.fleet.load.Workload;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * All that decides a run, apart from its cluster.
 *
 * @param rate operations a second in an open loop, or null to saturate
 */
record Plan(
    Workload workload, Access access, @Nullable Integer rate, Duration warmup, Duration duration) {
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
}
