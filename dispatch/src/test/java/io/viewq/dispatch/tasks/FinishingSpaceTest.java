package io.viewq.dispatch.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.dispatch.store.Cursor;
import io.viewq.dispatch.store.Table;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Where;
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
