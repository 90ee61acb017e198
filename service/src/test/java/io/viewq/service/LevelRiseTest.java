package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Label;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.state.LogMessage;
import io.viewq.state.Ordered;
import io.viewq.state.tasks.LogVersion;
import java.nio.ByteBuffer;
import java.util.List;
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

  @Test
  void aFieldOfTheSecondLevelIsRefusedUntilThen() {
    Where counted = Where.newBuilder().setQueue("pick").setArrivals(0).build();
    Enqueue labelled =
        Enqueue.newBuilder()
            .setQueue("pick")
            .setLabel(Label.getDefaultInstance())
            .addTasks(NewTask.newBuilder().setPayload(ByteString.copyFromUtf8("1")))
            .build();
    List<Request> requests =
        List.of(
            manager.next(Write.newBuilder().setCancel(Cancel.newBuilder().setWhere(counted))),
            manager.next(Write.newBuilder().setEnqueue(labelled)));

    for (Request request : requests) {
      assertThat(settled(request).getFailure().getMessage()).contains("level 2");
    }

    b.dispatcher.setLevelSource(() -> 2);
    for (Request request : requests) {
      assertThat(settled(request).hasFailure()).isFalse();
    }
  }

  private Reply settled(Request request) {
    Client client = b.send(request);
    group.settle();
    return client.answer();
  }

  private Ordered orderTheOnlyMessage() {
    assertThat(b.outbox).hasSize(1);
    Ordered message = LogMessage.decode(ByteBuffer.wrap(b.outbox.element()));
    b.sendOutbox();
    group.settle();
    return message;
  }
}
