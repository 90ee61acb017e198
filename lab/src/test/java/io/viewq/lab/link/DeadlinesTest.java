package io.viewq.lab.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeadlinesTest {
  private final EmbeddedChannel thread = new EmbeddedChannel();
  private final AtomicInteger timeouts = new AtomicInteger();

  @BeforeEach
  void allowTwoSeconds() {
    thread.freezeTime();
    new Deadlines(thread.eventLoop()).set(timeouts::incrementAndGet, Duration.ofSeconds(2));
  }

  @Test
  void aDeviceTimesOutOnceAndOnTime() {
    makePasses(190, 10);
    assertThat(timeouts).hasValue(0);
    makePasses(20, 10);
    assertThat(timeouts).hasValue(1);
    makePasses(300, 10);
    assertThat(timeouts).hasValue(1);
  }

  @Test
  void aThreadThatIsBusyTimesNoDeviceOut() {
    makePasses(5, 3_000);

    assertThat(timeouts).hasValue(0);
  }

  private void makePasses(int passes, long eachMillis) {
    for (int i = 0; i < passes; i++) {
      thread.advanceTimeBy(eachMillis, MILLISECONDS);
      thread.runScheduledPendingTasks();
    }
  }
}
