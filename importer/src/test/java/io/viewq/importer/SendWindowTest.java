package io.viewq.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  private static final int BATCH_BYTES = 1 << 20;

  private final SendWindow window = new SendWindow();

  @Test
  void onASlowLinkFewBatchesAreSentAtOnce() throws InterruptedException {
    assertThat(batchesInEachRound(Duration.ofSeconds(8))).containsExactly(3, 1, 1, 1, 1, 1);
  }

  @Test
  void onAFastOneTheirNumberGrowsToItsBound() throws InterruptedException {
    assertThat(batchesInEachRound(Duration.ofMillis(10))).containsExactly(3, 6, 12, 24, 32, 32);
  }

  @Test
  void allTheRoomIsToBeHadOnlyOnceEveryBatchIsAnswered() throws InterruptedException {
    assertThat(window.tryTake(1, 1)).isTrue();
    assertThat(window.tryTake(SendWindow.MOST_BYTES, 1)).isFalse();

    window.answered(1, Duration.ofHours(1));

    assertThat(window.tryTake(SendWindow.MOST_BYTES, 1)).isTrue();
  }

  /** The batches of a round share the link, and so are answered together. */
  private List<Integer> batchesInEachRound(Duration perBatch) throws InterruptedException {
    List<Integer> rounds = new ArrayList<>();
    while (rounds.size() < 6) {
      int sent = 0;
      while (window.tryTake(BATCH_BYTES, 1)) {
        sent++;
      }
      for (int i = 0; i < sent; i++) {
        window.answered(BATCH_BYTES, perBatch.multipliedBy(sent));
      }
      rounds.add(sent);
    }
    return rounds;
  }
}
