package io.viewq.group.example;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Seed;
import io.viewq.group.flush.Consent;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BackupBesideHistoryTest {
  /** Its era makes its log end later than the group's own. */
  private static final Seed BACKUP = new Seed(7, 2, 0, 9, 0);

  private final CounterHost host = new CounterHost();

  @Test
  void aRecoveryTakesNoBackupWhileTheReplicaWithTheHistoryIsBrieflySilent() {
    List.of(1, 2).forEach(host::start);
    host.start(3).add(1);
    host.run(1_000);
    List.of(1, 2).forEach(host::crash);
    host.restore(1, BACKUP);
    host.start(2);
    host.run(1_000);
    assertThat(host.replica(1).recover(Consent.TO_NEWEST_LOG)).isFalse();

    // Its report no longer counts, so the backup is the only log among those that answer.
    host.crash(3);
    host.run(8_000);
    assertThat(host.replica(1).recover(Consent.TO_NEWEST_LOG)).isFalse();
    assertThat(host.replica(2).recover(Consent.TO_NEWEST_LOG)).isFalse();

    host.run(3_000);
    assertThat(host.replica(1).recover(Consent.TO_NEWEST_LOG)).isTrue();
  }
}
