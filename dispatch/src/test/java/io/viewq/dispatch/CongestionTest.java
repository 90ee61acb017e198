package io.viewq.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CongestionTest {
  private static final boolean ENQUEUE = true;
  private static final boolean CLAIM = false;

  private final Congestion congestion = new Congestion();

  @Test
  void backlogOfAViewChangeIsNotCongestion() {
    for (long sentMillis = 0; sentMillis < 1_500; sentMillis++) {
      congestion.delivered(sentMillis, 1_500 + sentMillis / 50);
      assertThat(congestion.refuses(ENQUEUE, 1_500 - sentMillis)).isFalse();
    }
  }

  @Test
  void standingQueueIsRefusedUntilItsHeadIsYoung() {
    deliverEach(300, 1_000, 1_499);
    assertThat(congestion.refuses(ENQUEUE, 300)).isFalse();

    deliverEach(300, 1_500, 1_500);
    assertThat(congestion.refuses(ENQUEUE, 300)).isTrue();
    assertThat(congestion.refuses(ENQUEUE, 150)).isFalse();
  }

  @Test
  void claimsAreRefusedOnlyOnceRefusingEnqueuesHasNotHelped() {
    deliverEach(300, 1_000, 2_000);
    assertThat(congestion.refuses(CLAIM, 1_500)).isFalse();
    assertThat(congestion.refuses(CLAIM, 2_500)).isTrue();
  }

  @Test
  void oneQuickDeliveryEndsIt() {
    deliverEach(300, 1_000, 2_000);
    deliverEach(100, 2_001, 2_001);
    deliverEach(300, 2_002, 2_400);
    assertThat(congestion.refuses(ENQUEUE, 300)).isFalse();
  }

  private void deliverEach(long afterMillis, long fromMillis, long toMillis) {
    for (long nowMillis = fromMillis; nowMillis <= toMillis; nowMillis++) {
      congestion.delivered(nowMillis - afterMillis, nowMillis);
    }
  }
}
