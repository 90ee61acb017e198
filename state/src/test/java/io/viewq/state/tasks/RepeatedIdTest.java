package io.viewq.state.tasks;

import static io.viewq.protocol.wire.ErrorCode.STALE_TOKEN;
import static io.viewq.protocol.wire.TaskState.CANCELLED;
import static io.viewq.protocol.wire.TaskState.COMPLETED;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.ids;
import static io.viewq.state.tasks.TestBoard.json;
import static io.viewq.state.tasks.TestBoard.jsonOfBytes;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.NewTask;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RepeatedIdTest {
  private final TestBoard board = new TestBoard(60_000, 1 << 20);

  @Test
  void theAnswerHasTheStateAndOnlyAnUnfinishedTaskConflicts() {
    board.enqueue("pick", task("done"), task("held"), task("gone"), task("late").setDelayMs(5));
    board.apply(completion(board.take("pick")));
    board.take("pick");
    board.cancel("gone");

    assertThat(enqueue(false, task("done"), task("held"), task("gone"), task("late")))
        .containsExactly("COMPLETED", "CLAIMED", "CANCELLED", "DELAYED");
    board.pass(10);
    assertThat(enqueue(false, locked("done"), locked("held"), locked("gone"), locked("late")))
        .containsExactly("COMPLETED", "CLAIMED conflict", "CANCELLED", "READY conflict");
  }

  @Test
  void anIdThatIsRepeatedWithinOneRequestIsComparedWithItsFirstUse() {
    assertThat(
            enqueue(
                false,
                locked("a"),
                locked("a").setPriority(1).setReplyTo("outcomes"),
                task("a"),
                locked("a").setPayload(json("1"))))
        .containsExactly("created", "READY", "READY conflict", "READY conflict");
  }

  @Test
  void payloadsAreComparedByMeaningWhateverTheirSize() {
    for (String text : List.of("é", "é".repeat(50_000))) {
      NewTask.Builder task = task("t" + text.length());
      board.enqueue("pick", task.setPayload(json("{\"a\":1.0,\"b\":\"" + text + "\"}")));
      board.restart();
      String respelled = "{ \"b\": \"" + text.replaceFirst("é", "\\\\u00e9") + "\",\n \"a\": 1.0 }";

      assertThat(enqueue(false, task.setPayload(json(respelled)))).containsExactly("READY");
      assertThat(enqueue(false, task.setPayload(json(respelled.replace("1.0", "1.00")))))
          .containsExactly("READY conflict");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aStoredPayloadIsTheSameHoweverMuchOfItIsSpacing(LogVersion storedBy) {
    board.version = storedBy;
    board.enqueue("pick", task("a").setPayload(json("[" + " ".repeat(100_000) + "1]")));
    board.restart();
    board.version = LogVersion.CURRENT;

    assertThat(enqueue(false, task("a").setPayload(json("[1]")), task("a").setPayload(json("[2]"))))
        .containsExactly("READY", "READY conflict");
  }

  @Test
  void theOrderCountsAmongMembersWithOneNameAndOnlyThere() {
    Function<String, NewTask.Builder> with =
        text -> task("a").setPayload(json(text.replace('\'', '"')));

    assertThat(
            enqueue(
                false,
                with.apply("{'n':1,'m':0,'n':2}"),
                with.apply("{'m':0,'n':1,'n':2}"),
                with.apply("{'n':2,'m':0,'n':1}")))
        .containsExactly("created", "READY", "READY conflict");
  }

  @Test
  void aSmallRequestReadsNoLargePayload() {
    board.enqueue(
        "pick", task("large").setPayload(jsonOfBytes(Limits.PAYLOAD_BYTES)), task("small"));
    board.restart();
    enqueue(false, task("small"));
    board.store.resetCounts();
    enqueue(false, task("small"));
    long getsWithoutAPayload = board.store.gets;
    board.store.resetCounts();

    assertThat(enqueue(false, task("large"))).containsExactly("READY conflict");
    assertThat(board.store.gets).isEqualTo(getsWithoutAPayload);
  }

  @Test
  void onlyACancelledTaskIsReopenedAndNothingOfItRemains() {
    board.enqueue("old", task("done"), locked("a"), task("marked"));
    List<ClaimedTask> claims = board.claim(3, "old");
    board.apply(completion(claims.get(0)));
    board.cancel("a");
    board.apply(TestBoard.requeueOf(claims.get(1)));
    board.cancel("marked");
    assertThat(board.state("a")).isEqualTo(CANCELLED);

    assertThat(enqueue(true, task("done"), task("a"), locked("a"), task("marked"), task("new")))
        .containsExactly("COMPLETED", "created", "READY conflict", "CLAIMED", "created");
    board.restart();
    List<ClaimedTask> reopened = board.claim(9, "pick");
    assertThat(ids(reopened)).containsExactly("a", "new");
    assertThat(reopened.getFirst().getAttempt()).isEqualTo(1);
    assertThat(reopened.getFirst().hasLock()).isFalse();
    assertThat(board.lookUp("a").getTask().getCancelRequested()).isFalse();
    assertThat(board.apply(completion(claims.get(1))).getFailure().getCode())
        .isEqualTo(STALE_TOKEN);
    board.apply(completion(reopened.getFirst()));
    board.restart();
    assertThat(board.state("a")).isEqualTo(COMPLETED);
    assertThat(enqueue(true, task("a"))).containsExactly("COMPLETED");
  }

  private static NewTask.Builder locked(String id) {
    return task(id).setLock("pallet");
  }

  private List<String> enqueue(boolean reopensCancelled, NewTask.Builder... tasks) {
    Enqueue.Builder enqueue =
        Enqueue.newBuilder().setQueue("pick").setReopenCancelled(reopensCancelled);
    List.of(tasks).forEach(enqueue::addTasks);
    return board.apply(enqueue).getEnqueued().getTasksList().stream()
        .map(RepeatedIdTest::gist)
        .toList();
  }

  private static String gist(EnqueuedTask task) {
    assertThat(task.hasState()).isNotEqualTo(task.getCreated());
    return (task.getCreated() ? "created" : task.getState().name())
        + (task.getConflict() ? " conflict" : "");
  }
}
