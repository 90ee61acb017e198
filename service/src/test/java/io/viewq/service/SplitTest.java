package io.viewq.service;

import static io.viewq.state.Device.QUEUE;
import static io.viewq.state.Device.ZONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.ZoneChoice;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.Where;
import io.viewq.state.Device;
import io.viewq.state.tasks.Stranded;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSplit;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The devices' zone is split off, and the zone "dock" stays. */
class SplitTest extends GroupScenario {
  private static final String STAYING = "dock";
  private static final int CHILD = 8;

  private final FakeZoneSource directory = new FakeZoneSource();

  @BeforeEach
  void followTheDirectory() {
    group.nodes.forEach(node -> node.dispatcher.setZoneSource(directory));
  }

  @Test
  void holdersResultsAndOpeningsCarryOver() {
    Reply opened = a.send(Device.open("lift", "boot")).result();
    long generation = a.send(Device.getWorker("lift")).result().getWorker().getGeneration();
    a.send(manager.enqueue("x", "y"));
    Request claim = robot.claim();
    Client first = a.send(claim);

    FakeGroup child = split();

    assertThat(b.send(claim).answer()).matches(Dispatcher::isSplitOffZone);
    assertThat(child.c.send(claim).result())
        .isEqualTo(first.result().toBuilder().setReplayed(true).build());
    assertThat(child.b.send(Device.open("lift", "boot")).result().getSessionOpened())
        .isEqualTo(opened.getSessionOpened());
    assertThat(child.a.send(Device.getWorker("lift")).result().getWorker().getGeneration())
        .isEqualTo(generation);
    ClaimedTask held = first.tasks().getFirst();
    assertThat(child.a.send(robot.completeAndClaim(held)).tasks().getFirst().getToken())
        .isGreaterThan(held.getToken());
    assertThat(child.a.send(Device.open("new")).result().getSessionOpened().getSession())
        .contains("-8-");
  }

  @Test
  void anEnqueueWithoutASessionIsNotRepeatedInTheChild() {
    Request enqueue = SessionlessEnqueueTest.sessionless(manager.enqueue("done", "x"));
    a.send(enqueue);
    a.send(robot.completeAndClaim(a.send(robot.claim()).tasks().getFirst()));

    FakeGroup child = split();

    assertThat(b.send(enqueue).answer()).matches(Dispatcher::isSplitOffZone);
    assertThat(child.c.send(enqueue).result().getEnqueued().getTasksList())
        .hasSize(2)
        .noneMatch(it -> it.getCreated() || it.getConflict());
  }

  @Test
  void waitingClaimsAndReadersAreSentOn() {
    Client claim = b.send(robot.claim(30_000));
    ReadEvents.Builder wait = ReadEvents.newBuilder().setWaitMs(30_000);
    Client ofZone = b.send(Request.newBuilder().setZone(ZONE).setReadEvents(wait).build());
    Client ofAll = b.send(Request.newBuilder().setReadEvents(wait).build());

    split();

    assertThat(List.of(claim.answer(), ofZone.answer())).allMatch(Dispatcher::isSplitOffZone);
    assertThat(ofAll.result().getEvents().getChildren()).isOne();
  }

  @Test
  void aRunningRecallEndsInTheChildAlone() {
    for (int batch = 0; batch < 5; batch++) {
      a.send(
          manager.enqueue(
              IntStream.range(batch * 1_000, (batch + 1) * 1_000)
                  .mapToObj(n -> "t" + n)
                  .toArray(String[]::new)));
    }
    Request recall =
        Device.edit(
            manager.claim(),
            write ->
                write.setCancel(Cancel.newBuilder().setWhere(Where.newBuilder().setQueue(QUEUE))));
    a.sending = false;
    Client atParent = b.send(recall);
    assertThat(atParent.isWaiting()).isTrue();
    a.sending = true;

    FakeGroup child = split();
    Client atChild = child.b.send(recall);
    child.pass(1_000);

    assertThat(atParent.answer()).matches(Dispatcher::isSplitOffZone);
    assertThat(atChild.result().getRecalled().getCancelled()).isEqualTo(5_000);
    assertThat(feed(group, "", null).getEventsCount() + feed(child, "", null).getEventsCount())
        .isEqualTo(10_000);
  }

  @Test
  void eachSideShowsAndCountsOnlyItsOwnZonesAndDeletesTheOthers() {
    a.send(manager.enqueue("x", "y", "z"));
    a.send(robot.claim());
    Device docker = openStaying();
    a.send(staying(docker.enqueue("p", "q")));
    a.send(staying(docker.claim()));
    a.send(staying(docker.claim()));
    group.pass(301_000);

    FakeGroup child = split();
    child.pass(1_000);

    assertThat(zonesFoundIn(group)).containsExactly(STAYING);
    assertThat(zonesFoundIn(child)).containsExactly(ZONE);
    assertThat(c.dispatcher.stranded()).isEqualTo(new Stranded(2, 0));
    assertThat(child.c.dispatcher.stranded()).isEqualTo(new Stranded(1, 0));
    b.dispatcher.writeBack();
    child.b.dispatcher.writeBack();
    assertThat(List.of(b.storedTasks(), child.b.storedTasks())).containsExactly(2L, 3L);
    assertThat(List.of(b.store.finishingBytes / 2, child.b.store.finishingBytes / 3))
        .allSatisfy(bytesPerTask -> assertThat(bytesPerTask).isBetween(384L, 500L));
  }

