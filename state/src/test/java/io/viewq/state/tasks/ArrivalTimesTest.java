package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.requeueOf;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.GetTag;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TagInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An operation that says what its sender counted covers no task that has come since. */
class ArrivalTimesTest {
  private static final Where PICK = Where.newBuilder().setQueue("pick").build();

  private final TestBoard board = new TestBoard(1_000_000, new EntryLimits(8, 1_024, 16), 20_000);

  static List<Where> wheres() {
    return List.of(PICK, Where.newBuilder().setTag("wave").build());
  }

  @ParameterizedTest
  @MethodSource("wheres")
  void aNewcomerStopsARecallThoughAnotherTaskHasLeft(Where where) {
    board.enqueue("other", task("first"));
    board.enqueue("pick", task("old").setTag("wave"));
    Where counted = withArrivals(where);
    board.cancel("old");
    board.enqueue("pick", task("new").setTag("wave").addAfter("first"));
    board.restart();

    assertRefused(recall(counted));
    assertThat(board.state("new")).isEqualTo(TaskState.BLOCKED);
    recall(withArrivals(where));
    assertThat(board.state("new")).isEqualTo(TaskState.CANCELLED);
  }

  @ParameterizedTest
  @MethodSource("wheres")
  void aFurtherDeathStopsARelease(Where where) {
    board.enqueue("pick", task("a").setTag("wave"), task("b").setTag("wave"));
    board.apply(requeueOf(board.take("pick")).setDead(true));
    long deaths = read(board, where).getDeaths();
    board.cancel("a");
    board.apply(requeueOf(board.take("pick")).setDead(true));
    board.restart();
    Release.Builder release = Release.newBuilder().setState(TaskState.DEAD);

    assertRefused(board.apply(release.setWhere(where.toBuilder().setDeaths(deaths))));
    assertThat(board.state("b")).isEqualTo(TaskState.DEAD);
    board.apply(release.setWhere(where.toBuilder().setDeaths(read(board, where).getDeaths())));
    assertThat(board.state("b")).isEqualTo(TaskState.READY);
  }

  @Test
  void tasksThatAnUpdateHasYetToBringStopARecall() {
    IntStream.range(0, 20).forEach(n -> board.enqueue("other", task("t" + n)));
    Where other = Where.newBuilder().setQueue("other").build();
    assertThat(board.apply(Update.newBuilder().setWhere(other).setQueue("pick")))
        .isEqualTo(TestBoard.RUNNING);
    Where moved = withArrivals(PICK);

    assertRefused(recall(moved));
    board.pass(0);
    assertRefused(recall(moved));
    recall(withArrivals(PICK));
    assertThat(board.queue("pick").getCancelled()).isEqualTo(20);
  }

  @ParameterizedTest
  @MethodSource("wheres")
  void soDoAsManyNewcomersAfterTheNameWasForgotten(Where where) {
    board.enqueue("pick", task("old").setTag("wave"));
    Where counted = withArrivals(where);
    board.cancel("old");
    board.pass(2_000_000);
    assertThat(read(board, where).getArrivals()).isZero();
    Reply ofNone = recall(counted);

    board.enqueue("pick", task("new").setTag("wave"));

    assertRefused(recall(counted));
    assertThat(ofNone.hasRecalled()).isTrue();
  }

  @ParameterizedTest
  @MethodSource("wheres")
  void andAsManyAfterARestore(Where where) {
    TestBoard lost = new TestBoard(1_000_000, 20_000);
    lost.enqueue("pick", task("old").setTag("wave"));
    Where counted = read(lost, where);

    board.board.skipTokensTo(1 << 20);
    board.enqueue("pick", task("new").setTag("wave"));

    assertRefused(recall(counted));
  }

  private Where withArrivals(Where where) {
    return read(board, where).toBuilder().clearDeaths().build();
  }

  /** Adds what a read of its tag or queue gives. */
  private static Where read(TestBoard board, Where where) {
    Request.Builder request = Request.newBuilder().setZone(board.zone).setWithEpisodes(true);
    if (where.hasTag()) {
      request.setGetTag(GetTag.newBuilder().setTag(where.getTag()));
      TagInfo tag = board.board.read(request.build(), board.nowMillis).getTag();
      return where.toBuilder().setArrivals(tag.getArrivals()).setDeaths(tag.getDeaths()).build();
    }
    request.setGetQueue(GetQueue.newBuilder().setQueue(where.getQueue()));
    QueueInfo queue = board.board.read(request.build(), board.nowMillis).getQueue();
    return where.toBuilder().setArrivals(queue.getArrivals()).setDeaths(queue.getDeaths()).build();
  }

  private Reply recall(Where where) {
    return board.apply(Cancel.newBuilder().setWhere(where));
  }

  private static void assertRefused(Reply reply) {
    assertThat(reply.getFailure().getCode()).isEqualTo(ErrorCode.TASK_UNAVAILABLE);
  }
}
