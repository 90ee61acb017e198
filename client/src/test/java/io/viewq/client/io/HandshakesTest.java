package io.viewq.client.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.client.io.Handshakes.Step;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HandshakesTest {
  @Test
  void thoseThatHaveBegunGoFirstAndSpareOnesLast() throws Exception {
    Handshakes line = new Handshakes(1);
    Semaphore gate = new Semaphore(0);
    BlockingQueue<String> done = new LinkedBlockingQueue<>();
    line.execute(Step.CONTINUE, gate::acquireUninterruptibly);
    line.execute(Step.BEGIN_SPARE, () -> done.add("spare"));
    line.execute(Step.BEGIN_AWAITED, () -> done.add("awaited"));
    line.execute(Step.BEGIN_AWAITED, () -> done.add("awaited later"));
    line.execute(Step.CONTINUE, () -> done.add("begun"));
    gate.release();
    assertThat(List.of(done.take(), done.take(), done.take(), done.take()))
        .containsExactly("begun", "awaited", "awaited later", "spare");
  }
}
