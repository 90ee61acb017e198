package io.viewq.state.tasks;

import static io.viewq.rows.RowFuzzer.fuzz;
import static io.viewq.state.tasks.TestBoard.task;

import io.viewq.group.Checkpoint;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.SharedNames;
import io.viewq.rows.Table;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TaskRowsFuzzTest {
  private final TestBoard board = new TestBoard(60_000, 1 << 20);

  @BeforeEach
  void storeEachKindOfRow() {
    board.enqueue("q", task("a").setLock("pallet"), task("b"), task("c"), task("d"));
    board.take("q");
    board.cancel("d");
    board.writeBack();
  }

  @Test
  void tasksQueuesAndIndexPages() {
    fuzzStored(Table.ROWS, Keys.task(board.zone, "a"), Task.CODEC);
    fuzzStored(Table.ROWS, Keys.queue(board.zone, "q"), new TaskQueue.Codec(new SharedNames()));
    fuzzStored(Table.INDEXES, Keys.offered(1), IndexPage.CODEC);
  }

  @Test
  void finishedTasks() {
    byte[] key = Keys.archived(1).bytes();
    fuzz(
        board.store.get(Table.ARCHIVE, key),
        row -> {
          board.store.write(Checkpoint.ORIGIN, changes -> changes.put(Table.ARCHIVE, key, row));
          board.restart();
          board.lookUp("d");
        });
  }

  @Test
  void runs() {
    TestBoard deep = new TestBoard(60_000, 0);
    deep.enqueue("q", task(), task(), task(), task("a").setLock("pallet"), task("b"));
    deep.writeBack();
    fuzz(
        deep.store.get(Table.RUNS, Keys.run(1).bytes()),
        row -> {
          Run run = Run.CODEC.read(Keys.run(1), new RowReader(row));
          IntStream.range(0, run.size()).forEach(run::task);
        });
  }

  @Test
  void rememberedResults() {
    ResultWriter result = new ResultWriter();
    result.begin(9).beginEnqueued(2);
    result.created(Keys.task("z", "a"));
    result.existing(Keys.task("z", "b"), TaskState.DEAD, true);
    fuzz(result.bytes().finish(), StoredResult::decode);

    Task task = new Task(Keys.task("z", "a"), Name.of("q"));
    task.priority = -1;
    task.lock = Name.of("pallet");
    task.enqueuedAtMillis = 1L << 40;
    task.tag = Name.of("wave");
    result.begin(9).beginCompletedWithNext();
    result.add(task, TestBoard.json("{}"), 7, 1_000);
    result.add(task, TestBoard.json("{}"), 8, 1_000);
    result.endGrants();
    fuzz(result.bytes().finish(), StoredResult::decode);

    result.begin(9).other(Reply.newBuilder().setPosition(300).setReplayed(true).build());
    fuzz(result.bytes().finish(), StoredResult::decode);
  }

  private void fuzzStored(Table table, Key key, RowCodec<?> codec) {
    fuzz(board.store.get(table, key.bytes()), row -> codec.read(key, new RowReader(row)));
  }
}
