package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.GetHistory;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.Device;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.validation.ValidRequest;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionlessEnqueueTest extends GroupScenario {
  static Request sessionless(Request write) {
    return Device.edit(write, it -> it.clearSession().clearSeq().clearAfter());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1_000})
  void ofCopiesThatAreInFlightAtOnceOnlyOneAddsTheTasks(int tasks) {
    Request enqueue =
        sessionless(
            manager.enqueue(
                IntStream.range(0, tasks).mapToObj(n -> "t" + n).toArray(String[]::new)));
    a.sending = false;
    b.sending = false;
    List<Client> copies = List.of(a.send(enqueue), a.send(enqueue), b.send(enqueue));
    a.sending = true;
    b.sending = true;
    group.pass(1_000);

    assertThat(copies)
        .map(
            it ->
                it.result().getEnqueued().getTasksList().stream()
                    .filter(EnqueuedTask::getCreated)
                    .count())
        .containsExactlyInAnyOrder((long) tasks, 0L, 0L);
  }

  @Test
  void aRepeatAddsNothingLongAfterTheRetryWindow() {
    Request enqueue = sessionless(manager.enqueue("x"));
    a.send(enqueue);
    a.send(robot.completeAndClaim(a.send(robot.claim()).tasks().getFirst()));
    group.pass(2 * FakeGroup.RETRY_WINDOW_MILLIS);

    assertThat(c.send(enqueue).result().getEnqueued().getTasks(0).getState())
        .isEqualTo(TaskState.COMPLETED);
  }

  @Test
  void itsEventsNameTheWorkerOfItsToken() {
    a.send(sessionless(manager.enqueue("x")).toBuilder().setActingAs("shop").build());
    a.send(sessionless(manager.enqueue("y")));

    assertThat(firstEventOf("x").getBy()).isEqualTo("shop");
    assertThat(firstEventOf("y").hasBy()).isFalse();
  }

  @Test
  void aRevokedTokenAddsNothing() {
    RevocationsTest.Directory directory = new RevocationsTest.Directory();
    directory.known = RevokedTokens.of(LongStream.of(11));
    a.dispatcher.setRevocationSource(directory);
    group.pass(10 * Dispatcher.TICK_MILLIS);
    Request.Builder enqueue = sessionless(manager.enqueue("x")).toBuilder();

    assertThat(b.send(enqueue.setBearer(Bearer.newBuilder().setToken(11)).build()).error())
        .isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(
            b.send(enqueue.setBearer(Bearer.newBuilder().setToken(12)).build())
                .result()
                .getEnqueued()
                .getTasks(0)
                .getCreated())
        .isTrue();
  }

  @Test
  void whatARepeatCouldDoTwiceIsRefused() {
    Request enqueue = sessionless(manager.enqueue("x", "y"));
    List<Request> unsafe =
        List.of(
            Device.edit(
                enqueue, it -> it.setEnqueue(it.getEnqueue().toBuilder().setReopenCancelled(true))),
            Device.edit(
                enqueue,
                it ->
                    it.setEnqueue(
                        it.getEnqueue().toBuilder()
                            .setTasks(1, it.getEnqueue().getTasks(1).toBuilder().clearId()))),
            sessionless(robot.claim()));

    for (Request request : unsafe) {
      assertThatThrownBy(() -> ValidRequest.of(request)).hasMessageContaining("operation ID");
    }
  }

  private Event firstEventOf(String task) {
    Request.Builder read = Device.getTask(task).toBuilder();
    return a.send(read.setGetHistory(GetHistory.newBuilder().setTask(task)).build())
        .result()
        .getHistory()
        .getEvents(0);
  }
}
