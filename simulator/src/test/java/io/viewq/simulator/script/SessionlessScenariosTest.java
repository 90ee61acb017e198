package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.E;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.GetHistory;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.observe.Operation;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A webhook sends an enqueue without an operation ID, loses its node, and sends it to another. */
final class SessionlessScenariosTest extends DeviceStory {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsTaskIsAddedOnce(boolean wasOrdered) {
    story.dismissCheckers(); // They follow writes by their IDs.
    Enqueue.Builder tasks =
        Enqueue.newBuilder().setQueue(Queues.PICK).addTasks(Session.newTask("x"));
    Operation enqueue =
        story.prepare(Request.newBuilder().setWrite(Write.newBuilder().setEnqueue(tasks)));
    if (!wasOrdered) {
      story.partition(A, E);
    }
    story.send(enqueue, E);
    story.runFor(Duration.ofMillis(20));
    story.reboot(A, E);
    story.runFor(Duration.ofSeconds(5));

    EnqueuedTask repeat = story.send(enqueue, C).await().getEnqueued().getTasks(0);

    assertThat(repeat.getCreated()).isEqualTo(!wasOrdered);
    assertThat(repeat.getConflict()).isFalse();
    Request.Builder history =
        Request.newBuilder().setGetHistory(GetHistory.newBuilder().setTask("x"));
    assertThat(story.await(story.call(C, history)).getHistory().getEventsList()).hasSize(1);
  }
}
