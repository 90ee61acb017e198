package io.viewq.group.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.AwakeClock;
import io.viewq.group.Clock;
import io.viewq.group.message.Flow;
import org.junit.jupiter.api.Test;

final class SilenceTest {
  private static final int LIMIT_MILLIS = 1_000;

  private long nowMillis;
  private Flow flow = Flow.CLEAR;
  private final AwakeClock awake = new AwakeClock(Clock.following(() -> nowMillis));
  private final Silence silence = new Silence(awake, () -> flow);

  @Test
  void aStuckLinkIsNoExcuse() {
    assertThat(isExceededAfter(Flow.BEHIND, 10_000)).isFalse();
    assertThat(isExceededAfter(Flow.STUCK, 1_010)).isTrue();
  }

  @Test
  void hitchesInOneLongMessageDoNotAddUp() {
    for (int hitches = 0; hitches < 5; hitches++) {
      assertThat(isExceededAfter(Flow.STUCK, 600)).isFalse();
      assertThat(isExceededAfter(Flow.BEHIND, 100)).isFalse();
    }
  }

  @Test
  void aNewLinkDoesNotMakeUpForOneThatStuck() {
    assertThat(isExceededAfter(Flow.STUCK, 600)).isFalse();
    assertThat(isExceededAfter(Flow.CLEAR, 100)).isFalse();
    assertThat(isExceededAfter(Flow.BEHIND, 200)).isFalse();
    assertThat(isExceededAfter(Flow.STUCK, 600)).isTrue();
  }

  private boolean isExceededAfter(Flow next, int millis) {
    flow = next;
    for (int passed = 0; passed < millis; passed += 10) {
      nowMillis += 10;
      awake.tick();
      silence.exceeds(LIMIT_MILLIS);
    }
    return silence.exceeds(LIMIT_MILLIS);
  }
}
