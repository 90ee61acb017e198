package io.viewq.client.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewq.protocol.wire.ClaimedTask;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** One run of a handler. Any thread may use it. */
public final class Job {
  /** A wait does not count the time for which the device sleeps. */
  private static final long LONGEST_NAP_MILLIS = 250;

  private final HeldTask held;
  private final LeaseClock clock;
  private final ClaimedTask task;
  private final boolean isResumed;
  private final Set<StopReason> given = ConcurrentHashMap.newKeySet();
  private volatile boolean hasEnded;

  Job(HeldTask held, LeaseClock clock) {
    this.held = held;
    this.clock = clock;
    this.task = held.task;
    this.isResumed = held.isBegun;
  }

  public ClaimedTask task() {
    return task;
  }

  /** Whether an earlier run, as before a reboot, may have done a part of the task. */
  public boolean isResumed() {
    return isResumed;
  }

  /** Returns the gravest reason to stop, if there is one. */
  public Optional<StopReason> stopReason() {
    if (hasEnded) {
      return Optional.of(StopReason.LOST);
    }
    // By the clock, since the worker's own thread may not have woken from a pause yet.
    boolean hasLapsed = clock.now() >= held.sureUntil && !held.isLost();
    Optional<StopReason> reason = Optional.ofNullable(hasLapsed ? StopReason.LAPSED : held.told);
    reason.ifPresent(given::add);
    return reason;
  }

  /** A thread that the handler has left must not go on beside the task's next run. */
  void end() {
    hasEnded = true;
  }

  boolean hasGiven(StopReason reason) {
    return given.contains(reason);
  }

  /** Throws {@link JobStoppedException} if there is a reason to stop. Call it before each move. */
  public void check() {
    Optional<StopReason> reason = stopReason();
    if (reason.isPresent()) {
      throw new JobStoppedException(reason.get());
    }
  }

  /** Waits, but throws {@link JobStoppedException} as soon as there is a reason to stop. */
  public void sleep(Duration time) throws InterruptedException {
    long end = clock.awake() + LeaseClock.millisOf(time);
    check();
    for (long now = clock.awake(); now < end; now = clock.awake()) {
      long nap = Math.min(Math.min(end - now, held.sureUntil - clock.now()), LONGEST_NAP_MILLIS);
      held.woken.await(nap, MILLISECONDS);
      check();
    }
  }
}
