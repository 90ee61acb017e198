package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Request;
import io.viewq.state.Device;
import io.viewq.state.zones.ZoneHandover;
import io.viewq.state.zones.ZoneHandover.State;
import io.viewq.state.zones.ZoneSet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A zone's only task is done, and days later a site of its name is added. */
class IdleZoneTest {
  private static final String ZONE = "yard";

  private final FakeGroup owner = FakeGroup.keepingEventsFor(Duration.ofDays(7));

  @Test
  void theGroupThatHasItsEventsStillGivesThemToItsFeed() {
    finishAndIdle(owner, enqueue(owner));

    assertThat(addSite(owner)).containsEntry(ZONE, new ZoneHandover(5, State.MADE, Set.of(ZONE)));
    assertThat(events()).hasSize(3);
  }

  @Test
  void itStaysForItsNewerEventsOnceTheOlderAreDropped() {
    for (int round = 0; round < 3; round++) {
      finishAndIdle(owner, enqueue(owner));
    }

    assertThat(addSite(owner)).containsEntry(ZONE, new ZoneHandover(5, State.MADE, Set.of(ZONE)));
    assertThat(events()).hasSize(6);
  }

  @Test
  void itIsGivenUpOnceAllItsEventsAreDropped() {
    finishAndIdle(owner, enqueue(owner));
    for (int hour = 0; hour < 5 * 24; hour++) {
      owner.leap(Duration.ofHours(1).toMillis());
    }

    assertThat(events()).isEmpty();
    assertThat(addSite(owner)).containsEntry(ZONE, new ZoneHandover(5, State.MADE));
  }

  @Test
  void aGroupThatIsRecoveredToWhenItHadTheTaskDoesNotServeItAgain() {
    FakeGroup oldDisks = new FakeGroup();
    var _ = enqueue(oldDisks);
    follow(oldDisks).isUp = false;
    oldDisks.recover();

    Client opening = send(oldDisks, Device.open("late"));
    oldDisks.pass(2_500);

    assertThat(opening.answer().hasSessionOpened()).isFalse();
  }

  @Test
  void aReplicaThatKeptItsEventsForLongerThenTellsTheirReaderThatTheyAreGone() {
    owner.a.restartKeepingEventsFor(Duration.ofDays(1));
    Device robot = enqueue(owner);
    ReadEvents.Builder read = ReadEvents.newBuilder().setZonePrefix(ZONE).setAfter("now");
    read.setAfter(readAtFollower(read).answer().getEvents().getNext());
    finishAndIdle(owner, robot);
    owner.b.dispatcher.writeBack();
    owner.b.restart();
    assertThat(readAtFollower(read).answer().getEvents().getEventsList()).hasSize(2);

    assertThat(addSite(owner)).containsEntry(ZONE, new ZoneHandover(5, State.MADE));

    assertThat(readAtFollower(read).error()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
  }

  private Client readAtFollower(ReadEvents.Builder read) {
    return owner.b.send(Request.newBuilder().setReadEvents(read).build());
  }

  private List<Event> events() {
    Request read = Request.newBuilder().setReadEvents(ReadEvents.getDefaultInstance()).build();
    return send(owner, read).answer().getEvents().getEventsList();
  }

  private static Device enqueue(FakeGroup group) {
    Device robot =
        new Device(send(group, Device.open("robot")).result().getSessionOpened().getSession());
    send(group, robot.enqueue("x"));
    return robot;
  }

  private static void finishAndIdle(FakeGroup group, Device robot) {
    ClaimedTask task = send(group, robot.claim()).tasks().getFirst();
    send(group, robot.completeAndClaim(task));
    for (int hour = 0; hour < 72; hour++) {
      group.leap(Duration.ofHours(1).toMillis());
    }
  }

  /** Returns what the group reports to the directory. */
  private static Map<String, ZoneHandover> addSite(FakeGroup group) {
    FakeZoneSource directory = follow(group);
    directory.wanted =
        new ZoneSet("", 0, 1, Set.of(), Map.of(ZONE, new ZoneHandover(5, State.ASKED)));
    group.pass(2L * Dispatcher.TICK_MILLIS);
    return directory.reports;
  }

  private static FakeZoneSource follow(FakeGroup group) {
    FakeZoneSource directory = new FakeZoneSource();
    group.nodes.forEach(node -> node.dispatcher.setZoneSource(directory));
    return directory;
  }

  private static Client send(FakeGroup group, Request request) {
    return group.a.send(request.toBuilder().setZone(ZONE).build());
  }
}
