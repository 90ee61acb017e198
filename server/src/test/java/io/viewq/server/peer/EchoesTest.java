package io.viewq.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class EchoesTest {
  private final Echoes echoes = new Echoes();

  @Test
  void onlyWhatExceedsTheQuickestRoundTripIsUnexplained() {
    assertThat(unexplainedChecksOf(6)).isEqualTo(6);
    assertThat(unexplainedChecksOf(6)).isZero();
    assertThat(unexplainedChecksOf(9)).isEqualTo(3);
    assertThat(unexplainedChecksOf(0)).isZero();
    assertThat(unexplainedChecksOf(6)).isEqualTo(6);
  }

  @Test
  void aRoundTripOfSecondsSetsNoStandard() {
    for (int i = 0; i < 100; i++) {
      assertThat(unexplainedChecksOf(20)).isEqualTo(20);
    }
  }

  @Test
  void aLongerRouteBecomesTheStandardAfterAMinute() {
    unexplainedChecksOf(0);
    for (int i = 0; i < 120; i++) {
      assertThat(unexplainedChecksOf(4)).isEqualTo(4);
    }
    assertThat(unexplainedChecksOf(4)).isZero();
  }

  /** Makes one round trip, whose echo is awaited at that many checks. */
  private int unexplainedChecksOf(int checks) {
    assertThat(echoes.check()).isTrue();
    int unexplained = 0;
    for (int i = 0; i < checks; i++) {
      assertThat(echoes.check()).isFalse();
      assertThat(echoes.isLate()).isTrue();
      unexplained += echoes.isOnlyFar() ? 0 : 1;
    }
    echoes.heard();
    return unexplained;
  }
}
