package io.viewq.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadTimesTest {
  private final ReadTimes times = new ReadTimes();

  @Test
  void readsCountAsSlowUntilManyHaveBeenQuickAndOneStallDoesNotUndoThat() {
    assertThat(times.areSlow()).isTrue();
    note(500, 50_000);
    assertThat(times.areSlow()).isFalse();
    note(1, 900_000_000);
    assertThat(times.areSlow()).isFalse();
  }

  @Test
  void aFewDozenReadsFromTheDiskMakeThemSlowAgain() {
    note(500, 50_000);
    note(30, 400_000);
    assertThat(times.areSlow()).isTrue();
  }

  private void note(int reads, long nanos) {
    for (int i = 0; i < reads; i++) {
      times.note(nanos);
    }
  }
}
