package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.ids;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.NewTask;
import io.viewq.rows.Table;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentKeysTest {
  private final TestBoard board = new TestBoard(60_000, 1 << 20);
  private byte[] sent;

  @BeforeEach
  void sendAnEnqueueWhoseIdIsFree() {
    board.enqueue("pick", task("earlier"));
    sent = board.send(Enqueue.newBuilder().setQueue("pick").addTasks(task("x")));
  }

  @Test
  void nobodyLooksItUpAgain() {
    board.enqueue("pick", task("another"));
    board.writeBack();
    board.store.resetCounts();

    assertThat(creates()).isTrue();
    assertThat(board.store.gets).isZero();
  }

  @Test
  void theFiltersGrowToReachBackAsFarAsSendersLag() {
    Queue<byte[]> inFlight = new ArrayDeque<>();
    for (int i = 0; i < 12_000; i++) {

      inFlight.add(board.send(Enqueue.newBuilder().setQueue("pick").addTasks(task("load-" + i))));
      if (inFlight.size() > 3_000) {
        board.apply(inFlight.remove());
      }
    }
    Tables tables = board.board.tables();
    long ticket = tables.ledger().lastTicket() - 3_000;

    assertThat(IntStream.range(0, 100))
        .filteredOn(i -> tables.recentKeys().isNoneSince(ticket, Keys.task(board.zone, "new-" + i)))
        .hasSizeGreaterThan(90);
  }

  @Test
  void aCopyOfTheMessageFindsItTaken() {
    assertThat(creates()).isTrue();
    assertThat(creates()).isFalse();
  }

  @Test
  void aTaskThatCameAndWentMeanwhileKeepsIt() {
    board.enqueue("pick", task("x"));
    board.cancel("x");
    board.writeBack();

    assertThat(creates()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {20_000, 40_000})
  void aTaskKeepsItHoweverManyHaveBeenCreatedSince(int others) {
    board.enqueue("pick", task("x"));
    for (int left = others; left > 0; left -= 1_000) {
      board.enqueue("pick", Collections.nCopies(1_000, task()).toArray(NewTask.Builder[]::new));
    }

    assertThat(creates()).isFalse();
  }

  @Test
  void aReplicaThatRestartedMeanwhileLooksItUp() {
    board.enqueue("pick", task("x"));
    board.restart();

    assertThat(creates()).isFalse();
  }

  @Test
  void whatWasSeenInAHistoryThatIsLostDoesNotCount() {
    TestBoard recovered = new TestBoard(60_000, 1 << 20);
    recovered.enqueue("pick", task("x"));
    recovered.board.skipTokensTo(1_000);

    assertThat(recovered.apply(sent).getEnqueued().getTasks(0).getCreated()).isFalse();
  }

  @Test
  void aLostHistoryDoesNotHideATaskThatFinishedBeforeItsTicket() {
    TestBoard recovered = new TestBoard(60_000, 1 << 20);
    recovered.enqueue("pick", task("x"));
    recovered.cancel("x");
    recovered.writeBack();
    recovered.board.skipTokensTo(0);

    assertThat(recovered.apply(sent).getEnqueued().getTasks(0).getCreated()).isFalse();
  }

  @Test
  void aLostHistoryDoesNotHideALockThatIsInARun() {
    board.enqueue("pick", task(), task());
    byte[] locked =
        board.send(Enqueue.newBuilder().setQueue("lift").addTasks(task("rival").setLock("pallet")));
    TestBoard recovered = new TestBoard(60_000, 0);
    recovered.enqueue("pick", task("a"), task("b"), task("first").setLock("pallet"));
    recovered.writeBack();
    assertThat(recovered.store.contents(Table.RUNS)).hasSize(1);
    recovered.board.skipTokensTo(1_000);
    recovered.apply(locked);
    recovered.writeBack();

    assertThat(recovered.store.contents(Table.RUNS)).isEmpty();
    assertThat(ids(recovered.claim(1, "lift"))).containsExactly("rival");
    assertThat(ids(recovered.claim(9, "pick"))).doesNotContain("first");
  }

  @Test
  void aBatchDoesNotTakeAHeldLockForUnused() {
    board.enqueue("lift", task("holder").setLock("pallet"));
    board.take("lift");
    var batch =
        List.of(
            new UnusedIdsHint.Names("free", "other"), new UnusedIdsHint.Names("rival", "pallet"));

    assertThat(board.board.checkNovelty(board.zone, batch, 0).unusedLocks().stream())
        .containsExactly(0);
  }

  private boolean creates() {
    return board.apply(sent).getEnqueued().getTasks(0).getCreated();
  }
}
