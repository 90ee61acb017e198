package io.viewq.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class IoLoopBeatTest {
  @Test
  void noWakeUpBringsAPassForwardAndNoTaskIsLost() {
    CompletableFuture<Void> ran = new CompletableFuture<>();
    try (IoLoop loop = new IoLoop("test", ran::completeExceptionally)) {
      long beatNanos = System.nanoTime() + MILLISECONDS.toNanos(500);
      loop.setBeat(() -> Math.max(0, beatNanos - System.nanoTime()));
      loop.start();
      loop.inNextPass(() -> loop.inNextPass(() -> ran.complete(null)));
      for (long passes = 0; beatNanos - System.nanoTime() > 0; passes = loop.progress()) {
        // The system may end a sleep early, but seldom does.
        assertThat(passes).isLessThan(10);
        loop.wake();
        LockSupport.parkNanos(100_000);
      }
      ran.join();
    }
  }
}
