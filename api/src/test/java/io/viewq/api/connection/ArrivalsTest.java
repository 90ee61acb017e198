package io.viewq.api.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

final class ArrivalsTest {
  /** This loop runs nothing unless it is asked to. */
  private final Arrivals arrivals = new Arrivals(new EmbeddedChannel().eventLoop());

  @Test
  void aQueueIsOverdueOnceItHasLastedEvenIfItsOldestStepHasGone() throws InterruptedException {
    Runnable first = () -> {};
    arrivals.addLast(first);
    Thread.sleep(510);
    arrivals.addFirst(() -> {});
    arrivals.remove(first);
    assertThat(arrivals.isOverdue()).isTrue();

    arrivals.takeAll();
    assertThat(arrivals.isOverdue()).isFalse();
  }
}
