package io.viewq.group.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayPaceTest {
  private static final int ENTRIES_PER_READ = 500;
  private static final int MISSED = 60_000;

  @ParameterizedTest
  @ValueSource(ints = {0, 45, 5_000})
  void aReplayTakesAboutThreeSecondsWhateverTheLoad(int entriesPerTick) {
    assertThat(ticksToCatchUp(entriesPerTick, /* urgent= */ false)).isBetween(250, 310);
  }

  @Test
  void aReplicaThatTheGroupNeedsIsNotHeldBack() {
    assertThat(ticksToCatchUp(45, /* urgent= */ true)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 30})
  void anAbsenceOfThreeSecondsIsMadeUpWithinOne(int entriesPerTick) {
    assertThat(ticksToCatchUp(300 * entriesPerTick, entriesPerTick, /* urgent= */ false))
        .isBetween(50, 100);
  }

  private static int ticksToCatchUp(int entriesPerTick, boolean urgent) {
    return ticksToCatchUp(MISSED, entriesPerTick, urgent);
  }

  private static int ticksToCatchUp(int missed, int entriesPerTick, boolean urgent) {
    long last = missed;
    long sent = 0;
    ReplayPace pace = new ReplayPace(last);
    int ticks = 0;
    for (; sent < last && ticks < 1_000; ticks++) {
      last += entriesPerTick;
      pace.tick(last, last - sent, urgent);
      for (; sent < last && pace.allowsRead(); sent += ENTRIES_PER_READ) {
        pace.read(ENTRIES_PER_READ);
      }
    }
    return ticks;
  }
}
