package io.viewq.service;

import static io.viewq.service.SessionlessEnqueueTest.sessionless;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Request;
import io.viewq.state.Device;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Who goes first, who waits and who is refused, when a replica gets more than fits its window. */
final class OverloadTest extends GroupScenario {
  private static final int WINDOW = Window.RESTING_WORK + InFlightShare.NODE_WORK;

  @Test
  void aBurstKeepsItsOrderAndADevicePassesIt() {
    List<Client> burst = burst(10_000);
    Client device = b.send(robot.claim());

    assertThat(burst.stream().map(OverloadTest::positionOf)).isSorted();
    assertThat(positionOf(device)).isLessThan(positionOf(burst.get(WINDOW + 10)));
  }

  @Test
  void aQuietZonePassesAHotOneWithManySessions() {
    List<Client> crowd =
        IntStream.range(0, 10_000).mapToObj(i -> b.submit(Device.open("w" + i))).toList();
    Client quiet = b.send(Device.open("w").toBuilder().setZone("quiet").build());

    assertThat(positionOf(quiet)).isLessThan(positionOf(crowd.get(WINDOW + 10)));
  }

  @Test
  void aWebhookPassesBatchesWithoutASession() {
    List<Client> batches = new ArrayList<>();
    for (int batch = 0; batch < 20; batch++) {
      String prefix = batch + "-";
      String[] ids = IntStream.range(0, 1_000).mapToObj(i -> prefix + i).toArray(String[]::new);
      batches.add(b.submit(sessionless(manager.enqueue(ids))));
    }
    Client webhook = b.send(sessionless(manager.enqueue("order")));

    assertThat(positionOf(webhook)).isLessThan(positionOf(batches.get(7)));
  }

