package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.ids;
import static io.viewq.state.tasks.TestBoard.requeueOf;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.GetTag;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TagInfo;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WavesTest {
  private static final long KEEP_MILLIS = 1_600_000;
  private static final long LEASE_MILLIS = 300_001;
  private static final int STEPS_PER_ENTRY = 4;
  private static final Where WAVE = Where.newBuilder().setTag("wave").build();
  private static final Where PICK = Where.newBuilder().setQueue("pick").build();

  private final TestBoard board =
      new TestBoard(KEEP_MILLIS, new EntryLimits(8, 1_024, 4 * STEPS_PER_ENTRY), 20_000);

  static List<Where> wheres() {
    return List.of(WAVE, PICK, WAVE.toBuilder().mergeFrom(PICK).build());
  }

  private void enqueueWave(int tasks) {
    IntStream.range(0, tasks).forEach(n -> board.enqueue("pick", task("t" + n).setTag("wave")));
  }

  private TagInfo wave() {
    return board.read(GetTag.newBuilder().setTag("wave")).getTag();
  }

  private List<String> queues() {
    return board.read(ListQueues.newBuilder()).getQueues().getQueuesList().stream()
        .map(QueueInfo::getQueue)
        .toList();
  }

  private Reply end() {
    board.pass(0);
    return board.ended.getLast();
  }

  @ParameterizedTest
  @MethodSource("wheres")
  void aReleaseSparesWhatHasChangedSinceItBegan(Where where) {
    enqueueWave(41);
    List<ClaimedTask> held = board.claim(40, "pick");
    board.pass(LEASE_MILLIS);
    board.apply(ClaimTask.newBuilder().setTask("t40").setLeaseMs(1));
    assertThat(board.apply(Release.newBuilder().setWhere(where).setState(TaskState.OVERDUE)))
        .isEqualTo(TestBoard.RUNNING);

    board.apply(Extend.newBuilder().setTask("t39").setToken(held.get(39).getToken()).setLeaseMs(1));
    board.apply(requeueOf(held.get(38)));
    board.apply(ClaimTask.newBuilder().setTask("t38").setLeaseMs(1));
    board.nowMillis += 10;

    assertThat(end().getReleased()).isEqualTo(38);
    assertThat(board.list("pick", TaskState.OVERDUE, 9))
        .map(TaskInfo::getId)
        .containsExactlyInAnyOrder("t38", "t39", "t40");
  }

  @ParameterizedTest
  @MethodSource("wheres")
  void aTaskThatDiesAgainIsNotRevivedTwice(Where where) {
    board.apply(Configure.newBuilder().setQueue("pick").setMaxAttempts(1));
    enqueueWave(20);
    board.claim(20, "pick").forEach(claim -> board.apply(requeueOf(claim)));
    board.apply(Release.newBuilder().setWhere(where).setState(TaskState.DEAD).setReason("mended"));

    board.apply(requeueOf(board.take("pick")));

    assertThat(end().getReleased()).isEqualTo(20);
    assertThat(board.state("t0")).isEqualTo(TaskState.DEAD);
    assertThat(board.lookUp("t19").getTask().getReason()).isEqualTo("mended");
  }

  @ParameterizedTest
  @MethodSource("wheres")
  void anUpdateChangesEachTaskOnceAndYieldsToALaterOne(Where where) {
    enqueueWave(20);
    board.worker = "dana";
    board.apply(Update.newBuilder().setWhere(where).setPriority(5));
    board.worker = "robot";

    board.apply(Update.newBuilder().setTask("t19").setPriority(-1));

    assertThat(end().getUpdated()).isEqualTo(20);
    assertThat(board.history("t0")).map(Event::getBy).containsExactly("robot", "dana");
    assertThat(board.history("t19")).map(Event::getBy).containsExactly("robot", "dana", "robot");
    assertThat(board.history("t10")).map(Event::getTag).containsExactly("wave", "wave");
    assertThat(ids(board.claim(3, "pick"))).containsExactly("t19", "t0", "t1");
  }

  @ParameterizedTest
  @MethodSource("wheres")
  void aFasterProducerDoesNotKeepARecallFromEnding(Where where) {
    enqueueWave(20);
    board.apply(Cancel.newBuilder().setWhere(where));
    for (int entry = 0; entry < 8; entry++) {
      IntStream.range(0, 2 * STEPS_PER_ENTRY)
          .forEach(_ -> board.enqueue("pick", task().setTag("wave")));
      board.runTimers();
    }
    assertThat(board.ended).map(it -> it.getRecalled().getCancelled()).containsExactly(20L);
  }

  @Test
  void aRecallSendsEachReplyOnceAndSparesTheReplies() {
    IntStream.range(0, 20).forEach(_ -> board.enqueue("pick", task().setReplyTo("pick")));
    board.apply(Cancel.newBuilder().setWhere(PICK));
    assertThat(end().getRecalled().getCancelled()).isEqualTo(20);
    assertThat(board.claim(99, "pick"))
        .hasSize(20)
        .allMatch(it -> it.getPayload().toStringUtf8().contains("cancelled"));
  }

  @Test
  void aRecallInABackupHoldsAfterTheRestore() {
    enqueueWave(20);
    board.claim(2, "pick");
    board.apply(Cancel.newBuilder().setWhere(WAVE));
    board.restart();
    board.beginEra(1);
    board.restart();

    assertThat(board.state("t19")).isEqualTo(TaskState.CANCELLED);
    end();
    assertThat(wave().getCancelled()).isEqualTo(18);
    assertThat(board.lookUp("t1").getTask().getCancelRequested()).isTrue();
  }

  @Test
  void onlySoManyRunInAZone() {
    List<Reply> replies = new ArrayList<>();
    int most = BulkOperations.MOST_PER_ZONE;
    for (int wave = 0; wave <= most; wave++) {
      String tag = "wave-" + wave;
      IntStream.range(0, 9).forEach(_ -> board.enqueue("pick", task().setTag(tag)));
      board.board.beginEntry();
      replies.add(
          board.applyInThisEntry(
              board.send(Cancel.newBuilder().setWhere(Where.newBuilder().setTag(tag)))));
    }
    assertThat(replies.removeLast()).isNull();
    assertThat(replies).containsOnly(TestBoard.RUNNING);
    assertThat(board.queue("pick").getReady()).isEqualTo(9);
    end();
    assertThat(board.ended).hasSize(most);
  }

  @Test
  void queuesAndTagsAreForgottenOnceTheyHaveBeenIdleWithoutABreak() {
    board.apply(Configure.newBuilder().setQueue("paused").setPaused(true));
    enqueueWave(1);
    board.apply(completion(board.take("pick")));
    board.pass(KEEP_MILLIS / 2);
    board.cancel(board.enqueue("pick", task().setTag("wave")).getFirst().getId());

    board.pass(KEEP_MILLIS);
    assertThat(queues()).containsExactly("paused", "pick");
    assertThat(wave().getCompleted()).isOne();

    board.pass(1_000);
    assertThat(queues()).containsExactly("paused");
    assertThat(wave()).isEqualTo(TagInfo.newBuilder().setTag("wave").build());
  }
}
