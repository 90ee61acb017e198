package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.ZoneChoice;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.Device;
import io.viewq.state.zones.SurrenderedCapacity;
import io.viewq.state.zones.SurrenderedQueue;
import io.viewq.state.zones.ZoneHandover;
import io.viewq.state.zones.ZoneHandover.State;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSplit;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The group begins with all zones, and is asked for those of the site "yard". */
class OwnedZonesTest extends GroupScenario {
  private static final String SITE = "yard";

  private final FakeZoneSource directory = new FakeZoneSource();

  @BeforeEach
  void followTheDirectory() {
    group.nodes.forEach(node -> node.dispatcher.setZoneSource(directory));
  }

  @Test
  void aRequestForAnotherGroupsZoneIsNeitherAppliedNorCalledExpired() {
    want(new ZoneHandover(5, State.ASKED));

    for (Request request :
        List.of(
            robot.claim(),
            Device.open("robot"),
            Device.resolve(robot.claim()),
            Device.getTask("x"))) {
      assertThat(b.send(in(SITE, request)).answer()).matches(Dispatcher::isForeignZone);
    }
    assertThat(owns(b, "yards")).isTrue();
  }

  @Test
  void itKeepsTheZonesWithAQueueOrALiveSessionWhetherOrNotTheyAreStored() {
    open("yard-expired");
    a.send(in("yard-tasks", open("yard-tasks").enqueue("x")));
    b.dispatcher.writeBack();
    group.pass(Duration.ofHours(25).toMillis());
    open("yard");
    open("yards");
    b.dispatcher.writeBack();
    b.restart();
    open("yard-fresh");

    want(new ZoneHandover(5, State.ASKED));

    Set<String> kept = Set.of("yard", "yard-fresh", "yard-tasks");
    assertThat(directory.reports).containsEntry(SITE, new ZoneHandover(5, State.MADE, kept));
    for (FakeGroup.Node node : group.nodes) {
      assertThat(kept).allMatch(zone -> owns(node, zone));
      assertThat(owns(node, "yard-expired")).isFalse();
    }
  }

  @Test
  void aRecoveredGroupTellsTheSiteToBeginAboveItsSessionsGenerations() {
    group.recover();
    group.pass(1_000);
    var _ = a.send(Device.open("sleeper")).result();
    long generation = a.send(Device.getWorker("sleeper")).result().getWorker().getGeneration();

    want(new ZoneHandover(5, State.ASKED));

    assertThat(generation).isPositive().isLessThanOrEqualTo(directory.lastNumber);
  }

  @Test
  void anOpeningThatIsOrderedAfterTheEntryIsRefusedAtItsDelivery() {
    b.sending = false;
    Client late = b.send(in(SITE, Device.open("robot")));
    want(new ZoneHandover(5, State.ASKED));

    b.sendOutbox();
    group.settle();

    assertThat(late.answer()).matches(Dispatcher::isForeignZone);
  }

  @Test
  void aReaderThatWaitsForTheZonesFirstEventIsSentOn() {
    ReadEvents.Builder read = ReadEvents.newBuilder().setWaitMs(30_000);
    Client reader = b.send(Request.newBuilder().setZone(SITE).setReadEvents(read).build());

    want(new ZoneHandover(5, State.ASKED));

    assertThat(reader.answer()).matches(Dispatcher::isForeignZone);
  }

  @Test
  void theStateOutranksWhatItsNodeSaysAfterARestartOrASnapshot() {
    want(new ZoneHandover(5, State.ASKED));
    b.dispatcher.writeBack();

    b.restart();
    b.dispatcher.setZoneSource(new FakeZoneSource());
    var _ = c.rebuildFrom(b);

    assertThat(List.of(b, c)).noneMatch(node -> owns(node, SITE));
  }

  @Test
  void onlyANewerWordTakesTheZonesBackOrGivesThemUpAgain() {
    want(new ZoneHandover(5, State.ASKED));
    want(new ZoneHandover(4, State.CALLED_OFF));
    assertThat(owns(b, SITE)).isFalse();

    want(new ZoneHandover(6, State.CALLED_OFF));
    want(new ZoneHandover(5, State.ASKED));
    open(SITE);
    want(new ZoneHandover(7, State.ASKED));

    assertThat(directory.reports)
        .containsEntry(SITE, new ZoneHandover(7, State.MADE, Set.of(SITE)));
  }

  @Test
  void itGivesUpNothingIfItWouldHaveToKeepTooMany() {
    for (int number = 0; number <= ZoneHandover.MAX_KEPT; number++) {
      open("yard-" + number);
    }

    want(new ZoneHandover(5, State.ASKED));

    assertThat(directory.reports).containsEntry(SITE, new ZoneHandover(5, State.DECLINED));
    assertThat(owns(b, SITE)).isTrue();
  }

