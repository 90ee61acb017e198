package io.viewq.client.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimedTask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeldTaskTest {
  private static final ClaimedTask TASK = ClaimedTask.newBuilder().setId("t").setToken(5).build();

  /** Its lease is 9 s, and a new session renews it at 14 s. */
  @ParameterizedTest
  @CsvSource({
    "1000, 8000, 6, 17000", // A spare may have been renewed until the restore.
    "5000, 8000, 6, 0", // But not late enough to have begun.
    "1000, 4500, 6, 0", // It has halted during the quarantine.
    "1000, 8000, 5, 0" // Without a restore, the count of openings shows any spare.
  })
  void aHandlerStandsUntilASpareThatARestoreMayHideHasHalted(
      long renewedAt, long expiredAt, long token, long standsUntil) {
    HeldTask held = new HeldTask(TASK, 9_000);
    held.isRunning = true;
    held.noteLease(renewedAt, renewedAt + 1_000, renewedAt);
    held.noteExpiry(expiredAt, expiredAt);
    held.takeListing(TASK.toBuilder().setToken(token).build(), 14_000);
    held.noteLease(14_000, 15_000, 14_000);

    assertThat(held.othersHaltBy).isEqualTo(standsUntil);
    assertThat(held.sureUntil > 14_000).isEqualTo(standsUntil == 0);
    held.noteLease(17_000, 18_000, 17_000);
    assertThat(held.sureUntil).isGreaterThan(17_000);
  }
}
