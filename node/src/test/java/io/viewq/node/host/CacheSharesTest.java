package io.viewq.node.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class CacheSharesTest {
  private final CacheShares shares = new CacheShares(8_000, new long[] {0, 5_000_000, 0, 0});

  @Test
  void aBusyGroupGetsUpToHalfOnTopOfItsOwnShare() {
    long[] bytes = shares.nextShares(new long[] {100_000, 5_000_000, 0, 0});
    assertThat(bytes[0]).isCloseTo(5_000, within(1L));
    assertThat(bytes).endsWith(1_000, 1_000, 1_000);
    assertThat(Arrays.stream(bytes).sum()).isLessThanOrEqualTo(8_000);
  }

  @Test
  void sharesOutlastALullAndThenEvenOut() {
    long[] positions = {100_000, 5_000_000, 0, 0};
    shares.nextShares(positions);
    assertThat(shares.nextShares(positions)[0]).isGreaterThan(4_900);
    for (int period = 0; period < 60; period++) {
      shares.nextShares(positions);
    }
    assertThat(shares.nextShares(positions)).containsOnly(2_000);
  }
}
