package io.viewq.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.rows.Growth;
import io.viewq.storage.Reserve.Pressure;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReserveTest {
  private static final long MIB = 1 << 20;
  private static final long MANY = 700 * MIB;

  private final Reserve reserve = Reserve.ofDisk(1024 * MIB);

  @Test
  void whatLastsNeverGoesFurtherThanClaims() {
    Reserve small = Reserve.ofDisk(400 * MIB);
    Pressure unmerged = new Pressure(0, 0, 0, MANY);

    assertThat(small.stopBytes(Growth.LASTING, unmerged))
        .isGreaterThanOrEqualTo(small.stopBytes(Growth.PAYLOADS, unmerged));
  }

  @Test
  void whatAddsMostStopsFirstAndSomethingIsAlwaysLeft() {
    assertThat(
            Stream.of(Growth.SLIGHT, Growth.SESSION, Growth.PAYLOADS, Growth.LASTING)
                .map(growth -> reserve.stopBytes(growth, new Pressure(MANY, MANY, 0, 0))))
        .isSorted()
        .allSatisfy(bytes -> assertThat(bytes).isStrictlyBetween(0L, reserve.bytes()));
  }

  @Test
  void claimsDoNotWaitForResultsThatAreNotThere() {
    Pressure none = new Pressure(0, 0, 0, 0);

    assertThat(reserve.stopBytes(Growth.PAYLOADS, none))
        .isLessThan(reserve.stopBytes(Growth.SESSION, none))
        .isGreaterThan(reserve.stopBytes(Growth.SLIGHT, none));
  }

  @Test
  void theGroupThatFilledTheDiskIsRationedAndAQuietOneGoesFurther() {
    long atOnce = reserve.stopBytes(Growth.PAYLOADS, new Pressure(MANY, MANY, 0, 0));
    long later = reserve.stopBytes(Growth.PAYLOADS, new Pressure(MANY, MANY, 60_000, 0));
    long atLast = reserve.stopBytes(Growth.PAYLOADS, new Pressure(MANY, MANY, Long.MAX_VALUE, 0));
    long quiet = reserve.stopBytes(Growth.PAYLOADS, new Pressure(MANY, MIB, 0, 0));

    assertThat(later).isStrictlyBetween(atLast, atOnce);
    assertThat(quiet).isStrictlyBetween(reserve.bytes() / 4, atLast);
  }

  @Test
  void claimsWaitForMergesOnASmallDiskButNeverAboveItsReserve() {
    Reserve small = Reserve.ofDisk(400 * MIB);

    assertThat(small.stopBytes(Growth.PAYLOADS, new Pressure(0, 0, 0, 20 * MIB)))
        .isEqualTo(80 * MIB);
    assertThat(small.stopBytes(Growth.PAYLOADS, new Pressure(0, 0, 0, MANY)))
        .isEqualTo(small.bytes());
    assertThat(small.stopBytes(Growth.SLIGHT, new Pressure(0, 0, 0, MANY))).isLessThan(5 * MIB);
  }

  @Test
  void aLargeDiskWaitsForItsLongMergesOnlyOnceHalfOfItsReserveIsGone() {
    Reserve large = Reserve.ofDisk(8_192 * MIB);

    assertThat(large.stopBytes(Growth.PAYLOADS, new Pressure(0, 0, 0, 10 * MANY)))
        .isEqualTo(large.bytes() / 2);
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 1_024, 8_192, 1_048_576})
  void changesToTasksLeaveRoomForMergesAndStopWithClaims(long diskMebibytes) {
    Reserve any = Reserve.ofDisk(diskMebibytes * MIB);
    Pressure unmerged = new Pressure(0, 0, 0, any.bytes());

    assertThat(any.stopBytes(Growth.PAGES, unmerged))
        .isGreaterThan(any.bytes() / 3)
        .isEqualTo(any.stopBytes(Growth.PAYLOADS, unmerged));
  }

  @Test
  void changesToTasksDoNotWaitForResults() {
    Pressure merged = new Pressure(MANY, MANY, 0, 0);

    assertThat(reserve.stopBytes(Growth.PAGES, merged))
        .isEqualTo(reserve.stopBytes(Growth.SLIGHT, merged));
  }

  @Test
  void aShortageBoundsTheRoomClosely() {
    assertThat(reserve.shortageAt(reserve.bytes())).isZero();
    assertThat(reserve.shortageAt(-1)).isEqualTo(15);
    for (long room = 2 * MIB; room < reserve.bytes() / 2; room += MIB) {
      assertThat(reserve.roomAt(reserve.shortageAt(room))).isBetween(room, room * 3 / 2);
    }
  }
}