  @Test
  void neitherSideKeepsRoomForFinishingTheTasksThatItHasYetToDelete() {
    a.send(
        manager.enqueue(IntStream.range(0, 1_000).mapToObj(n -> "t" + n).toArray(String[]::new)));
    long bytesBefore = b.store.finishingBytes;

    FakeGroup child = split();

    b.dispatcher.writeBack();
    assertThat(b.store.finishingBytes).isZero();
    assertThat(child.b.store.finishingBytes).isEqualTo(bytesBefore);
    b.restart();
    assertThat(b.store.finishingBytes).isZero();
    assertThat(b.storedTasks()).isPositive();
  }

  @Test
  void aZonesCursorGoesOnInTheChildAndTheParentKeepsEarlierEventsForAllZones() {
    a.send(manager.enqueue("x"));
    String cursor = feed(group, ZONE, null).getNext();
    a.send(manager.enqueue("y"));

    FakeGroup child = split();
    child.a.send(manager.enqueue("z"));
    a.send(staying(openStaying().enqueue("p")));

    assertThat(feed(child, ZONE, cursor).getEventsList())
        .map(Event::getTask)
        .containsExactly("y", "z");
    assertThat(feed(group, "", null).getEventsList())
        .map(Event::getTask)
        .containsExactly("x", "y", "p");
    assertThat(feed(child, "", null).getEventsList()).map(Event::getTask).containsExactly("z");
  }

  /** A host that heard of the split first would start the child empty, and so keep no backup. */
  @Test
  void aRecoveredParentAsksForTheBackupBeforeItReportsTheSplit() {
    directory.isUp = false;
    group.recover();
    directory.calls.clear();

    directory.isUp = true;
    want(/* hasChildServed= */ true);

    assertThat(directory.calls).startsWith("forkBackup", "owned");
  }

  @Test
  void aParentThatWasRecoveredToBeforeTheSplitMakesNoSecondChild() {
    a.send(manager.enqueue("x"));
    directory.isUp = false;
    group.recover();
    want(/* hasChildServed= */ false);

    directory.isUp = true;
    want(/* hasChildServed= */ true);

    assertThat(directory.forks).isEmpty();
    assertThat(directory.backups).containsOnly(CHILD);
    assertThat(b.send(robot.claim()).answer()).matches(Dispatcher::isSplitOffZone);
    assertThat(zonesFoundIn(group)).isEmpty();
  }

  @Test
  void aChildThatWasStartedEmptyTellsAReaderFromBeforeTheSplitOnce() {
    FakeGroup empty = new FakeGroup();
    String origin = feed(empty, "", null).getNext();
    FakeZoneSource map = new FakeZoneSource();
    map.first =
        ZoneSet.ALL.with(
            new ZoneSplit(5, new ZoneChoice(List.of(ZONE), 0), /* isChild= */ true, 0));
    empty.nodes.forEach(node -> node.dispatcher.setZoneSource(map));

    Client told =
        empty.b.send(
            Request.newBuilder().setReadEvents(ReadEvents.newBuilder().setAfter(origin)).build());

    assertThat(told.error()).isEqualTo(ErrorCode.EVENTS_EXPIRED);
    String next = feed(empty, "", told.answer().getFailure().getNext()).getNext();
    empty.a.send(empty.open("w").enqueue("x"));
    assertThat(feed(empty, "", next).getEventsList()).map(Event::getTask).containsExactly("x");
  }

  private FakeGroup split() {
    want(/* hasChildServed= */ false);
    assertThat(directory.forks).hasSameSizeAs(group.nodes);
    return group.fork(directory.forks.getFirst());
  }

  private void want(boolean hasChildServed) {
    directory.wanted =
        ZoneSet.ALL.with(
            new ZoneSplit(
                5, new ZoneChoice(List.of(ZONE), 0), /* isChild= */ false, CHILD, hasChildServed));
    group.pass(2 * Dispatcher.TICK_MILLIS);
  }

  private Device openStaying() {
    return new Device(a.send(staying(Device.open("w"))).result().getSessionOpened().getSession());
  }

  private static Request staying(Request request) {
    return request.toBuilder().setZone(STAYING).build();
  }

  private static EventPage feed(FakeGroup side, String zone, String after) {
    ReadEvents.Builder read = ReadEvents.newBuilder().setLimit(10_000);
    return side.b
        .send(
            Request.newBuilder()
                .setZone(zone)
                .setReadEvents(after == null ? read : read.setAfter(after))
                .build())
        .result()
        .getEvents();
  }

  private static List<String> zonesFoundIn(FakeGroup side) {
    Request all =
        Request.newBuilder().setSearch(Search.newBuilder().setSought(Sought.ALL_QUEUES)).build();
    return side.b.send(all).result().getFound().getQueuesList().stream()
        .map(QueueInfo::getZone)
        .toList();
  }
}
