package io.viewq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class HeapTargetTest {
  private static final long MIB = 1 << 20;

  private final HeapTarget target = new HeapTarget(4_000 * MIB);

  @Test
  void itFollowsTheLiveDataUpAndStaysThere() {
    assertThat(target.next(100 * MIB, 0)).isEqualTo(868 * MIB);
    assertThat(target.next(1_000 * MIB, 0)).isEqualTo(1_768 * MIB);
    assertThat(target.next(100 * MIB, 0)).isEqualTo(1_768 * MIB);
  }

  @Test
  void aLastingFloodOfGarbageRaisesItAndOneBurstDoesNot() {
    assertThat(target.next(0, 4_000 * MIB)).isEqualTo(768 * MIB);

    long bytes = 0;
    for (int second = 0; second < 60; second++) {
      bytes = target.next(0, 2_000 * MIB);
    }
    assertThat(bytes).isBetween(950 * MIB, 1_000 * MIB);
  }

  @Test
  void aSmallHeapIsTheLimit() {
    assertThat(new HeapTarget(500 * MIB).next(100 * MIB, 0)).isEqualTo(500 * MIB);
  }
}
