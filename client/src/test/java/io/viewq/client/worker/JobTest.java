package io.viewq.client.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimedTask;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class JobTest {
  @Test
  void aJobWhoseHandlerHasEndedStopsTheThreadsThatItLeft() {
    LeaseClock clock = new LeaseClock(() -> 0);
    HeldTask held = new HeldTask(ClaimedTask.getDefaultInstance(), LeaseClock.NEVER);
    held.sureUntil = LeaseClock.NEVER;
    Job job = new Job(held, clock);

    assertThat(Outcome.of(running -> "1", job)).isNotNull();

    assertThat(job.stopReason()).contains(StopReason.LOST);
    assertThat(new Job(held, clock).stopReason()).isEmpty();
  }

  @Test
  void aLeaseLapsesInTheDevicesSleep() {
    AtomicLong slept = new AtomicLong();
    LeaseClock clock = new LeaseClock(slept::get);
    HeldTask held = new HeldTask(ClaimedTask.getDefaultInstance(), 600_000);
    held.noteLease(clock.now(), LeaseClock.NEVER, 0);
    Job job = new Job(held, clock);
    assertThat(job.stopReason()).isEmpty();

    slept.set(540_000);

    assertThat(job.stopReason()).contains(StopReason.LAPSED);
  }

  @Test
  void aJumpOfTheLeasesClockEndsNoSleep() throws InterruptedException {
    AtomicLong slept = new AtomicLong();
    LeaseClock clock = new LeaseClock(() -> slept.addAndGet(60_000));
    HeldTask held = new HeldTask(ClaimedTask.getDefaultInstance(), LeaseClock.NEVER);
    held.sureUntil = LeaseClock.NEVER;
    long before = clock.awake();

    new Job(held, clock).sleep(Duration.ofMillis(300));

    assertThat(clock.awake() - before).isGreaterThanOrEqualTo(300);
  }
}
