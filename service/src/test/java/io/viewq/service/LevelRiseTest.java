package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.state.Device;
import io.viewq.state.LogReader;
import io.viewq.state.Ordered;
import io.viewq.state.tasks.LogVersion;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class LevelRiseTest extends GroupScenario {
  @Override
  int level() {
    return 2;
  }

  @Test
  void aNodeThatKnowsOfALevelSendsNoRequestBelowItEvenIfTheSequencerHasNotHeard() {
    b.dispatcher.setLevelSource(() -> 3);
    b.sending = false;

    Client client = b.send(manager.enqueue("x"));
    assertThat(orderTheOnlyMessage()).isInstanceOf(Ordered.Level.class);

    assertThat(orderTheOnlyMessage().version()).isEqualTo(LogVersion.V8);
    assertThat(client.result().getEnqueued().getTasksList()).hasSize(1);
  }

  @Test
  void aNewGroupFirstLogsTheClustersLevelInAVersionThatTheLastReleaseReads() {
    FakeGroup.Node founder = new FakeGroup().atLevel(3).b;
    founder.sending = false;
    founder.send(Device.open("first"));

    assertThat(founder.outbox)
        .map(it -> new LogReader().read(ByteBuffer.wrap(it)))
        .containsExactly(new Ordered.Level(LogVersion.V7, 1, 3));
  }

  private Ordered orderTheOnlyMessage() {
    assertThat(b.outbox).hasSize(1);
    Ordered message = new LogReader().read(ByteBuffer.wrap(b.outbox.element()));
    b.sendOutbox();
    group.settle();
    return message;
  }
}
