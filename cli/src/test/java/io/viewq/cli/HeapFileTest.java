package io.viewq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HeapFileTest {
  @Test
  void memoryIsClaimedOnlyWhileHalfOfTheMachinesIsAvailable() {
    assertThat(HeapFile.isHalfAvailable(report(4_000_001))).isTrue();
    assertThat(HeapFile.isHalfAvailable(report(3_999_999))).isFalse();
  }

  private static List<String> report(long availableKib) {
    return List.of(
        "MemTotal:        8000000 kB",
        "MemFree:          100000 kB",
        "MemAvailable:    " + availableKib + " kB");
  }
}
