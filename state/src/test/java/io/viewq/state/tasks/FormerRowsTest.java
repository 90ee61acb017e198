package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.ids;
import static io.viewq.state.tasks.TestBoard.jsonOfBytes;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Checkpoint;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Loads a batch, which goes into runs, onto the rows of release 0.1.0. Its tasks are all in the
 * queue "pick", and each is named for its state.
 */
class FormerRowsTest {
  private static final long HELD_TOKEN = 9;

  private final TestBoard board = new TestBoard(60_000, 1 << 20);

  @BeforeEach
  void open() throws IOException {
    HexFormat hex = HexFormat.of();
    for (String line :
        Files.readAllLines(Path.of("src/test/resources/rows/0.1.0-opened-by-0.4.0.txt"))) {
      if (!line.startsWith("#")) {
        String[] row = line.split(" ", -1);
        board.store.write(
            Checkpoint.ORIGIN,
            changes ->
                changes.put(Table.valueOf(row[0]), hex.parseHex(row[1]), hex.parseHex(row[2])));
      }
    }
    board.nowMillis = 1_000;
    board.open();
  }

  @Test
  void eachIdIsStillTaken() {
    for (String id : List.of("ready", "delayed", "held", "dead", "completed", "cancelled")) {
      EnqueuedTask again = load(task(id)).getFirst();
      assertThat(again.getCreated()).as(id).isFalse();
      assertThat(again.getState()).isEqualTo(board.state(id));
    }
    NewTask.Builder large = task("large").setPayload(jsonOfBytes(1_025));
    assertThat(board.enqueue("pick", large).getFirst().getConflict()).isFalse();
    assertThat(load(large).getFirst().getConflict()).as("in another queue").isTrue();
    assertThat(board.lookUp("completed").getTask().getResult()).isEqualTo(jsonOfBytes(1_025));
  }

  @Test
  void oldAndNewTasksShareTheirLocks() {
    load(
        task("new-taken").setLock("taken"),
        task("new-awaited").setLock("awaited"),
        task("new-later").setLock("later"),
        task("new-left").setLock("left"));
    board.apply(Release.newBuilder().setTask("dead"));
    board.pass(5_001);
    assertThat(ids(board.claim(9, "pick"))).containsExactly("ready", "large", "dead", "delayed");
    assertThat(ids(board.claim(1_000, "lift"))).hasSize(500).noneMatch(id -> id.startsWith("new"));
  }

  @Test
  void aHeldTaskIsInItsZonesIndex() {
    assertThat(board.list("pick", TaskState.CLAIMED, 9))
        .map(TaskInfo::getId)
        .containsExactly("held");
  }

  @Test
  void aHeldTaskKeepsItsTokenItsMarkAndItsLock() {
    assertThat(board.lookUp("held").getTask().getCancelRequested()).isTrue();
    board.apply(Complete.newBuilder().setTask("held").setToken(HELD_TOKEN));

    assertThat(board.queue("outcomes").getReady()).isEqualTo(1);
    assertThat(board.take("pick").getId()).isEqualTo("behind");
  }

  @Test
  void aLargePayloadGoesWithItsTask() {
    byte[] key = Keys.formerPayload(board.zone, "large").bytes();
    assertThat(board.store.get(Table.ROWS, key)).isNotNull();
    board.cancel("large");
    board.writeBack();

    assertThat(board.store.get(Table.ROWS, key)).isNull();
  }

  @Test
  void aCancelledTaskIsReopenedAndAllAreForgottenInTime() {
    board.pass(40_000);
    board.apply(
        Enqueue.newBuilder().setQueue("lift").setReopenCancelled(true).addTasks(task("cancelled")));
    board.apply(completion(board.take("lift")));
    board.restart();
    assertThat(board.state("cancelled")).isEqualTo(TaskState.COMPLETED);

    board.pass(20_001);
    assertThat(load(task("completed"), task("cancelled")))
        .extracting(EnqueuedTask::getCreated)
        .containsExactly(true, false);

    board.pass(120_000);
    board.writeBack();
    assertThat(board.store.contents(Table.FINISHED)).isEmpty();
  }

  /** Puts the tasks in the queue "lift", behind 500 others, and returns their answers. */
  private List<EnqueuedTask> load(NewTask.Builder... tasks) {
    board.enqueue("other", task()); // Until a ticket is drawn, the sender's word does not count.
    List<NewTask.Builder> batch = new ArrayList<>(Collections.nCopies(500, task()));
    batch.addAll(List.of(tasks));
    List<EnqueuedTask> answers = board.enqueue("lift", batch.toArray(NewTask.Builder[]::new));
    board.restart();
    assertThat(board.store.contents(Table.RUNS)).isNotEmpty();
    return answers.subList(500, batch.size());
  }
}
