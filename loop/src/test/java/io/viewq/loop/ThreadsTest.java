package io.viewq.loop;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import org.junit.jupiter.api.Test;

class ThreadsTest {
  @Test
  void eventLoopsHaveTheirThreadsBeforeTheirFirstUse() {
    EventLoopGroup loops = Threads.startLoops("eager", 3);
    try {
      assertThat(Thread.getAllStackTraces().keySet())
          .filteredOn(thread -> thread.getName().startsWith("eager-"))
          .hasSize(3);
    } finally {
      loops.shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly();
    }
  }
}
