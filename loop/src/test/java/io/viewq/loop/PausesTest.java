package io.viewq.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Clock;
import org.junit.jupiter.api.Test;

class PausesTest {
  private long nowMillis = -5_000_000;
  private final Pauses pauses = new Pauses(Clock.following(() -> nowMillis));

  @Test
  void whatIsReadInTheSecondAfterAPauseMayBeAsOldAsThat() {
    assertThat(pauses.waitedMillis()).isZero();
    run(1_000);
    assertThat(pauses.waitedMillis()).isZero();

    nowMillis += 60_000;
    assertThat(pauses.waitedMillis()).isEqualTo(60_000);
    pauses.tick();
    run(950);
    assertThat(pauses.waitedMillis()).isEqualTo(60_950);
    run(50);
    assertThat(pauses.waitedMillis()).isZero();
  }

  @Test
  void aShortPauseDoesNotHideTheLongOneJustBeforeIt() {
    run(50);
    pause(60_000);
    pause(300);
    run(500);

    assertThat(pauses.waitedMillis()).isEqualTo(60_800);
  }

  @Test
  void aNodeThatStuttersDoesNotTakeRequestsForEverOlder() {
    for (int i = 0; i < 100; i++) {
      run(50);
      pause(300);
      assertThat(pauses.waitedMillis()).isLessThan(3_000);
    }
  }

  private void pause(long millis) {
    nowMillis += millis;
    pauses.tick();
  }

  private void run(long millis) {
    for (long left = millis; left > 0; left -= 50) {
      pause(50);
    }
  }
}
