package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Request;
import io.viewq.state.Device;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FeedsTest extends GroupScenario {
  @Test
  void anyReplicaGoesOnFromACursorAndAnEventHasItsOperationsPosition() {
    long position = a.send(manager.enqueue("x", "y")).result().getPosition();
    EventPage first =
        b.send(feed(Device.ZONE, ReadEvents.newBuilder().setLimit(1))).result().getEvents();
    c.restart();
    EventPage rest = c.send(feed(Device.ZONE, after(first.getNext()))).result().getEvents();

    assertThat(List.of(first, rest))
        .flatMap(EventPage::getEventsList)
        .allMatch(event -> event.getPosition() == position && event.getBy().equals("manager"))
        .map(Event::getTask)
        .containsExactly("x", "y");
  }

  @Test
  void aWaitingReaderIsWokenOnlyByItsOwnZonesAndNeedsNoBarrierThen() {
    Client ofZone = b.send(feed(Device.ZONE, after("now").setWaitMs(9_000)));
    Client ofPrefix = b.send(feed("", after("now").setWaitMs(9_000).setZonePrefix("fr")));
    Client ofOther = b.send(feed("", after("now").setWaitMs(9_000).setZonePrefix("dock")));
    assertThat(b.dispatcher.hasWaitingClaims()).as("deliveries are not put off").isTrue();
    int barriers = b.barriersAsked;

    a.send(manager.enqueue("x"));

    assertThat(ofZone.result().getEvents().getEventsList())
        .map(Event::getTask)
        .containsExactly("x");
    assertThat(ofPrefix.result().getEvents().getEventsCount()).isEqualTo(1);
    assertThat(b.barriersAsked).isEqualTo(barriers);
    group.pass(8_900);
    assertThat(ofOther.isWaiting()).isTrue();
    group.pass(100);
    assertThat(ofOther.result().getEvents().getEventsList()).isEmpty();
  }

  @Test
  void aReaderThatWaitsAtAReplicaWhichLagsIsNotToldThatNothingHappened() {
    Client reader = b.send(feed(Device.ZONE, after("now").setWaitMs(500)));
    b.hearing = false;
    a.send(manager.enqueue("x"));
    group.pass(1_000);
    assertThat(reader.isWaiting()).isTrue();

    b.hearing = true;
    group.settle();
    assertThat(reader.result().getEvents().getEventsCount()).isEqualTo(1);
  }

  @Test
  void aWaitEndsWhenItsReplicaStopsServingAndGoesOnAcrossASnapshot() {
    Client cutOff = b.send(feed(Device.ZONE, after("now").setWaitMs(60_000)));
    Client rebuilt = c.send(feed(Device.ZONE, after("now").setWaitMs(60_000)));
    b.setServing(false);
    b.hearing = false;
    c.hearing = false;
    a.send(manager.enqueue("x"));
    c.rebuildFrom(a).join();
    group.pass(2_100);

    assertThat(cutOff.error()).isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(rebuilt.result().getEvents().getEventsCount()).isEqualTo(1);
  }

  @Test
  void aReaderThatHasLeftIsForgotten() {
    b.send(feed(Device.ZONE, after("now").setWaitMs(60_000))).leave();
    group.pass(Dispatcher.TICK_MILLIS);

    assertThat(b.dispatcher.hasWaitingClaims()).isFalse();
  }

  @Test
  void aQuietZonesPageIsEmptyOnlyAtThePresent() {
    addManyEvents();

    assertThat(b.send(feed("quiet", ReadEvents.newBuilder())).result().getEvents().getMore())
        .isFalse();
  }

  @Test
  void aNewReadersPartSaysWhereItStartsAlsoBehindManyEventsOfOtherZones() {
    addManyEvents();

    EventPage part =
        b.send(feed("", ReadEvents.newBuilder().setZonePrefix("quiet"))).result().getEvents();

    assertThat(part.getStart()).isNotEmpty();
  }

  private void addManyEvents() {
    for (int batch = 0; batch < 70; batch++) {
      String prefix = batch + "-";
      a.send(
          manager.enqueue(
              IntStream.range(0, 1_000).mapToObj(i -> prefix + i).toArray(String[]::new)));
    }
  }

  private static ReadEvents.Builder after(String cursor) {
    return ReadEvents.newBuilder().setAfter(cursor);
  }

  private static Request feed(String zone, ReadEvents.Builder read) {
    return Request.newBuilder().setZone(zone).setReadEvents(read).build();
  }
}
