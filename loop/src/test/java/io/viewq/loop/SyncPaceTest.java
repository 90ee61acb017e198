package io.viewq.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SyncPaceTest {
  private long intervalNanos;
  private long nowNanos = Long.MAX_VALUE - 100;
  private final List<Long> delays = new ArrayList<>();
  private final SyncPace pace = new SyncPace(() -> intervalNanos, () -> nowNanos, delays::add);

  @Test
  void aNodeThatReadsItsClientsAtOnceSyncsAtOnce() {
    assertThat(List.of(pace.tryBegin(), pace.tryBegin())).containsOnly(true);
    assertThat(delays).isEmpty();
  }

  @Test
  void aBusyOneWaitsOutAQuarterOfAnIntervalAndIsWokenThen() {
    intervalNanos = 2_000;
    assertThat(pace.tryBegin()).isTrue();

    nowNanos += 200;
    assertThat(pace.tryBegin()).isFalse();
    assertThat(delays).containsExactly(300L);

    nowNanos += 300;
    assertThat(pace.tryBegin()).isTrue();
  }
}
