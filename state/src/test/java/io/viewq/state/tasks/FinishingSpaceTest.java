package io.viewq.state.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Checkpoint;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Where;
import io.viewq.rows.Cursor;
import io.viewq.rows.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FinishingSpaceTest {
  private static final int TASKS = 300;

  private final TestBoard board = new TestBoard(86_400_000, 1 << 20);

  @ParameterizedTest
  @CsvSource({
    "4,false,false",
    "36,false,false",
    "200,false,false",
    "4,true,false",
    "200,true,false",
    "4,true,true",
    "200,true,true"
  })
  void finishingEveryTaskLeavesNoMoreThanWasKeptForIt(
      int nameBytes, boolean replies, boolean isRecalled) {
    for (int i = 0; i < TASKS; i++) {
      NewTask.Builder task = named(i, nameBytes);
      board.enqueue("q", replies ? task.setReplyTo("replies") : task);
    }
    long keptBytes = board.store.finishingBytes;
    long bytesBefore = archivedBytes();

    if (isRecalled) {
      board.apply(Cancel.newBuilder().setWhere(Where.newBuilder().setQueue("q")));
      board.pass(1);
    }
    drain("q");
    drain("replies");

    assertThat(board.board.taskCount()).isZero();
    assertThat(board.store.finishingBytes).isZero();
    assertThat(archivedBytes() - bytesBefore).isBetween(keptBytes / 3, keptBytes);
  }

  @Test
  void theSumOutlastsARestart() {
    board.enqueue("q", named(0, 200));
    long bytesOfOne = board.store.finishingBytes;
    board.enqueue("other", named(1, 200));

    board.restart();
    assertThat(board.store.finishingBytes)
        .isEqualTo(2 * bytesOfOne)
        .isEqualTo(board.store.promisedBytes);
    drain("other");
    assertThat(board.store.finishingBytes).isEqualTo(bytesOfOne);
  }

  @Test
  void soDoesThatOfTheLargePayloads() {
    board.enqueue("q", named(0, 4).setPayload(TestBoard.jsonOfBytes(200_000)));
    board.enqueue("other", named(1, 4).setPayload(TestBoard.jsonOfBytes(5_000)));
    board.restart();
    assertThat(board.store.payloadBytes).isEqualTo(205_000);

    drain("q");
    assertThat(board.store.payloadBytes).isEqualTo(5_000);
  }

  @Test
  void aSumThatAnEarlierReleaseHasOutdatedIsNotBelieved() {
    board.enqueue("q", named(0, 200), named(1, 200));
    board.writeBack();
    byte[] outdated = board.store.get(Table.ROWS, Keys.FINISHING_SPACE.bytes());
    drain("q");
    board.enqueue("q", named(2, 20), named(3, 20));
    long trueBytes = board.store.finishingBytes;
    board.writeBack();
    board.store.write(
        Checkpoint.ORIGIN, it -> it.put(Table.ROWS, Keys.FINISHING_SPACE.bytes(), outdated));

    board.open();
    assertThat(board.store.finishingBytes).isBetween(trueBytes / 2, trueBytes);
    assertThat(board.store.promisedBytes).isZero();
    drain("q");
    assertThat(board.store.finishingBytes).isZero();
  }

  private static NewTask.Builder named(int number, int bytes) {
    String name = "n".repeat(bytes - 4) + (1_000 + number);
    return TestBoard.task(name).setLock(name).setTag(name);
  }

  private void drain(String queue) {
    for (ClaimedTask task : board.claim(TASKS, queue)) {
      board.apply(
          TestBoard.completion(task)
              .setResult(TestBoard.jsonOfBytes(FinishingSpace.SLIGHT_TEXT_BYTES)));
    }
  }

  private long archivedBytes() {
    board.writeBack();
    long bytes = 0;
    try (Cursor rows = board.store.scan(Table.ARCHIVE, new byte[0], new byte[] {-1})) {
      while (rows.next()) {
        bytes += rows.key().length + rows.value().length;
      }
    }
    return bytes;
  }
}