  @Test
  void aRecoveredGroupServesNoZoneUntilTheDirectoryHasAnswered() {
    a.send(manager.enqueue("x"));
    directory.isUp = false;
    group.recover();

    Client early = b.send(in(SITE, Device.open("robot")));
    Request claim = robot.claim();
    Client inUse = b.send(claim);
    group.pass(2_500);
    assertThat(List.of(early, inUse)).extracting(Client::error).containsOnly(ErrorCode.NO_QUORUM);
    assertThat(b.dispatcher.unconfirmed()).contains(Unconfirmed.ZONES);

    directory.isUp = true;
    want(new ZoneHandover(5, State.MADE, Set.of("yard-kept")));
    assertThat(owns(b, SITE)).isFalse();
    assertThat(List.of("yard-kept", "office")).allMatch(zone -> owns(b, zone));
    assertThat(b.send(claim).taskIds()).containsExactly("x");
    assertThat(b.dispatcher.unconfirmed()).isEmpty();
  }

  @Test
  void onceConfirmedItRestartsWithoutTheDirectory() {
    group.recover();
    want(new ZoneHandover(5, State.MADE));
    b.dispatcher.writeBack();
    directory.isUp = false;

    b.restart();
    b.dispatcher.setZoneSource(directory);

    assertThat(owns(b, "office")).isTrue();
  }

  @Test
  void aRecoveredGroupSavesEveryUnfinishedTaskOfTheZonesThatItGivesUpToAForgottenSite() {
    group.recover();
    group.pass(100);
    Device clerk = open(SITE);
    List<String> ids = IntStream.range(0, 150).mapToObj(number -> "t" + number).toList();
    ids.forEach(id -> a.send(in(SITE, clerk.enqueue(id))));
    a.send(in(SITE, clerk.claim()));
    a.send(in("yard-kept", open("yard-kept").enqueue("stays")));

    want(new ZoneHandover(5, State.MADE, Set.of("yard-kept")));

    assertThat(directory.saved).hasSize(group.nodes.size() * ids.size());
    assertThat(directory.saved).extracting(task -> task.info().getId()).hasSameElementsAs(ids);
    assertThat(directory.saved).anyMatch(task -> task.info().hasHolder());
  }

  @Test
  void theCapacitiesOfAZoneThatIsGivenUpAreSavedToo() {
    group.recover();
    group.pass(100);
    for (String zone : List.of(SITE, "office")) {
      Request.Builder request = in(zone, open(zone).claim()).toBuilder();
      Configure.Builder closed = Configure.newBuilder().setLock("aisle").setCapacity(0);
      a.send(request.setWrite(request.getWrite().toBuilder().setConfigure(closed)).build());
    }

    want(new ZoneHandover(5, State.MADE));

    assertThat(directory.savedCapacities)
        .hasSize(group.nodes.size())
        .containsOnly(new SurrenderedCapacity(SITE, "aisle", 0));
  }

  @Test
  void aPausedQueuesPauseIsSavedWithItsTasks() {
    group.recover();
    group.pass(100);
    Device clerk = open(SITE);
    Request enqueue = in(SITE, clerk.enqueue("x"));
    a.send(enqueue);
    Request.Builder request = in(SITE, clerk.claim()).toBuilder();
    String queue = enqueue.getWrite().getEnqueue().getQueue();
    Configure.Builder pause = Configure.newBuilder().setQueue(queue).setPaused(true);
    request.setWrite(request.getWrite().toBuilder().setConfigure(pause));
    assertThat(a.send(request.build()).answer().hasFailure()).isFalse();
    assertThat(a.send(in(SITE, clerk.claim())).taskIds()).isEmpty();

    want(new ZoneHandover(5, State.MADE));

    assertThat(directory.saved)
        .extracting(task -> task.info().getState())
        .containsOnly(TaskState.READY);
    assertThat(directory.savedSettings)
        .containsOnly(new SurrenderedQueue(SITE, queue, Map.of("paused", true)));
  }

  @Test
  void aDelayedTaskIsSavedWithItsDelayAndAReplyApartFromTheOtherTasks() {
    group.recover();
    group.pass(100);
    Device clerk = open(SITE);
    Request enqueue = in(SITE, clerk.enqueue("later", "cancelled"));
    Enqueue plain = enqueue.getWrite().getEnqueue();
    Enqueue.Builder tasks =
        plain.toBuilder()
            .setTasks(0, plain.getTasks(0).toBuilder().setDelayMs(3_600_000))
            .setTasks(1, plain.getTasks(1).toBuilder().setReplyTo("replies"));
    a.send(enqueue.toBuilder().setWrite(enqueue.getWrite().toBuilder().setEnqueue(tasks)).build());
    Request next = in(SITE, clerk.claim());
    Cancel.Builder cancel = Cancel.newBuilder().setTask("cancelled");
    a.send(next.toBuilder().setWrite(next.getWrite().toBuilder().setCancel(cancel)).build());

    want(new ZoneHandover(5, State.MADE));

    assertThat(directory.saved).extracting(task -> task.info().getId()).containsOnly("later");
    assertThat(directory.saved.getFirst().terms().getDelayMs()).isBetween(3_500_000L, 3_600_000L);
    assertThat(directory.savedReplies)
        .extracting(it -> it.info().getQueue())
        .containsOnly("replies");
    assertThat(directory.savedSettings).isEmpty();
  }

