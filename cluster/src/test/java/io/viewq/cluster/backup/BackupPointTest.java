package io.viewq.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupPointTest {
  private static final BackupPoint FROZEN = new BackupPoint(0, 7, 9, 11, 13, 0, 0, 0);
  private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");

  @Test
  void noEarlierReleasesRestorePassesForTheSameState() {
    assertThat(FROZEN.seed(NOW).id()).isNotIn(FROZEN.digest(), ~FROZEN.digest());
  }

  @Test
  void aLaterRestoreHasALaterEraThoughTheBackupsClockWasAhead() {
    Instant takenAt = NOW.plus(Duration.ofDays(365));

    assertThat(firstEraOf(takenAt, NOW.plusSeconds(60))).isGreaterThan(firstEraOf(takenAt, NOW));
  }

  @Test
  void aNewerBackupOutranksAnOlderButNeverWhatTheRestoredGroupHasDone() {
    Epoch ownHistory = Epoch.firstOf(epochOf(NOW).nextEra(NOW.toEpochMilli()), 0);

    assertThat(epochOf(NOW.plusSeconds(60))).isGreaterThan(epochOf(NOW)).isLessThan(ownHistory);
  }

  private static long firstEraOf(Instant takenAt, Instant restoredAt) {
    return epochOf(takenAt).nextEra(restoredAt.toEpochMilli());
  }

  private static Epoch epochOf(Instant takenAt) {
    return FROZEN.seed(takenAt).checkpointFor(List.of(new NodeId(1))).view().orElseThrow().epoch();
  }
}
