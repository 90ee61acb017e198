package io.viewq.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.dispatch.tasks.LogVersion;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class LevelRiseTest extends GroupScenario {
  @Test
  void aNodeThatKnowsOfALevelSendsNoRequestBelowItEvenIfTheSequencerHasNotHeard() {
    b.dispatcher.setLevelSource(() -> 2);
    b.sending = false;

    Client client = b.send(manager.enqueue("x"));
    assertThat(orderTheOnlyMessage()).isInstanceOf(Ordered.Level.class);

    assertThat(orderTheOnlyMessage().version()).isEqualTo(LogVersion.V7);
    assertThat(client.result().getEnqueued().getTasksList()).hasSize(1);
  }

  private Ordered orderTheOnlyMessage() {
    assertThat(b.outbox).hasSize(1);
    Ordered message = LogMessage.decode(ByteBuffer.wrap(b.outbox.element()));
    b.sendOutbox();
    group.settle();
    return message;
  }
}
