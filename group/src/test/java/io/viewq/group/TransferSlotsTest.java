package io.viewq.group;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TransferSlotsTest {
  private final TransferSlots slots = new TransferSlots(2);

  @Test
  void aGroupWaitsUntilASlotIsGivenBack() {
    assertThat(slots.tryTake(5)).isTrue();
    assertThat(slots.tryTake(5)).isTrue();
    assertThat(slots.tryTake(5)).isFalse();

    slots.giveBack(5);
    assertThat(slots.tryTake(1)).isTrue();
    assertThat(slots.tryTake(1)).isFalse();
  }

  @Test
  void theLongestLogNeedNotWaitUntilTwiceAsManyAreUnderWay() {
    for (long length = 1; length <= 4; length++) {
      assertThat(slots.tryTake(length)).isTrue();
    }
    assertThat(slots.tryTake(9)).isFalse();

    slots.giveBack(1);
    assertThat(slots.tryTake(3)).isFalse();
    assertThat(slots.tryTake(9)).isTrue();
  }
}
