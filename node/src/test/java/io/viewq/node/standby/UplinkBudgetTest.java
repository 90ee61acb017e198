package io.viewq.node.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Clock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class UplinkBudgetTest {
  private static final long RATE = 1_000_000;

  private long nowMillis;
  private final UplinkBudget budget = new UplinkBudget(Clock.following(() -> nowMillis));
  private long entryBytes;
  private long chunkBytes;

  @ParameterizedTest
  @CsvSource({"0, 0", "4000, 400000", "50000, 950000"})
  void entriesGoFirstAndSnapshotsTakeTheRestOfTheRate(int offeredEachStep, long expectedEntryRate) {
    budget.setRate(RATE);
    nowMillis += 3_600_000; // An idle hour saves up no more than a moment does.

    for (int step = 0; step < 10_000; step++) {
      nowMillis += 10;
      entryBytes += offeredEachStep == 0 ? 0 : pull(/* isSnapshot= */ false, offeredEachStep);
      chunkBytes += pull(/* isSnapshot= */ true, 1 << 20);
    }

    assertThat(entryBytes / 100)
        .isBetween(expectedEntryRate * 99 / 100, expectedEntryRate * 101 / 100);
    assertThat((entryBytes + chunkBytes) / 100).isBetween(RATE * 9 / 10, RATE);
  }

  private long pull(boolean isSnapshot, long bytes) {
    if (!budget.allows(isSnapshot)) {
      return 0;
    }
    budget.reserve(isSnapshot, bytes / 3);
    budget.settle(isSnapshot, bytes / 3, bytes);
    return bytes;
  }
}
