package io.viewq.lab.office;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.lab.office.FeedLedger.Snapshot;
import io.viewq.lab.stage.EventReader.Event;
import io.viewq.protocol.wire.QueueInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FeedLedgerTest {
  private static final List<Event> EVENTS =
      List.of(
          event(11, "b", "enqueued", null),
          event(11, "c", "enqueued", null),
          event(12, "a", "claimed", "robot"),
          event(13, "a", "requeued", "robot"),
          event(14, "a", "claimed", "robot"),
          event(15, "a", "completed", "robot"),
          event(16, "b", "cancelled", null),
          event(17, "c", "claimed", "robot"));

  @Test
  void aWholeFeedPassesWhateverLiesOutsideTheSnapshots() {
    List<Event> feed = new ArrayList<>(EVENTS);
    feed.addFirst(event(10, "a", "enqueued", null));
    feed.addLast(event(18, "c", "completed", "robot"));

    assertThat(after(feed).complaints()).isEmpty();
    assertThat(after(feed).checked()).isEqualTo(EVENTS.size());
  }

  @Test
  void anyLostEventIsFound() {
    for (Event lost : EVENTS) {
      List<Event> feed = EVENTS.stream().filter(event -> !event.equals(lost)).toList();

      assertThat(after(feed).complaints()).as("without %s", lost).isNotEmpty();
    }
  }

  @Test
  void aRepeatIsFoundEvenIfItTakesThePlaceOfALostEvent() {
    List<Event> feed = new ArrayList<>(EVENTS);
    feed.set(1, feed.getFirst());

    assertThat(after(feed).complaints()).singleElement().asString().contains("repeated");
  }

  private static FeedLedger after(List<Event> feed) {
    QueueInfo.Builder queue = QueueInfo.newBuilder().setQueue("pick");
    FeedLedger ledger = new FeedLedger(at(10, queue.clone().setReady(1)));
    ledger.endAt(at(17, queue.setClaimed(1).setCompleted(1).setCancelled(1)));
    feed.forEach(ledger::read);
    return ledger;
  }

  private static Map<String, Snapshot> at(long position, QueueInfo.Builder queue) {
    return Map.of("wh01-1", new Snapshot(position, List.of(queue.build())));
  }

  private static Event event(long position, String task, String kind, @Nullable String worker) {
    return new Event("wh01-1", task, "pick", kind, "2030-01-31T14:30:00.000Z", position, worker);
  }
}
