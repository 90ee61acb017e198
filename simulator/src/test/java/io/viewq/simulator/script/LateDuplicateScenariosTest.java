package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Tuning;
import io.viewq.group.message.Message;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.observe.Operation;
import io.viewq.storage.log.LogLimits;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class LateDuplicateScenariosTest {
  private static final long WINDOW_MILLIS = 1_000;

  private final Scenario story =
      Scenario.founded(
          new Setup(5, 1, Tuning.DEFAULT, LogLimits.TINY, WINDOW_MILLIS, 1 << 20, 1_000, 200, 500));

  @Test
  void aRetryAfterTheWindowIsRefusedByANodeThatStillHasTheOriginalInFlight() {
    Session device = story.openSession("device");
    // The retry meets the original only if C's dispatcher wakes before its replica, by chance.
    for (int round = 0; round < 8; round++) {
      retryLateAtC(device, "later" + round);
      story.runFor(Duration.ofSeconds(1));
    }
    story.finish();
  }

  private void retryLateAtC(Session device, String laterTask) {
    Configure.Builder configure = Configure.newBuilder().setQueue(Queues.PICK).setMaxAttempts(2);
    Operation operation = device.prepare(Write.newBuilder().setConfigure(configure));
    story.send(operation, C);
    story.awaitSent("C multicasts the original", packets().from(C).of(Message.Submit.class));
    story.node(C).setPaused(true);

    story.runFor(Duration.ofMillis(WINDOW_MILLIS + 2_500));
    story.await(device.enqueue(A, laterTask));
    Copy retry = story.send(operation, C);
    story.runFor(Duration.ofMillis(50));
    story.node(C).setPaused(false);

    assertThat(retry.awaitError()).isEqualTo(ErrorCode.OPERATION_EXPIRED);
  }
}
