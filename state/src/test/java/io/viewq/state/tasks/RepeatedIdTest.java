package io.viewq.state.tasks;

import static io.viewq.protocol.wire.ErrorCode.STALE_TOKEN;
import static io.viewq.protocol.wire.TaskState.CANCELLED;
import static io.viewq.protocol.wire.TaskState.COMPLETED;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.ids;
import static io.viewq.state.tasks.TestBoard.json;
import static io.viewq.state.tasks.TestBoard.jsonOfBytes;
import static io.viewq.state.tasks.TestBoard.requeueOf;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.state.hashing.JsonMeaning;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatedIdTest {
  /** Each makes other work of the {@link #wholeTask}. */
  private static final Map<String, UnaryOperator<NewTask.Builder>> CHANGES =
      Map.of(
          "payload",
          task -> task.setPayload(json("2")),
          "lock",
          NewTask.Builder::clearLock,
          "locks",
          task -> task.addLocks(task.getLock()).addLocks("aisle").clearLock(),
          "tag",
          task -> task.setTag("other"),
          "reply_to",
          NewTask.Builder::clearReplyTo,
          "after",
          task -> task.addAfter("b"),
          "on_cancelled",
          task -> task.setOnCancelled(OnCancelled.CONTINUE),
          "delay_ms",
          task -> task.setDelayMs(11));

  private final TestBoard board = new TestBoard(60_000, 1 << 20);

  @Test
  void anUnfinishedTaskDiffersFromARepeatWithTheSameDigest() {
    Map<Integer, Integer> byDigest = new HashMap<>();
    int later = 0;
    Integer earlier = null;
    while (earlier == null) {
      later++;
      earlier = byDigest.put(RepeatCheck.digestOf(JsonMeaning.of(json("" + later)), null), later);
    }
    board.enqueue("pick", task("a").setPayload(json("" + earlier)));

    assertThat(board.enqueue("pick", task("a").setPayload(json("" + later))))
        .allMatch(EnqueuedTask::getConflict);
  }

  @Test
  void theAnswerHasTheStateAndWhetherTheTaskDiffers() {
    board.enqueue("pick", task("done"), task("held"), task("gone"), task("late").setDelayMs(5));
    board.apply(completion(board.take("pick")));
    board.take("pick");
    board.cancel("gone");

    assertThat(enqueue(false, task("done"), task("held"), task("gone"), task("late")))
        .containsExactly("COMPLETED", "CLAIMED", "CANCELLED", "DELAYED");
    board.pass(10);
    assertThat(enqueue(false, locked("done"), locked("held"), locked("gone"), locked("late")))
        .containsExactly(
            "COMPLETED conflict", "CLAIMED conflict", "CANCELLED conflict", "READY conflict");
    board.version = LogVersion.V7;
    assertThat(enqueue(false, locked("done"), locked("held"), locked("gone"), locked("late")))
        .containsExactly("COMPLETED", "CLAIMED conflict", "CANCELLED", "READY conflict");
  }

  /** A new field of a task must be added here, to one list or the other. */
  @Test
  void everyFieldIsJudged() {
    assertThat(List.of(NewTask.class.getFields()))
        .map(field -> field.getName().toLowerCase(Locale.ROOT))
        .filteredOn(name -> name.endsWith("_field_number"))
        .map(name -> name.replace("_field_number", ""))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(CHANGES.keySet().stream(), Stream.of("id", "priority")).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5_000})
  void aRepeatIsJudgedAlikeThroughATasksWholeLife(int payloadBytes) {
    board.enqueue("first", task("a"), task("b"));
    NewTask whole = wholeTask().setPayload(jsonOfBytes(payloadBytes)).build();
    board.enqueue("pick", whole.toBuilder());
    List<Runnable> life =
        List.of(
            () -> {},
            () -> board.apply(Update.newBuilder().setTask("t").setQueue("rush").setPriority(-1)),
            () -> board.apply(completion(board.take("first"))),
            () -> board.pass(11),
            () ->
                board.apply(
                    Update.newBuilder().setWhere(Where.newBuilder().setTag("w")).setQueue("slow")),
            () -> board.apply(requeueOf(board.take("slow")).setPriority(7).setDelayMs(99)),
            () -> board.pass(100),
            () -> board.apply(requeueOf(board.take("slow")).setDead(true)),
            () -> board.apply(Release.newBuilder().setTask("t")),
            () -> board.apply(completion(board.take("slow"))));

    for (Runnable stage : life) {
      stage.run();
      board.restart();

      assertThat(conflicts("pick", whole.toBuilder())).isFalse();
      assertThat(conflicts("pick", whole.toBuilder().setPriority(9).setDelayMs(3))).isFalse();
      assertThat(conflicts("pick", whole.toBuilder().addAfter("a"))).isFalse();
      assertThat(conflicts(board.lookUp("t").getTask().getQueue(), whole.toBuilder())).isFalse();
      assertThat(conflicts("other", whole.toBuilder())).isTrue();
      CHANGES.forEach(
          (field, change) ->
              assertThat(conflicts("pick", change.apply(whole.toBuilder()))).as(field).isTrue());
    }
    assertThat(board.state("t")).isEqualTo(COMPLETED);
  }

  @Test
  void aRepeatMayLeaveOutOnlyTheStepsThatAreCompleted() {
    board.enqueue("first", task("a"), task("b"));
    board.enqueue("pick", task("t").addAfter("a").addAfter("b"));
    assertThat(conflicts("pick", task("t").addAfter("b").addAfter("a"))).isFalse();
    assertThat(conflicts("pick", task("t").addAfter("b"))).isTrue();

    board.apply(completion(board.take("first")));

    assertThat(conflicts("pick", task("t").addAfter("b"))).isFalse();
    assertThat(conflicts("pick", task("t"))).isTrue();
  }

  @Test
  void anOrderThatGainsALineInOneRequestConflicts() {
    enqueue(false, task("line-1"), task("pack").addAfter("line-1"));

    assertThat(
            enqueue(
                false,
                task("line-1"),
                task("line-2"),
                task("pack").addAfter("line-1").addAfter("line-2")))
        .containsExactly("READY", "created", "BLOCKED conflict");
  }

  @Test
  void aTaskFromLevel2IsJudgedByWhatItsRowHas() {
    board.version = LogVersion.V7;
    board.enqueue("first", task("a"), task("b"));
    board.enqueue("pick", wholeTask());
    board.version = LogVersion.V8;
    Set<String> unknown = Set.of("delay_ms");
    List<Runnable> life =
        List.of(
            () -> {},
            () -> board.apply(Update.newBuilder().setTask("t").setQueue("rush")),
            () -> board.apply(completion(board.take("first"))),
            () -> board.pass(11),
            () -> board.apply(completion(board.take("rush"))));

    for (Runnable stage : life) {
      stage.run();
      board.restart();

      assertThat(conflicts("pick", wholeTask())).isFalse();
      assertThat(conflicts("other", wholeTask())).isTrue();
      CHANGES.forEach(
          (field, change) ->
              assertThat(conflicts("pick", change.apply(wholeTask())))
                  .as(field)
                  .isEqualTo(!unknown.contains(field)));
    }
  }

  @Test
  void oneThatFinishedAtLevel2HasLostItsPayload() {
    board.version = LogVersion.V7;
    board.enqueue("pick", task("a"), task("t").addAfter("a").setLock("pallet"));
    board.apply(completion(board.take("pick")));
    board.apply(completion(board.take("pick")));
    board.version = LogVersion.V8;

    assertThat(conflicts("pick", locked("t").addAfter("a").setPayload(json("2")))).isFalse();
    assertThat(conflicts("pick", task("t").addAfter("a"))).isTrue();
    assertThat(conflicts("other", locked("t"))).isTrue();
  }

  /** It is stored, so it can never change. */
  @Test
  void theDigestIsThatOfEarlierBuilds() {
    assertThat(digestOf(task("t").build())).isEqualTo(-2051808815);
    assertThat(digestOf(wholeTask().build())).isEqualTo(1071988900);
  }

  @Test
  void anIdThatIsRepeatedWithinOneRequestIsComparedWithItsFirstUse() {
    assertThat(
            enqueue(
                false,
                locked("a"),
                locked("a").setPriority(1),
                locked("a").setReplyTo("outcomes"),
                task("a"),
                locked("a").setPayload(json("1"))))
        .containsExactly("created", "READY", "READY conflict", "READY conflict", "READY conflict");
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
    board.enqueue("pick", task("done"), locked("a"), task("marked"));
    List<ClaimedTask> claims = board.claim(3, "pick");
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

  private static NewTask.Builder wholeTask() {
    return locked("t").setTag("w").setReplyTo("outcomes").addAfter("a").setDelayMs(10);
  }

  private boolean conflicts(String queue, NewTask.Builder task) {
    EnqueuedTask answer = board.enqueue(queue, task).getFirst();
    assertThat(answer.getCreated()).isFalse();
    return answer.getConflict();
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

  private static int digestOf(NewTask task) {
    return RepeatCheck.digestOf(
        JsonMeaning.of(task.getPayload()), task.hasReplyTo() ? task.getReplyTo() : null);
  }
}