  @Test
  void aDevicePassesAFloodWithoutASessionWhichLeavesItMemory() {
    b.sending = false;
    List<Client> flood = new ArrayList<>();
    do {
      flood.add(b.send(sessionless(manager.enqueue("t" + flood.size()))));
    } while (flood.getLast().isWaiting());
    Client device = b.send(robot.enqueue("y"));
    b.sending = true;
    group.settle();

    assertThat(flood.getLast().error()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(positionOf(device)).isLessThan(positionOf(flood.get(WINDOW + 10)));
  }

  @Test
  void afterLateLandingsNeitherAViewNorAnyOtherFloorLetsMuchOut() {
    b.sending = false;
    List<Client> burst = burst(100);
    makeOneTripTaking(3_500);
    group.resume(0, 0);
    IntStream.range(0, 1_000).forEach(i -> b.submit(Device.open("w" + i)));
    group.settle();

    assertThat(burst).allMatch(client -> positionOf(client) > 0);
    assertThat(b.outbox).hasSizeLessThan(30);
  }

  @Test
  void aCallIsRefusedIfItWouldLandTooLateAtThePresentPace() {
    b.sending = false;
    burst(10 * WINDOW);
    Client queued = b.submit(manager.enqueue("x"));
    group.settle();
    int first = b.outbox.size();
    group.leap(1_900);
    b.sendAllBut(b.outbox.size() - first);
    group.pass(200);

    assertThat(queued.error()).isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void aClaimPassesBatchesWithoutWaitingForOneToLand() {
    List<Device> producers = IntStream.range(0, 20).mapToObj(i -> group.open("p" + i)).toList();
    String[] ids = IntStream.range(0, 1_000).mapToObj(i -> "t" + i).toArray(String[]::new);
    List<Client> batches = producers.stream().map(p -> b.submit(p.enqueue(ids))).toList();
    b.sending = false;
    group.settle();
    Client claim = b.send(robot.claim());

    assertThat(b.outbox).hasSize(7);
    b.sending = true;
    group.settle();
    assertThat(positionOf(claim)).isLessThan(positionOf(batches.get(6)));
  }

  @Test
  void aClaimPassesLargeClaimsWithoutWaitingForOneToLand() {
    List<Device> sorters = IntStream.range(0, 20).mapToObj(i -> group.open("s" + i)).toList();
    Claim.Builder many = Claim.newBuilder().addQueues(Device.QUEUE).setMax(1_000);
    sorters.forEach(sorter -> b.submit(sorter.claim(0, many)));
    b.sending = false;
    b.send(robot.claim());

    assertThat(b.outbox).hasSize(3);
  }

  @Test
  void aSteadyStreamOfSmallRequestsCannotKeepPassingOneThatIsQueued() {
    b.memory.busyReplicas.addAndGet(63);
    b.sending = false;
    List<Client> devices = new ArrayList<>();
    for (int step = 0; step < 30; step++) {
      int older = b.outbox.size();
      for (int i = 0; i < 30; i++) {
        devices.add(b.submit(Device.open("w" + devices.size())));
      }
      group.leap(400);
      b.sendAllBut(b.outbox.size() - older);
      group.settle();
    }
    b.sending = true;
    group.settle();

    assertThat(devices).allMatch(client -> positionOf(client) > 0);
  }

  @Test
  void aSessionWithTooLongAQueueIsRefusedAtOnceAndOthersAreNot() {
    List<Client> burst = burst(20_000);
    makeOneTripTaking(600);

    assertThat(b.submit(manager.claim()).error()).isEqualTo(ErrorCode.OVERLOADED);
    b.sending = true;
    assertThat(b.send(robot.claim()).taskIds()).isEmpty();
    assertThat(burst).allMatch(client -> positionOf(client) > 0);
    assertThat(b.send(manager.claim()).taskIds()).isEmpty();
  }

  @Test
  void waitingForAViewChangeGetsNobodyRefused() {
    burst(20_000);
    b.sending = false;
    group.pass(1_500);
    group.resume(1_500, 0);
    makeOneTripTaking(1);

    b.sending = true;
    assertThat(b.send(manager.claim()).taskIds()).isEmpty();
  }

  @Test
  void whatCannotBeSentInTimeIsRefusedAndNeverApplied() {
    burst(2 * WINDOW);
    Client queued = b.submit(manager.enqueue("x"));
    b.sending = false;
    group.pass(3_000);
    b.sending = true;
    group.settle();

    assertThat(queued.error()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(b.send(Device.getTask("x")).error()).isEqualTo(ErrorCode.TASK_NOT_FOUND);
  }

  @Test
  void aFloodLeavesMemoryForADevicesEnqueue() {
    Request flood = manager.enqueue("x");
    b.sending = false;
    Client last = b.send(flood);
    for (int i = 0; i < Admission.MAX_REQUESTS && last.isWaiting(); i++) {
      last = b.send(Device.edit(flood, write -> write.setSeq(manager.claim().getWrite().getSeq())));
    }

    assertThat(last.error()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(b.send(robot.enqueue("y")).isWaiting()).isTrue();
  }

  @Test
  void aWokenClaimWhoseDeviceLeavesWhileItIsQueuedGivesWayToTheNext() {
    Client first = b.send(robot.claim(60_000));
    Client second = b.send(group.open("other").claim(60_000));
    b.sending = false;
    burst(2 * WINDOW);
    group.settle();
    a.send(manager.enqueue("x"));
    first.leave();
    b.sending = true;
    group.pass(100);

    assertThat(second.taskIds()).containsExactly("x");
  }

  private List<Client> burst(int claims) {
    Claim.Builder claim = Claim.newBuilder().addQueues("empty");
    return Stream.generate(() -> b.submit(manager.claim(0, claim))).limit(claims).toList();
  }

  /** Delivers what is in flight after that time, and holds what is sent next. */
  private void makeOneTripTaking(long millis) {
    b.sending = false;
    group.settle();
    group.leap(millis);
    b.sendOutbox();
    group.settle();
  }

  private static long positionOf(Client client) {
    return client.result().getPosition();
  }
}
