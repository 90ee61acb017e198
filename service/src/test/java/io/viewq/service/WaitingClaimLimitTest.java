package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WaitingClaimLimitTest {
  private final WaitingClaimLimit room = new WaitingClaimLimit(800, Long.MAX_VALUE / 8);

  @Test
  void oneZoneLeavesAnEighthForOthers() {
    assertThat(fill("busy")).isEqualTo(700);

    assertThat(room.isCrowded()).isTrue();
    assertThat(room.hasRoomFor("quiet")).isTrue();
  }

  @Test
  void twoBusyZonesEndUpWithEqualPartsAsWaitsEnd() {
    int first = fill("first");
    int second = fill("second");

    for (int ended = 0; ended < 700; ended++) {
      room.giveBack("first", 1);
      first += fill("first") - 1;
      second += fill("second");
    }

    assertThat(first - second).isBetween(-8, 8);
    assertThat(room.hasRoomFor("quiet")).isTrue();
  }

  private int fill(String zone) {
    int taken = 0;
    for (; room.hasRoomFor(zone); taken++) {
      room.take(zone, 1);
    }
    return taken;
  }
}
