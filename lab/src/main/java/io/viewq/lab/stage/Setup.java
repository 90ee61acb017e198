package io.viewq.lab.stage;

import io.viewq.lab.link.Access;
import io.viewq.lab.load.Workload;
import java.time.Duration;
import java.time.Instant;

/**
 * All that decides a scenario's run, apart from its cluster.
 *
 * @param rate the fleet's operations a second, in an open loop
 * @param measureFrom the warm-up goes on until then
 * @param duration how long the scenario's fault or load lasts
 * @param rest the least time that clients get to go back to a node that has its groups again
 * @param spareCores how many cores only a returning node uses
 */
public record Setup(
    Workload workload,
    Access access,
    int rate,
    int trials,
    Duration warmup,
    Instant measureFrom,
    Duration duration,
    Duration rest,
    int spareCores) {
  /** The size of the site that the targets are for. */
  public static final int FULL_DEVICES = 40_000;

  public static final int FULL_RATE = 30_000;

  public Setup {
    if (rate < 1 || trials < 1 || !duration.isPositive()) {
      throw new IllegalArgumentException("the rate, the trials and the duration must be above 0");
    }
  }

  /** Scales an amount that is meant for a site of the full size to this fleet. */
  public int scaled(int amount) {
    return Math.toIntExact(Math.ceilDiv((long) amount * workload.devices(), FULL_DEVICES));
  }

  /** Returns the setup of one bench that would do the work of two. */
  public Setup plus(Setup other) {
    return new Setup(
        workload.resized(
            workload.devices() + other.workload.devices(),
            workload.backlog() + other.workload.backlog()),
        new Access(
            access.http(),
            access.connections() + other.access.connections(),
            access.threads() + other.access.threads()),
        rate + other.rate,
        trials,
        warmup,
        measureFrom,
        duration,
        rest,
        spareCores);
  }
}
