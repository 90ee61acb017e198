package io.viewq.state.tasks;

import static io.viewq.protocol.wire.Event.Kind.CLAIMED;
import static io.viewq.protocol.wire.Event.Kind.COMPLETED;
import static io.viewq.protocol.wire.Event.Kind.ENQUEUED;
import static io.viewq.protocol.wire.Event.Kind.OVERDUE;
import static io.viewq.protocol.wire.Event.Kind.REQUEUED;
import static io.viewq.state.tasks.TestBoard.claimOf;
import static io.viewq.state.tasks.TestBoard.completion;
import static io.viewq.state.tasks.TestBoard.jsonOfBytes;
import static io.viewq.state.tasks.TestBoard.requeueOf;
import static io.viewq.state.tasks.TestBoard.task;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.GetHistory;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.rows.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What {@link ModelTest} does not reach: limits, expiry, lost histories and floods. */
class EventsTest {
  private static final long KEEP_MILLIS = 64_000;

  private final TestBoard board = new TestBoard(KEEP_MILLIS, 8 << 20);

  @Test
  void aHistoryHasTheLastHundredEventsThoughTheyAreInManyBlocks() {
    board.apply(Configure.newBuilder().setQueue("pick").setMaxAttempts(99));
    board.enqueue("pick", task("a"));
    for (int round = 0; round < 60; round++) {
      board.apply(requeueOf(board.take("pick")));
      enqueue("other", "round-" + round + "-", 100);
      board.restart();
    }

    List<Event> history = board.history("a");
    assertThat(history).hasSize(100);
    assertThat(history.getFirst().getKind()).isEqualTo(CLAIMED);
    assertThat(history.getFirst().getAttempt()).isEqualTo(11);
    assertThat(history.getLast().getKind()).isEqualTo(REQUEUED);
    assertThat(history.getLast().getAttempt()).isEqualTo(60);
  }

  @Test
  void theStoredRowShowsHowLongEventsWereKept() {
    enqueue("pick", "old-", 1);
    board.pass(KEEP_MILLIS / 2);
    enqueue("pick", "new-", 1);
    board.writeBack();

    assertThat(EventsRow.keptMillis(board.store.get(Table.ROWS, EventsRow.KEY.bytes()), 0))
        .isEqualTo(KEEP_MILLIS / 2);
  }

