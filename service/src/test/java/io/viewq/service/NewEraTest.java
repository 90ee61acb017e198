package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.View;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.QuarantineInfo;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resume;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Write;
import io.viewq.state.Device;
import io.viewq.state.StateMachine;
import io.viewq.state.tasks.Quarantine;
import io.viewq.state.zones.ZoneHandover;
import io.viewq.state.zones.ZoneSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What an era's first view does to sessions, claims, leases and holders, until a resume. */
class NewEraTest extends GroupScenario {
  @Test
  void anEarlierSessionGetsItsResultsAndDecidesNothingElse() {
    Request kept = manager.enqueue("kept");
    long position = a.send(kept).result().getPosition();
    Request lost = manager.enqueue("lost");

    group.beginEra();
    b.dispatcher.writeBack();
    b.restart();

    for (FakeGroup.Node node : group.nodes) {
      assertThat(node.send(kept).result().getPosition()).isEqualTo(position);
      assertThat(node.send(Device.resolve(kept)).result().getResolved().hasOriginal()).isTrue();
      for (Request request : List.of(lost, Device.resolve(lost), Device.lookUp(lost))) {
        assertThat(node.send(request).error()).isEqualTo(ErrorCode.SESSION_EXPIRED);
      }
    }
    resume("");
    Device successor = group.open("manager");
    assertThat(a.send(Device.resolve(lost)).error())
        .as("superseded would say that it was never applied")
        .isEqualTo(ErrorCode.SESSION_EXPIRED);
    a.send(successor.enqueue("new")).result();
  }

  @Test
  void aWriteThatIsOnItsWayAsTheEraBeginsIsNotApplied() {
    a.send(manager.enqueue("x"));
    b.sending = false;
    Client claim = b.send(robot.claim());

    group.beginEra();
    b.sending = true;
    group.settle();

    assertThat(claim.error()).isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(stateOf("x")).isEqualTo(TaskState.READY);
  }

  @Test
  void aReplayedClaimOrExtensionHoldsNothing() {
    a.send(manager.enqueue("x"));
    Request claim = robot.claim();
    Request extend = robot.extend(a.send(claim).tasks().getFirst());
    a.send(extend);

    group.beginEra();

    assertThat(b.send(claim).result().getRevokedList()).containsExactly("x");
    assertThat(b.send(extend).result().getRevokedList()).containsExactly("x");
    assertThat(b.send(Device.resolve(claim)).result().getRevokedList()).containsExactly("x");
  }

  @Test
  void noKindOfClaimSucceedsInAnyQueueOrZone() {
    a.send(manager.enqueue("old", "moved"));
    group.beginEra();
    Device office = group.open("office");
    Device spare = group.open("spare");
    a.send(office.enqueue("rush", Device.task("new")));
    a.send(office.next(write().setUpdate(Update.newBuilder().setTask("moved").setQueue("late"))));
    Device elsewhere = openIn("dock");
    a.send(in("dock", elsewhere.enqueue("x"))).result();

    Claim.Builder any = Claim.newBuilder().addAllQueues(List.of(Device.QUEUE, "rush", "late"));
    assertThat(b.send(spare.claim(0, any)).tasks()).isEmpty();
    assertThat(b.send(in("dock", elsewhere.claim())).tasks()).isEmpty();
    Client byId = b.send(spare.next(write().setClaimTask(ClaimTask.newBuilder().setTask("old"))));
    assertThat(byId.error()).isEqualTo(ErrorCode.TASK_UNAVAILABLE);
    assertThat(byId.answer().getFailure().getCause()).isEqualTo(FailureCause.QUARANTINED);
    assertThat(isShownQuarantined("rush") && isShownQuarantined("unused")).isTrue();

    resume("");
    assertThat(b.send(spare.claim(0, any.setMax(5))).taskIds()).hasSize(3);
    assertThat(isShownQuarantined("rush")).isFalse();
  }

  @Test
  void aSupervisorCanCompleteAHeldTaskAndGetsNoNextOne() {
    ClaimedTask before = hold("x");
    a.send(manager.enqueue("y"));
    group.beginEra();
    Device office = group.open("office");

    assertThat(a.send(office.completeAndClaim(before)).error()).isEqualTo(ErrorCode.STALE_TOKEN);
    assertThat(a.send(office.completeAndClaim(heldByRobot())).tasks()).isEmpty();

    assertThat(stateOf("x")).isEqualTo(TaskState.COMPLETED);
    assertThat(stateOf("y")).isEqualTo(TaskState.READY);
  }

