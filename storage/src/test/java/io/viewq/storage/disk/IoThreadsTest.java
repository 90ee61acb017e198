package io.viewq.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IoThreadsTest {
  @Test
  void aPoolHasItsThreadsBeforeItsFirstTask() {
    try (IoThreads pools = new IoThreads(_ -> {})) {
      var _ = pools.start("eager", 3);

      assertThat(Thread.getAllStackTraces().keySet())
          .filteredOn(thread -> thread.getName().startsWith("eager-"))
          .hasSize(3);
    }
  }
}