  @Test
  void aRecoveredGroupsLeasesGetTheirGraceFromWhenItHearsFromTheDirectory() {
    a.send(manager.enqueue("x"));
    a.send(robot.claim());
    directory.isUp = false;
    group.recover();
    group.pass(Duration.ofMinutes(6).toMillis());

    directory.isUp = true;
    group.pass(29_000);

    assertThat(a.dispatcher.stranded().overdue()).isZero();
    group.pass(3_000);
    assertThat(a.dispatcher.stranded().overdue()).isOne();
  }

  @Test
  void noSearchOrCountShowsTheTasksOfAZoneThatWasGivenBack() {
    group.recover();
    group.pass(100);
    Device clerk = open(SITE);
    a.send(in(SITE, clerk.enqueue("x")));
    a.send(in(SITE, clerk.claim()));
    group.pass(Duration.ofMinutes(6).toMillis());
    assertThat(a.dispatcher.stranded().overdue()).isOne();

    want(new ZoneHandover(5, State.MADE));

    Search queues = Search.newBuilder().setSought(Sought.ALL_QUEUES).build();
    Reply found = a.send(Request.newBuilder().setSearch(queues).build()).answer();
    assertThat(found.hasFound()).isTrue();
    assertThat(found.getFound().getQueuesList()).isEmpty();
    assertThat(a.dispatcher.stranded().overdue()).isZero();
  }

  @Test
  void aBlockedTaskIsSavedAfterThoseThatItWaitsForInAnyQueue() {
    group.recover();
    group.pass(100);
    Device clerk = open(SITE);
    List<String> queues = List.of("a", "c", "b", "a", "c");
    for (int step = 0; step < queues.size(); step++) {
      Request.Builder request = in(SITE, clerk.enqueue("t" + step)).toBuilder();
      Enqueue.Builder enqueue =
          request.getWrite().getEnqueue().toBuilder().setQueue(queues.get(step));
      if (step > 0) {
        enqueue.setTasks(0, enqueue.getTasks(0).toBuilder().addAfter("t" + (step - 1)));
      }
      a.send(request.setWrite(request.getWrite().toBuilder().setEnqueue(enqueue)).build());
    }

    want(new ZoneHandover(5, State.MADE));

    assertThat(directory.saved)
        .extracting(task -> task.info().getId())
        .startsWith("t0", "t1", "t2", "t3", "t4")
        .hasSize(5 * group.nodes.size());
  }

  @Test
  void aRecoveredGroupThatRisesBeforeItsReplicasAreAlignedGivesOneDigest() {
    FakeZoneSource damaged = new FakeZoneSource();
    damaged.first = new ZoneSet("", 0, 1, Set.of(), Map.of(SITE, new ZoneHandover(5, State.MADE)));
    b.dispatcher.setZoneSource(damaged);
    directory.isUp = false;
    group.recover();

    b.send(robot.claim());
    group.settle();

    assertThat(b.dispatcher.resultDigest()).isEqualTo(a.dispatcher.resultDigest());
  }

  @Test
  void aMovedZonesTasksAreSavedThoughTheGroupHasBeenRecoveredAgainSinceItTookThem() {
    group.recover();
    group.pass(100);
    a.send(in(SITE, open(SITE).enqueue("x")));
    directory.wanted =
        ZoneSet.ALL.with(
            new ZoneSplit(
                5,
                new ZoneChoice(List.of(SITE), 0),
                /* isChild= */ false,
                2,
                /* hasChildServed= */ true));

    group.recover();
    group.pass(100);

    assertThat(directory.saved).extracting(task -> task.info().getId()).containsOnly("x");
  }

  @Test
  void aGroupSaysWhichZonesOthersHaveKeptUntilTheMapHasThem() {
    FakeZoneSource restored = new FakeZoneSource();
    restored.first = new ZoneSet(SITE, 0, 1, Set.of("yard-kept"), Map.of());
    restored.wanted = new ZoneSet(SITE, 0, 1, Set.of(), Map.of());
    group.nodes.forEach(node -> node.dispatcher.setZoneSource(restored));
    group.pass(2 * Dispatcher.TICK_MILLIS);
    assertThat(restored.keptByOthers).containsExactly("yard-kept");

    restored.wanted = restored.first;
    restored.keptByOthers.clear();
    group.pass(2 * Dispatcher.TICK_MILLIS);

    assertThat(restored.keptByOthers).isEmpty();
  }

  private void want(ZoneHandover cession) {
    directory.wanted = new ZoneSet("", 0, 1, Set.of(), Map.of(SITE, cession));
    group.pass(Dispatcher.TICK_MILLIS);
    group.pass(Dispatcher.TICK_MILLIS);
  }

  private Device open(String zone) {
    return new Device(a.send(in(zone, Device.open("w"))).result().getSessionOpened().getSession());
  }

  private static boolean owns(FakeGroup.Node node, String zone) {
    return node.send(in(zone, Device.getTask("none"))).error() == ErrorCode.TASK_NOT_FOUND;
  }

  private static Request in(String zone, Request request) {
    return request.toBuilder().setZone(zone).build();
  }
}
