package io.viewq.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ThroughputTest {
  private final Throughput throughput = new Throughput();

  @Test
  void aTrickleIsNeverMuchAndAFloodIsUntilItStops() {
    assertThat(isMuchAfter(100, 15 << 10)).isFalse();
    assertThat(isMuchAfter(3, 300 << 10)).isTrue();
    assertThat(isMuchAfter(10, 0)).isFalse();
  }

  @Test
  void aPeersWordLastsASecond() {
    throughput.heardOfMuch();
    assertThat(isMuchAfter(9, 0)).isFalse();
    assertThat(throughput.deliversMuch()).isTrue();

    assertThat(isMuchAfter(1, 0)).isFalse();
    assertThat(throughput.deliversMuch()).isFalse();
  }

  private boolean isMuchAfter(int checks, int bytesEach) {
    boolean isMuch = false;
    for (int i = 0; i < checks; i++) {
      throughput.received(bytesEach);
      isMuch = throughput.check();
    }
    return isMuch;
  }
}
