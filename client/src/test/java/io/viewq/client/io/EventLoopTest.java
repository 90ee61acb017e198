package io.viewq.client.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EventLoopTest {
  /** A selector does not wait while its thread's interrupt status is set. */
  @Test
  void anInterruptDoesNotOutlastItsTurn() {
    EventLoop loop = EventLoop.start("interrupted");
    CompletableFuture<Boolean> isInterrupted = new CompletableFuture<>();

    loop.execute(
        () -> {
          Thread thread = Thread.currentThread();
          thread.interrupt();
          loop.schedule(EventLoop.now() + 20, () -> isInterrupted.complete(thread.isInterrupted()));
        });

    assertThat(isInterrupted.join()).isFalse();
    loop.stop();
  }
}
