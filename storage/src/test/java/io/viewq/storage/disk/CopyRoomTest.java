package io.viewq.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.storage.disk.CopyRoom.Purpose;
import io.viewq.storage.disk.CopyRoom.Request;
import io.viewq.storage.disk.CopyRoom.Reservation;
import org.junit.jupiter.api.Test;

final class CopyRoomTest {
  private static final long MIB = 1 << 20;

  private long roomBytes = 100 * MIB;
  private final CopyRoom room = new CopyRoom(_ -> roomBytes, store -> store * MIB);

  @Test
  void aCopyThatDoesNotFitIsToldWhatIsLacking() {
    assertThatThrownBy(() -> room.reserve(new Request(Purpose.SPLIT, 130)))
        .hasCauseInstanceOf(DiskFullException.class)
        .hasMessageContaining("about 130 MiB; free at least 31 MiB");
  }

  @Test
  void twoCopiesDoNotCountOnTheSameRoom() {
    Reservation first = room.reserve(Purpose.SPLIT, 60 * MIB);
    assertRefused(Purpose.SPLIT, 60);
    assertRefused(Purpose.STANDBY, 60);

    first.close();
    room.reserve(Purpose.SPLIT, 60 * MIB).close();
  }

  @Test
  void whatHasBeenWrittenCountsOnce() {
    Reservation first = room.reserve(Purpose.SPLIT, 60 * MIB);
    roomBytes -= 50 * MIB;
    assertThat(first.allowsMoreAfter(50 * MIB)).isTrue();

    assertRefused(Purpose.SPLIT, 41);
    room.reserve(Purpose.SPLIT, 39 * MIB).close();
  }

  @Test
  void aStandbysCopyHoldsNoOtherUpAndEndsOnceItsRoomIsTaken() {
    Reservation guest = room.reserve(Purpose.STANDBY, 90 * MIB);
    room.reserve(Purpose.RECOVERY, 90 * MIB).close();

    roomBytes = 0;
    assertThat(guest.allowsMoreAfter(MIB)).isFalse();
  }

  private void assertRefused(Purpose purpose, long mebibytes) {
    assertThatThrownBy(() -> room.reserve(purpose, mebibytes * MIB))
        .hasCauseInstanceOf(DiskFullException.class);
  }
}