  @Test
  void aWaitingClaimGetsItsTaskAtTheResume() {
    a.send(manager.enqueue("x"));
    group.beginEra();
    Client waiting = b.send(group.open("spare").claim(30_000));
    int entries = group.logSize();
    group.pass(1_000);
    assertThat(waiting.isWaiting()).isTrue();
    assertThat(group.logSize()).isEqualTo(entries);

    resume("");

    assertThat(waiting.taskIds()).containsExactly("x");
  }

  @Test
  void aHolderHearsOfItsTaskOnlyAfterTheResume() {
    Request earlierOpening = Device.open("robot", "key");
    Device holder = new Device(a.send(earlierOpening).result().getSessionOpened().getSession());
    a.send(manager.enqueue("x"));
    ClaimedTask before = a.send(holder.claim()).tasks().getFirst();
    group.beginEra();

    Request extension = group.open("office").extend(heldByRobot());
    for (Request request : List.of(Device.open("robot"), earlierOpening, extension)) {
      Failure refusal = b.send(request).answer().getFailure();
      assertThat(refusal.getCode()).isEqualTo(ErrorCode.NO_QUORUM);
      assertThat(refusal.getCause()).isEqualTo(FailureCause.QUARANTINED);
    }
    resume("");

    ClaimedTask after = b.send(Device.open("robot")).result().getSessionOpened().getHeld(0);
    assertThat(after.getToken()).isGreaterThan(before.getToken());
    assertThat(after.getResumed()).as("refused openings are no restarts").isOne();
  }

  @Test
  void aLeaseEndsOnlyAfterTheResumeAndAGrace() {
    hold("x");
    group.beginEra();
    group.leap(600_000);
    group.pass(2 * StateMachine.LEASE_GRACE_MILLIS);
    assertThat(stateOf("x")).isEqualTo(TaskState.CLAIMED);

    resume("");
    group.pass(StateMachine.LEASE_GRACE_MILLIS - 1_000);
    assertThat(stateOf("x")).isEqualTo(TaskState.CLAIMED);
    group.pass(2_000);

    assertThat(stateOf("x")).isEqualTo(TaskState.OVERDUE);
  }

  @Test
  void aQueuesOwnLimitOnTheGraceWaitsAsLongAndNoTimerSpins() {
    Configure.Builder settings =
        Configure.newBuilder()
            .setQueue(Device.QUEUE)
            .setOnOverdue(OnOverdue.REQUEUE)
            .setRequeueGraceMs(2_000);
    a.send(manager.next(write().setConfigure(settings))).result();
    hold("x");
    group.beginEra();
    group.leap(600_000);
    group.pass(1_000);

    resume("");
    b.dispatcher.writeBack();
    b.restart();
    int entries = group.logSize();
    group.pass(StateMachine.LEASE_GRACE_MILLIS - 1_000);
    assertThat(stateOf("x")).isEqualTo(TaskState.CLAIMED);
    assertThat(group.logSize() - entries).as("timer messages").isLessThan(100);
    group.pass(2_000);

    assertThat(stateOf("x")).isNotEqualTo(TaskState.CLAIMED);
  }

  @Test
  void aPrefixLetsOnlyItsZonesOutAlsoAfterARestart() {
    a.send(manager.enqueue("x"));
    group.beginEra();

    resume("dock");
    b.dispatcher.writeBack();
    b.restart();

    Device atDock = openIn("dock-7");
    b.send(in("dock-7", atDock.enqueue("y")));
    assertThat(b.send(in("dock-7", atDock.claim())).taskIds()).containsExactly("y");
    assertThat(b.send(group.open("spare").claim()).tasks()).isEmpty();
    assertThat(quarantines("dock")).isEmpty();
    assertThat(quarantines("").getFirst().getResumedPrefixesList()).containsExactly("dock");
    assertThat(b.dispatcher.isQuarantined()).isTrue();
  }

  @Test
  void nobodyIsToldOfResumedZonesApartFromThoseItAskedAbout() {
    group.beginEra();
    long era = quarantines("").getFirst().getEra();
    a.send(resumeOf(era, "dock-client-x")).result();

    assertThat(a.send(resumeOf(era, "yard-1")).result().getResumed().getQuarantine())
        .matches(left -> left.getResumedPrefixesList().equals(List.of("yard-1")));
    assertThat(quarantines("yard").getFirst().getResumedPrefixesList()).containsExactly("yard-1");
  }