  @Test
  void eventsAreKeptForTheirTimeAndThenAReaderIsToldWhatItSkips() {
    String start = page("now").getNext();
    enqueue("pick", "old-", 700);
    String afterOld = page("now").getNext();
    board.pass(KEEP_MILLIS);
    enqueue("pick", "new-", 1);
    assertThat(readAll(start)).hasSize(701);

    board.pass(KEEP_MILLIS / 16);
    board.restart();
    Failure gone = read(start).getFailure();
    assertThat(gone.getCode()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
    assertThat(readAll(gone.getNext())).map(Event::getTask).containsExactly("new-0");
    assertThat(readAll(afterOld)).hasSize(1);
    assertThat(readAll(null)).hasSize(1);
    assertThat(board.history("old-699")).isEmpty();
    assertThat(board.store.contents(Table.ARCHIVE)).isEmpty();
  }

  @Test
  void aShorterTimeAppliesAtOnceAlsoToTheEventsFromBeforeIt() {
    board.keepEventsMillis = 86_400_000;
    board.restart();
    enqueue("pick", "before", 1);
    board.keepEventsMillis = 10_000;
    board.restart();
    board.pass(5_000);
    enqueue("pick", "after", 1);

    board.pass(5_001);
    assertThat(readAll(null)).map(Event::getTask).containsExactly("after0");
    board.pass(5_000);
    assertThat(readAll(null)).isEmpty();
  }

  @Test
  void aReaderThatHasMissedNothingIsNeverRefused() {
    enqueue("pick", "a", 256);
    String atEnd = page(null).getNext();
    board.pass(10 * KEEP_MILLIS);
    enqueue("pick", "b", 1);

    assertThat(readAll(atEnd)).map(Event::getTask).containsExactly("b0");
  }

  @Test
  void aForgottenTaskHasItsHistoryAndItsLargeResultForAsLongAsItsEventsAreKept() {
    board.keepEventsMillis = 10 * KEEP_MILLIS;
    board.restart();
    board.enqueue("pick", task("a"));
    board.apply(completion(board.take("pick")).setResult(jsonOfBytes(100_000)));
    board.restart();
    assertThat(board.store.bytesPut).as("one copy of the result").isLessThan(110_000);
    board.pass(9 * KEEP_MILLIS);
    board.restart();

    assertThat(board.lookUp("a").getFailure().getCode()).isEqualTo(ErrorCode.TASK_NOT_FOUND);
    assertThat(board.history("a"))
        .map(Event::getKind)
        .containsExactly(ENQUEUED, CLAIMED, COMPLETED);
    assertThat(readAll(null).getLast().getResult()).isEqualTo(jsonOfBytes(100_000));

    board.pass(2 * KEEP_MILLIS);
    board.restart();
    assertThat(board.read(GetHistory.newBuilder().setTask("a")).getFailure().getCode())
        .isEqualTo(ErrorCode.TASK_NOT_FOUND);
    assertThat(board.store.contents(Table.FINISHED)).isEmpty();
    assertThat(board.store.contents(Table.ARCHIVE)).isEmpty();
    assertThat(board.board.nextTimerMillis()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aCursorThatHasPassedLostEventsIsSentBackToWhereTheHistoriesPart() {
    enqueue("pick", "kept", 3);
    String safe = page(null).getNext();
    board.writeBack();
    enqueue("pick", "lost", 2);
    String beyond = page(safe).getNext();

    board.open();
    board.board.noteEra(0, 7);
    assertThat(read(beyond).getFailure().getNext()).isEqualTo(safe);
    enqueue("pick", "new", 5);
    Failure lost = read(beyond).getFailure();

    assertThat(lost.getCode()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
    assertThat(lost.getMessage()).contains("recovery");
    assertThat(readAll(lost.getNext())).isEqualTo(readAll(safe)).hasSize(5);
  }

  @Test
  void soIsOneFromAClusterThatWasRestoredFromAnOlderOrANewerBackup() {
    enqueue("pick", "monday", 2);
    board.writeBack();
    board.board.noteEra(1, 5);
    enqueue("pick", "first-restore", 9);
    String ofOlder = page(null).getNext();
    board.open();
    enqueue("pick", "tuesday", 3);
    board.writeBack();
    enqueue("pick", "wednesday", 4);
    board.board.noteEra(2, 6);
    enqueue("pick", "second-restore", 1);
    String ofNewer = page(null).getNext();

    board.open();
    board.board.noteEra(3, 7);
    enqueue("pick", "last-restore", 20);

    assertThat(readAll(read(ofOlder).getFailure().getNext())).hasSize(3 + 20);
    assertThat(readAll(read(ofNewer).getFailure().getNext())).hasSize(20);
  }

  @Test
  void aCursorOfAnotherZoneOrOneThatIsCutIsRefused() {
    enqueue("pick", "a", 1);
    String cursor = page(null).getNext();

    for (String wrong : List.of("", "7", cursor.substring(1), cursor.replace("e1", "e1A"))) {
      assertThat(read(wrong).getFailure().getCode()).as(wrong).isEqualTo(ErrorCode.INVALID_REQUEST);
    }
    board.zone = "other";
    assertThat(read(cursor).getFailure().getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void aPageAmongOtherZonesEventsDoesBoundedWork() {
    board.zone = "busy";
    for (int batch = 0; batch < 100; batch++) {
      enqueue("pick", batch + "-", 1_000);
      board.writeBack();
    }
    board.zone = "quiet";
    enqueue("pick", "a", 1);
    board.restart();
    board.store.resetCounts();

    assertThat(page(null).getMore()).isTrue();
    assertThat(board.store.gets).isLessThanOrEqualTo(128);
    assertThat(readAll(null)).map(Event::getTask).containsExactly("a0");
  }

  @Test
  void aFloodOfOverdueTasksGetsOneEventEachAndInEachTasksOrder() {
    int tasks = 3 * OverdueEvents.EVENTS_PER_RUN;
    List<ClaimedTask> held = new ArrayList<>();
    for (int batch = 0; batch < 3; batch++) {
      enqueue("pick", batch + "-", 1_000);
      held.addAll(
          board.apply(claimOf("pick").setMax(1_000).setLeaseMs(5)).getClaims().getTasksList());
    }
    String start = page("now").getNext();
    board.nowMillis += 10;
    board.runTimers();
    assertThat(board.queue("pick").getOverdue()).isEqualTo(tasks);
    assertThat(readAll(start)).hasSize(OverdueEvents.EVENTS_PER_RUN);

    board.apply(completion(held.getLast()));
    board.cancel("2-7");
    board.restart();
    board.pass(0);

    assertThat(readAll(start))
        .filteredOn(event -> event.getKind() == OVERDUE)
        .allMatch(event -> !event.hasBy() && event.getWorker().equals(board.worker))
        .map(Event::getTask)
        .doesNotHaveDuplicates()
        .hasSize(tasks);
    assertThat(board.history(held.getLast().getId()))
        .map(Event::getKind)
        .containsExactly(ENQUEUED, CLAIMED, OVERDUE, COMPLETED);
  }

  @Test
  void theDigestTellsEventsApartThatDifferOnlyInWhoCausedThem() {
    TestBoard other = new TestBoard(KEEP_MILLIS, 8 << 20);
    other.worker = "other";
    for (TestBoard each : List.of(board, other)) {
      each.enqueue("pick", task("a"));
      each.worker = "same";
    }
    assertThat(board.board.eventDigest()).isNotEqualTo(other.board.eventDigest());

    for (TestBoard each : List.of(board, other)) {
      each.enqueue("pick", tasks("b", 1_000));
    }
    assertThat(board.board.eventDigest()).isNotEqualTo(other.board.eventDigest());
  }

  private void enqueue(String queue, String prefix, int count) {
    board.enqueue(queue, tasks(prefix, count));
  }

  private static NewTask.Builder[] tasks(String prefix, int count) {
    NewTask.Builder[] tasks = new NewTask.Builder[count];
    Arrays.setAll(tasks, i -> task(prefix + i));
    return tasks;
  }

  private Reply read(String after) {
    ReadEvents.Builder request = ReadEvents.newBuilder();
    return board.read(after == null ? request : request.setAfter(after));
  }

  private EventPage page(String after) {
    Reply reply = read(after);
    assertThat(reply.hasEvents()).as("%s", reply).isTrue();
    return reply.getEvents();
  }

  private List<Event> readAll(String after) {
    EventPage page = page(after);
    List<Event> events = new ArrayList<>(page.getEventsList());
    while (page.getMore()) {
      page = page(page.getNext());
      events.addAll(page.getEventsList());
    }
    return events;
  }
}
