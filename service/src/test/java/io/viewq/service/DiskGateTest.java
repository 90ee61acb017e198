package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.group.Checkpoint;
import io.viewq.protocol.Limits;
import io.viewq.protocol.ZoneChoice;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.rows.DiskRoom;
import io.viewq.rows.Growth;
import io.viewq.state.Device;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSplit;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DiskGateTest extends GroupScenario {
  private static final class Room implements DiskRoom {
    final Set<Growth> refused = EnumSet.noneOf(Growth.class);
    long limitBytes = Long.MAX_VALUE;
    long reservedBytes;
    long lastingBytes = Long.MAX_VALUE;
    long bulkChangeBytes;
    long mostUnwrittenBytes = Long.MAX_VALUE;

    @Override
    public boolean admits(Growth growth) {
      return !refused.contains(growth);
    }

    @Override
    public boolean admitsLastingAfter(long owedBytes) {
      return lastingBytes > owedBytes;
    }

    @Override
    public boolean isAmpleHere() {
      return refused.isEmpty();
    }

    @Override
    public long bulkChangeBytes() {
      return bulkChangeBytes;
    }

    @Override
    public long unreservedBytes() {
      return limitBytes - reservedBytes;
    }

    @Override
    public void reserve(long bytes) {
      reservedBytes += bytes;
    }

    @Override
    public long mostUnwrittenBytes() {
      return mostUnwrittenBytes;
    }

    void refuseUpTo(Growth last) {
      refused.addAll(EnumSet.range(Growth.LASTING, last));
    }
  }

  private static final int LEASE_MILLIS = 1_000;

  private final Room room = new Room();

  @BeforeEach
  void limitTheDisk() {
    b.dispatcher.setDiskRoom(room);
  }

  @Test
  void claimsThatWouldStorePayloadsWaitWhileTasksCanStillBeFinished() {
    b.send(manager.enqueue("x", "y"));
    ClaimedTask held = b.send(robot.claim()).tasks().getFirst();
    Request claim = robot.claim();
    room.refuseUpTo(Growth.PAYLOADS);

    assertThat(b.send(claim).error()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(b.send(robot.completeAndClaim(held)).error()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(b.send(Device.open("newcomer")).error()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(b.send(manager.enqueue("z")).error()).isEqualTo(ErrorCode.DISK_FULL);
    assertThat(b.send(claimOfNothing()).tasks()).isEmpty();
    assertThat(b.send(complete(held, 2)).result().hasCompleted()).isTrue();

    room.refused.clear();
    assertThat(b.send(claim).taskIds()).containsExactly("y");
    assertThat(room.reservedBytes).isZero();
  }

  @Test
  void aLongReasonCountsLikeANewTask() {
    b.send(manager.enqueue("x"));
    ClaimedTask held = b.send(robot.claim()).tasks().getFirst();
    Requeue.Builder requeue = Requeue.newBuilder().setTask("x").setToken(held.getToken());
    room.refuseUpTo(Growth.LASTING);

    requeue.setReason("r".repeat(1_000));
    assertThat(b.send(Device.edit(robot.claim(), it -> it.setRequeue(requeue))).error())
        .isEqualTo(ErrorCode.OVERLOADED);
    requeue.setReason("jammed");
    b.send(Device.edit(robot.claim(), it -> it.setRequeue(requeue)));
    assertThat(stateOf("x")).isEqualTo(TaskState.READY);
  }

  @Test
  void aLargeResultCountsLikeANewTask() {
    b.send(manager.enqueue("x"));
    ClaimedTask held = b.send(robot.claim()).tasks().getFirst();
    room.refuseUpTo(Growth.LASTING);

    assertThat(b.send(complete(held, 1_000)).error()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(stateOf("x")).isEqualTo(TaskState.CLAIMED);
  }

  @Test
  void retriesAndReadsAreAnsweredWhenNothingNewIs() {
    b.send(manager.enqueue("x"));
    Request claim = robot.claim();
    b.send(claim);
    room.refuseUpTo(Growth.SLIGHT);

    assertThat(b.send(claimOfNothing()).error()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(b.send(claim).taskIds()).containsExactly("x");
    assertThat(b.send(Device.getTask("x")).result().hasTask()).isTrue();
  }

  @Test
  void soIsEveryRequestAboutASettledOperation() {
    Request done = manager.enqueue("x");
    Request aborted = manager.enqueue("y");
    b.send(done);
    b.send(Device.resolve(aborted));
    group.open("robot");
    room.refuseUpTo(Growth.SLIGHT);
    b.dispatcher.setDiskLow(true);

    assertThat(b.send(Device.resolve(done)).result().getResolved().hasOriginal()).isTrue();
    assertThat(b.send(aborted).error()).isEqualTo(ErrorCode.OPERATION_ABORTED);
    assertThat(b.send(robot.claim()).error()).isEqualTo(ErrorCode.SESSION_SUPERSEDED);
  }

  @Test
  void aWaitingClaimIsRefusedOnlyWhenATaskComesForIt() {
    room.refuseUpTo(Growth.PAYLOADS);
    Client waiter = b.send(robot.claim(10_000));
    assertThat(waiter.isWaiting()).isTrue();

    a.send(manager.enqueue("x"));

    assertThat(waiter.error()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(stateOf("x")).isEqualTo(TaskState.READY);
  }

  @Test
  void onlyAsManyClaimsAreInFlightAsCouldAllHaveTheLargestPayload() {
    b.send(manager.enqueue("1", "2", "3", "4", "5", "6"));
    room.limitBytes = 4L * Limits.PAYLOAD_BYTES;
    b.hearing = false;
    int entries = group.logSize();

    List<Client> claims = Stream.generate(() -> b.send(robot.claim())).limit(6).toList();
    assertThat(group.logSize()).as("the group takes half of the room").isEqualTo(entries + 2);

    b.hearing = true;
    group.settle();
    assertThat(claims).allSatisfy(claim -> assertThat(claim.tasks()).hasSize(1));
    assertThat(room.reservedBytes).isZero();
  }

  @Test
  void aClaimWhoseIndexPagesCouldTakeTheRoomGoesAlone() {
    b.send(manager.enqueue("1", "2"));
    room.limitBytes = 32 << 20;
    b.hearing = false;
    int entries = group.logSize();

    Claim.Builder many = Claim.newBuilder().addQueues(Device.QUEUE).setMax(1_000);
    List<Client> claims = Stream.generate(() -> b.send(robot.claim(0, many))).limit(3).toList();
    assertThat(group.logSize()).isEqualTo(entries + 1);
    assertThat(room.reservedBytes).isEqualTo(room.limitBytes);

    b.hearing = true;
    group.settle();
    assertThat(claims).extracting(claim -> claim.tasks().size()).containsExactly(2, 0, 0);
    assertThat(room.reservedBytes).isZero();
  }

  @Test
  void everyChangeToATaskButItsHoldersWaitsForRoomForItsPages() {
    b.send(manager.enqueue("x", "y"));
    ClaimedTask held = b.send(robot.claim()).tasks().getFirst();
    long otherToken = b.send(robot.claim()).tasks().getFirst().getToken();
    Requeue.Builder requeue = Requeue.newBuilder().setTask("y").setToken(otherToken);
    Update.Builder update = Update.newBuilder().setTask("x").setPriority(1);
    room.refuseUpTo(Growth.PAGES);

    assertThat(
            List.of(
                cancel("x"),
                manager.release("x"),
                Device.edit(cancel("x"), write -> write.setUpdate(update))))
        .extracting(request -> b.send(request).error())
        .containsOnly(ErrorCode.OVERLOADED);
    assertThat(b.send(claimOfNothing()).tasks()).isEmpty();
    assertThat(b.send(robot.extend(held)).result().hasChanged()).isTrue();
    b.send(Device.edit(robot.extend(held), write -> write.setRequeue(requeue)));
    assertThat(stateOf("y")).isEqualTo(TaskState.READY);
    assertThat(b.send(complete(held, 2)).result().hasCompleted()).isTrue();
  }

  @Test
  void updatesMayNotUseTheRoomForFinishingTasks() {
    b.send(manager.enqueue("x"));
    Request decided = updateAll(1);
    b.send(decided).result();
    Update.Builder one = Update.newBuilder().setTask("x").setPriority(2);

    room.refuseUpTo(Growth.LASTING);

    assertThat(b.send(updateAll(2)).error()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(b.send(Device.edit(manager.claim(), write -> write.setUpdate(one))).error())
        .isEqualTo(ErrorCode.OVERLOADED);
    assertThat(b.send(decided).result().getReplayed()).isTrue();
    assertThat(b.send(cancel("x")).result().hasChanged()).isTrue();
  }

  @Test
  void norTheRoomThatRunningUpdatesWillTake() {
    for (int batch = 0; batch < 3; batch++) {
      String prefix = batch + "-";
      b.send(
          manager.enqueue(
              IntStream.range(0, 1_000).mapToObj(n -> prefix + n).toArray(String[]::new)));
    }
    room.lastingBytes = 1_500;
    room.bulkChangeBytes = 1_000;
    a.sending = false; // Jobs advance with the sequencer's timer messages.

    List<Client> running = List.of(b.send(updateAll(1)), b.send(updateAll(2)));
    assertThat(b.send(updateAll(3)).error()).isEqualTo(ErrorCode.OVERLOADED);

    Update.Builder other =
        Update.newBuilder().setWhere(Where.newBuilder().setQueue("other")).setPriority(3);
    Request ofOtherTasks = Device.edit(manager.claim(), write -> write.setUpdate(other));
    assertThat(b.send(ofOtherTasks).result().getPosition()).isPositive();

    a.sending = true;
    group.pass(1_000);
    assertThat(running).allMatch(update -> update.result().getPosition() > 0);
    assertThat(b.send(updateAll(3)).result().getPosition()).isPositive();
  }

  @Test
  void norThatOfOnesInFlight() {
    b.send(manager.enqueue("x"));
    room.bulkChangeBytes = 1L << 40;
    b.sending = false;

    b.send(updateAll(1));

    assertThat(room.reservedBytes).isGreaterThanOrEqualTo(room.bulkChangeBytes);
  }

  @Test
  void norTheRoomOfSmallerDisksElsewhere() {
    b.send(manager.enqueue("x"));

    b.dispatcher.setDiskLow(true);

    assertThat(b.send(updateAll(1)).error()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(b.send(cancel("x")).result().hasChanged()).isTrue();
  }

  @Test
  @KnownIssue("nothing tells a claim that will fail from one that drains the disk")
  void failedAttemptsCanUseThatRoom() {
    b.send(manager.enqueue("x"));
    room.refuseUpTo(Growth.LASTING);

    boolean isRefused = false;
    for (int attempt = 0; attempt < 10 && !isRefused; attempt++) {
      long token = b.send(robot.claim()).tasks().getFirst().getToken();
      Requeue.Builder again = Requeue.newBuilder().setTask("x").setToken(token).setDelayMs(0);
      isRefused =
          b.send(Device.edit(robot.claim(), write -> write.setRequeue(again)))
              .answer()
              .hasFailure();
    }

    assertThat(isRefused).isFalse();
  }

  private Request updateAll(int priority) {
    Update.Builder update =
        Update.newBuilder()
            .setWhere(Where.newBuilder().setQueue(Device.QUEUE))
            .setPriority(priority);
    return Device.edit(manager.claim(), write -> write.setUpdate(update));
  }

  @Test
  void onlyAsManyCancelsAreInFlightAsCouldAllHavePagesOfTheirOwn() {
    b.send(manager.enqueue("1", "2", "3", "4"));
    room.limitBytes = 256 << 10;
    b.hearing = false;
    int entries = group.logSize();

    List<Client> cancels = Stream.of("1", "2", "3", "4").map(id -> b.send(cancel(id))).toList();
    assertThat(group.logSize()).as("the group takes half of the room").isEqualTo(entries + 2);

    b.hearing = true;
    group.settle();
    assertThat(cancels).allMatch(cancel -> cancel.result().getPosition() > 0);
    assertThat(room.reservedBytes).isZero();
  }

  @Test
  void leasesEndOnTimeThoughTheSequencersDiskIsFull() {
    group.nodes.forEach(node -> node.dispatcher.setDiskRoom(room));
    b.send(manager.enqueue("x"));
    b.send(robot.claim(0, Claim.newBuilder().addQueues(Device.QUEUE).setLeaseMs(1_000)));
    room.refuseUpTo(Growth.SLIGHT);

    group.pass(1_000 + 2 * Dispatcher.TICK_MILLIS);

    assertThat(stateOf("x")).isEqualTo(TaskState.OVERDUE);
  }

  @Test
  void noMoreLeasesEndAtOnceThanHaveRoomForTheirPages() {
    group.nodes.forEach(node -> node.dispatcher.setDiskRoom(room));
    claimInAQueueThatRequeues("x", "y", "z");
    room.mostUnwrittenBytes = 1;
    room.refuseUpTo(Growth.SLIGHT);

    group.pass(LEASE_MILLIS + 2 * Dispatcher.TICK_MILLIS);
    assertThat(heldByRobot()).isEqualTo(2);

    group.pass(TimerSender.MERGE_PAUSE_MILLIS);
    assertThat(heldByRobot()).as("they are slowed, and not stopped").isEqualTo(1);
  }

  @Test
  void delaysEndWhileRequeuesAreSlowed() {
    group.nodes.forEach(node -> node.dispatcher.setDiskRoom(room));
    claimInAQueueThatRequeues("1", "2", "3", "4", "5", "6");
    b.send(manager.enqueue(Device.QUEUE, Device.task("x").setDelayMs(LEASE_MILLIS + 200)));
    room.mostUnwrittenBytes = 1;
    room.refuseUpTo(Growth.SLIGHT);

    group.pass(LEASE_MILLIS + 200 + TimerSender.MERGE_PAUSE_MILLIS);

    assertThat(stateOf("x")).isEqualTo(TaskState.READY);
    assertThat(heldByRobot()).isPositive();
  }

  @Test
  void requeuesDoNotPauseWhileTheMergesKeepUp() {
    group.nodes.forEach(node -> node.dispatcher.setDiskRoom(room));
    claimInAQueueThatRequeues("x", "y", "z");
    room.mostUnwrittenBytes = 1;
    room.refuseUpTo(Growth.PAYLOADS);

    group.pass(LEASE_MILLIS + 2 * Dispatcher.TICK_MILLIS);

    assertThat(heldByRobot()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"LASTING", "PAYLOADS", "SLIGHT"})
  void aHolderThatIsRefusedKeepsItsTaskForAsLongAsItTries(Growth growth) {
    group.watchHolders();
    ClaimedTask held = claimInAQueueThatRequeues("x");
    b.send(manager.enqueue("y"));
    Request write =
        switch (growth) {
          case LASTING -> complete(held, 1_000);
          case PAYLOADS -> robot.completeAndClaim(held);
          default -> robot.extend(held);
        };
    room.refuseUpTo(growth);

    for (int tries = 0; tries < 30; tries++) {
      assertThat(b.send(write).error()).isEqualTo(ErrorCode.OVERLOADED);
      group.pass(2_000);
    }
    room.refused.clear();

    assertThat(b.send(write).result().hasFailure()).isFalse();
  }

  @Test
  void aHolderThatWaitsForRoomInFlightKeepsItsTask() {
    group.watchHolders();
    ClaimedTask held = claimInAQueueThatRequeues("x");
    b.send(manager.enqueue("y"));
    room.limitBytes = 0;

    Client completion = b.send(robot.completeAndClaim(held));
    group.pass(2 * LEASE_MILLIS);
    room.limitBytes = Long.MAX_VALUE;
    group.pass(Dispatcher.TICK_MILLIS);

    assertThat(completion.result().hasCompleted()).isTrue();
  }

  @Test
  void aRefusedHolderKeepsItsTaskThoughAHeartbeatThenShortensItsLease() {
    group.watchHolders();
    ClaimedTask held = claimInAQueueThatRequeues("x");
    b.send(extend(held, 60_000)).result();
    Request completion = complete(held, 1_000);
    room.refuseUpTo(Growth.LASTING);
    assertThat(b.send(completion).error()).isEqualTo(ErrorCode.OVERLOADED);

    a.send(extend(held, LEASE_MILLIS)).result();
    group.pass(5_000);

    room.refused.clear();
    assertThat(b.send(completion).result().hasCompleted()).isTrue();
  }

  @Test
  void aRefusedHoldersTriesLogNothingAndItsLeaseEndsOnceItGivesUp() {
    group.watchHolders();
    Request extension = robot.extend(claimInAQueueThatRequeues("x"));
    room.refuseUpTo(Growth.SLIGHT);
    int entries = group.logSize();

    b.send(extension);
    b.send(extension);
    assertThat(group.logSize()).isEqualTo(entries);

    group.pass(10_000 + 2 * Dispatcher.TICK_MILLIS);
    assertThat(stateOf("x")).isEqualTo(TaskState.READY);
  }

  @Test
  void aRefusedHolderKeepsAllItsOwnTasksAndOnlyDelaysOthers() {
    group.watchHolders();
    Request completion = complete(claimInAQueueThatRequeues("x", "behind"), 1_000);
    loseATask();
    room.refuseUpTo(Growth.LASTING);

    for (int tries = 0; tries < 10; tries++) {
      assertThat(b.send(completion).error()).isEqualTo(ErrorCode.OVERLOADED);
      group.pass(5_000);
      assertThat(stateOf("lost")).isEqualTo(tries < 2 ? TaskState.CLAIMED : TaskState.READY);
      assertThat(heldByRobot()).isEqualTo(2);
    }

    group.pass(6_000);
    assertThat(heldByRobot()).isZero();
  }

  @Test
  @KnownIssue("the notice that keeps the task for the next try moves the lease's end")
  void aRefusalLengthensTheLeaseThatReadsShow() {
    group.watchHolders();
    Request completion = complete(claimInAQueueThatRequeues("x"), 1_000);
    room.refuseUpTo(Growth.LASTING);

    assertThat(b.send(completion).error()).isEqualTo(ErrorCode.OVERLOADED);

    ClaimedTask held = a.send(Device.getWorker("robot")).result().getWorker().getHeld(0);
    assertThat(held.getLeaseMs()).isGreaterThan(LEASE_MILLIS);
  }

  @Test
  void aReplicaThatHasYetToLearnOfAClaimDoesNotTakeItsHolderForNone() {
    group.watchHolders();
    c.hearing = false;
    Request completion = complete(claimInAQueueThatRequeues("x"), 1_000);
    c.dispatcher.setDiskRoom(room);
    room.refuseUpTo(Growth.LASTING);

    Client refused = c.send(completion);
    c.hearing = true;
    group.pass(5_000);

    assertThat(refused.error()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(stateOf("x")).isEqualTo(TaskState.CLAIMED);
  }

  @Test
  void aRefusedResolveHoldsRequeuesOnlyIfItsWorkerHasALeaseToLose() {
    group.watchHolders();
    claimInAQueueThatRequeues("x");
    room.refuseUpTo(Growth.SLIGHT);

    for (Device device : List.of(robot, manager)) {
      assertThat(stateOf("x")).isEqualTo(TaskState.CLAIMED);
      for (int tries = 0; tries < 4; tries++) {
        assertThat(b.send(Device.resolve(device.claim())).error()).isEqualTo(ErrorCode.OVERLOADED);
        group.pass(5_000);
      }
    }

    assertThat(stateOf("x")).isEqualTo(TaskState.READY);
  }

  @Test
  void noRefusalKeepsALeaseThatItsWriteCouldNotExtend() {
    group.watchHolders();
    ClaimedTask held = claimInAQueueThatRequeues("x");
    group.open("robot");
    room.refuseUpTo(Growth.SLIGHT);

    b.send(robot.extend(held));
    b.send(manager.extend(held).toBuilder().setActingAs("manager").build());
    b.send(manager.extend(held.toBuilder().setToken(held.getToken() + 1).build()));
    group.pass(LEASE_MILLIS + 1_000);

    assertThat(stateOf("x")).isEqualTo(TaskState.READY);
  }

  @Test
  void aRefusedBatchOfTwoHoldersOnlyDelaysOtherRequeues() {
    group.watchHolders();
    claimInAQueueThatRequeues("lost");
    b.send(manager.enqueue("x", "y"));
    Claim.Builder claim = Claim.newBuilder().addQueues(Device.QUEUE).setLeaseMs(3_600_000);
    Complete.Builder batch = Complete.newBuilder();
    for (String worker : List.of("one", "two")) {
      ClaimedTask held = b.send(group.open(worker).claim(0, claim)).tasks().getFirst();
      batch.addTasks(Completion.newBuilder().setTask(held.getId()).setToken(held.getToken()));
    }
    Request completion = Device.edit(manager.claim(), write -> write.setComplete(batch));
    room.refuseUpTo(Growth.SLIGHT);

    for (int tries = 0; tries < 4; tries++) {
      b.send(completion);
      group.pass(5_000);
    }

    assertThat(stateOf("lost")).isEqualTo(TaskState.READY);
  }

  @Test
  void aNoticeThatIsOrderedBehindASplitLeavesItsHolderToTheOtherGroup() {
    FakeZoneSource directory = new FakeZoneSource();
    group.nodes.forEach(node -> node.dispatcher.setZoneSource(directory));
    Request completion = complete(claimInAQueueThatRequeues("x"), 1_000);
    room.refuseUpTo(Growth.LASTING);
    b.sending = false;
    Client refused = b.send(completion);
    directory.wanted =
        ZoneSet.ALL.with(
            new ZoneSplit(5, new ZoneChoice(List.of(Device.ZONE), 0), /* isChild= */ false, 8));
    group.pass(2 * Dispatcher.TICK_MILLIS);
    assertThat(directory.forks).isNotEmpty();
    int entries = group.logSize();

    b.sending = true;
    group.settle();

    assertThat(group.logSize()).as("with the notice").isGreaterThan(entries);
    assertThat(refused.answer()).matches(Dispatcher::isSplitOffZone);
  }

  @Test
  void theStoreIsToldTheRoomThatTheUnfinishedTasksNeed() {
    b.send(manager.enqueue("x"));
    long bytesOfOne = b.store.finishingBytes;
    b.send(manager.enqueue("y", "z"));
    b.send(complete(b.send(robot.claim()).tasks().getFirst(), 2));

    assertThat(b.store.finishingBytes).isPositive().isEqualTo(2 * bytesOfOne);
  }

  @Test
  void changesThatTheRoomDoesNotCountAreWrittenBackEarly() {
    Checkpoint before = b.dispatcher.writeBack();
    a.send(manager.enqueue("x"));
    assertThat(b.store.checkpoint()).isEqualTo(before);

    room.mostUnwrittenBytes = 1;
    a.send(manager.enqueue("y"));
    assertThat(b.store.checkpoint().index()).isEqualTo(group.logSize());
  }

  @Test
  void anEmptyClaimDoesNotWaitForOtherGroups() {
    room.limitBytes = 0;

    assertThat(b.send(claimOfNothing()).tasks()).isEmpty();
  }

  @Test
  void aGroupThatCannotServeGivesItsReservationBack() {
    b.sending = false;
    b.send(manager.enqueue("x"));
    assertThat(room.reservedBytes).isPositive();

    b.setServing(false);
    group.settle();

    assertThat(room.reservedBytes).isZero();
  }

  @Test
  void aLargeCallThatIsRefusedGivesItsTurnToTheNext() {
    FakeGroup tight = new FakeGroup(new RequestMemory(1L << 30, 0, 1));
    Device loader = tight.open("loader");
    ByteString payload = ByteString.copyFromUtf8('"' + "p".repeat(200_000) + '"');
    Request large = loader.enqueue(Device.QUEUE, Device.task("x").setPayload(payload));
    tight.a.dispatcher.setDiskRoom(room);
    room.refuseUpTo(Growth.LASTING);
    assertThat(tight.a.send(large).error()).isEqualTo(ErrorCode.DISK_FULL);

    room.refused.clear();

    assertThat(tight.a.send(large).result().hasEnqueued()).isTrue();
  }

  /** Returns the first of them. */
  private ClaimedTask claimInAQueueThatRequeues(String... ids) {
    Configure.Builder requeues =
        Configure.newBuilder().setQueue(Device.QUEUE).setOnOverdue(OnOverdue.REQUEUE);
    b.send(Device.edit(manager.claim(), write -> write.setConfigure(requeues)));
    b.send(manager.enqueue(ids));
    Claim.Builder all = Claim.newBuilder().addQueues(Device.QUEUE).setMax(ids.length);
    return b.send(robot.claim(0, all.setLeaseMs(LEASE_MILLIS))).tasks().getFirst();
  }

  private Request extend(ClaimedTask held, int millis) {
    return Device.edit(
        robot.extend(held),
        write -> write.setExtend(write.getExtend().toBuilder().setLeaseMs(millis)));
  }

  private void loseATask() {
    b.send(manager.enqueue("lost"));
    Claim.Builder claim = Claim.newBuilder().addQueues(Device.QUEUE).setLeaseMs(LEASE_MILLIS);
    assertThat(b.send(group.open("lost-robot").claim(0, claim)).tasks()).hasSize(1);
  }

  private int heldByRobot() {
    return a.send(Device.getWorker("robot")).result().getWorker().getHeldCount();
  }

  private Request cancel(String id) {
    return Device.edit(
        manager.release(id), write -> write.setCancel(Cancel.newBuilder().setTask(id)));
  }

  private Request claimOfNothing() {
    return robot.claim(0, Claim.newBuilder().addQueues("unused"));
  }

  private Request complete(ClaimedTask task, int resultBytes) {
    ByteString result = ByteString.copyFromUtf8('"' + "r".repeat(resultBytes - 2) + '"');
    return Device.edit(
        robot.completeAndClaim(task),
        write -> write.setComplete(write.getComplete().toBuilder().clearNext().setResult(result)));
  }
}