  @Test
  void prefixesAreBoundedAndAShorterOneStillFits() {
    group.beginEra();
    long era = quarantines("").getFirst().getEra();
    for (int i = 0; i < Quarantine.MOST_PREFIXES; i++) {
      a.send(resumeOf(era, "dock-" + i + "-")).result();
    }

    assertThat(a.send(resumeOf(era, "yard")).error()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(a.send(resumeOf(era, "dock")).result().getResumed().getQuarantine())
        .matches(left -> left.getResumedPrefixesList().equals(List.of("dock")));
  }

  @Test
  void aLateResumeDoesNotEndTheNextQuarantine() {
    group.beginEra();
    Request late = resumeOf(quarantines("").getFirst().getEra(), "");
    resume("dock");

    group.beginEra();

    assertThat(a.send(late).result().getResumed().hasQuarantine()).isTrue();
    assertThat(quarantines("dock")).hasSize(1);
  }

  @Test
  void aResumeWaitsForTheNewTokens() {
    hold("x");
    a.sending = false; // So no timer message carries the renewal on.
    group.beginEra();
    Request resume = resumeOf(quarantines("").getFirst().getEra(), "");

    assertThat(b.send(resume).error()).isEqualTo(ErrorCode.NO_QUORUM);
    a.sending = true;
    group.settle();

    assertThat(b.send(resume).result().getResumed().hasQuarantine()).isFalse();
  }

  @Test
  void aResumeLeavesASupervisorsPause() {
    a.send(manager.enqueue("x"));
    group.beginEra();
    Configure.Builder pause = Configure.newBuilder().setQueue(Device.QUEUE).setPaused(true);
    a.send(group.open("office").next(write().setConfigure(pause))).result();

    resume("");

    assertThat(a.send(group.open("spare").claim()).tasks()).isEmpty();
  }

  @Test
  void theGapBeginsAfterTheLastEntryThatTheViewFound() {
    long last = a.send(manager.enqueue("x")).result().getPosition();

    group.beginEra();

    assertThat(quarantines("").getFirst().getKeptPosition()).isEqualTo(last);
  }

  @Test
  void aRecoveryThatAnEarlierReleaseLoggedMeansWhatItDidThere() {
    a.send(manager.enqueue("x"));

    group.beginEra(View.Cause.RECOVERED);

    assertThat(a.send(robot.claim()).taskIds()).containsExactly("x");
  }

  @Test
  void aNewSiteGetsItsZonesOnlyOnceTheyAreResumed() {
    FakeZoneSource directory = new FakeZoneSource();
    group.nodes.forEach(node -> node.dispatcher.setZoneSource(directory));
    group.beginEra();
    ZoneHandover asked = new ZoneHandover(5, ZoneHandover.State.ASKED);
    directory.wanted = new ZoneSet("", 0, 1, Set.of(), Map.of("yard", asked));
    group.pass(1_000);
    resume("yard-1");
    group.pass(1_000);
    assertThat(directory.reports).isEmpty();

    resume("yard");
    group.pass(1_000);

    assertThat(directory.reports).containsKey("yard");
  }

  private ClaimedTask hold(String task) {
    a.send(manager.enqueue(task));
    return a.send(robot.claim()).tasks().getFirst();
  }

  private ClaimedTask heldByRobot() {
    return a.send(Device.getWorker("robot")).result().getWorker().getHeld(0);
  }

  private boolean isShownQuarantined(String queue) {
    Request.Builder read = Request.newBuilder().setGetQueue(GetQueue.newBuilder().setQueue(queue));
    return a.send(in(Device.ZONE, read.build())).result().getQueue().getQuarantined();
  }

  private List<QuarantineInfo> quarantines(String prefix) {
    Search.Builder search = Search.newBuilder().setSought(Sought.QUARANTINES).setZonePrefix(prefix);
    Request request = Request.newBuilder().setSearch(search).build();
    return c.send(request).result().getFound().getQuarantinesList();
  }

  private void resume(String prefix) {
    c.send(resumeOf(quarantines(prefix).getFirst().getEra(), prefix)).result();
  }

  private static Request resumeOf(long era, String prefix) {
    return Request.newBuilder()
        .setResume(Resume.newBuilder().setEra(era).setZonePrefix(prefix))
        .build();
  }

  private Device openIn(String zone) {
    return new Device(a.send(in(zone, Device.open("w"))).result().getSessionOpened().getSession());
  }

  private static Request in(String zone, Request request) {
    return request.toBuilder().setZone(zone).build();
  }

  private static Write.Builder write() {
    return Write.newBuilder();
  }
}
