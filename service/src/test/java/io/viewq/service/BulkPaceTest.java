package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Request;
import io.viewq.state.Device;
import io.viewq.state.zones.ZoneSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two groups on one node, which has room in flight for six full batches. */
final class BulkPaceTest {
  private final RequestMemory memory = new RequestMemory(1L << 40, 0, 1L << 40);
  private final FakeGroup first = new FakeGroup(memory);
  private final FakeGroup second = new FakeGroup(memory);
  private final Device loader = second.open("loader");
  private final Device robot = second.open("robot");
  private int batches;

  @Test
  void aBatchWaitsUnorderedForAnotherGroupsAndOnlyItsOwnSessionWaitsBehindIt() {
    occupy();
    int logSize = second.logSize();
    Client batch = second.a.send(batch(loader));
    Client behind = second.a.send(loader.claim());
    assertThat(second.logSize()).isEqualTo(logSize);
    assertThat(second.a.send(robot.claim()).tasks()).isEmpty();

    release();
    assertThat(batch.result().hasEnqueued()).isTrue();
    assertThat(behind.tasks()).hasSize(1);
  }

  @Test
  void aClaimLeavesBeforeTheBatchesThatCameWithItAndTheyLeaveOneByOne() {
    second.a.submit(batch(loader));
    second.a.submit(batch(loader));
    Client claim = second.a.submit(robot.claim());
    second.a.dispatcher.drain();
    assertThat(second.a.outbox).hasSize(2);

    second.settle();
    assertThat(claim.tasks()).isEmpty();
  }

  @Test
  void neitherOneLargeTaskNorItsClaimWaitsForBatches() {
    occupy();
    second.a.send(batch(loader));
    ByteString largest = ByteString.copyFromUtf8("1".repeat(Limits.PAYLOAD_BYTES));

    second.a.send(robot.enqueue(Device.QUEUE, Device.task("x").setPayload(largest))).result();
    assertThat(second.a.send(robot.claim()).taskIds()).containsExactly("x");
  }

  @Test
  void aSessionWithOneBatchDoesNotWaitForAllOfAnothers() {
    memory.bulkPace().setNeighbourBehind(true);
    List<Client> load = load(20);
    Client other = second.a.send(batch(robot));

    second.pass(BulkPace.LONGEST_PAUSE_MILLIS);
    assertThat(other.result().hasEnqueued()).isTrue();
    assertThat(answered(load)).isEqualTo(11);
  }

  @ParameterizedTest
  @CsvSource({"'', 6", "freezer, 10"})
  void aNodeOfAnotherSiteSlowsOnlyTheSharedGroups(String site, int answeredAtOnce) {
    FakeZoneSource zones = new FakeZoneSource();
    zones.first = new ZoneSet(site, 0, 1, Set.of(), Map.of());
    second.nodes.forEach(node -> node.dispatcher.setZoneSource(zones));

    memory.bulkPace().setOtherSiteBehind(true);

    assertThat(answered(load(10))).isEqualTo(answeredAtOnce);
  }

  @Test
  void aLoadSlowsWhileANeighbourIsBehindAndNoAnswerIsHeldBack() {
    memory.bulkPace().setNeighbourBehind(true);
    int logSize = second.logSize();
    List<Client> load = load(15);
    assertThat(answered(load)).isEqualTo(6);
    assertThat(second.logSize()).isEqualTo(logSize + 6);
    assertThat(second.a.send(robot.claim()).tasks()).hasSize(1);

    second.pass(BulkPace.LONGEST_PAUSE_MILLIS);
    assertThat(answered(load)).isEqualTo(12);

    memory.bulkPace().setNeighbourBehind(false);
    second.pass(Dispatcher.TICK_MILLIS);
    assertThat(answered(load)).isEqualTo(15);
  }

  @Test
  void aLoadSlowsWhileItsOwnNodesStoreIsBehind() {
    second.a.store.behind = true;
    List<Client> load = load(18);
    second.pass(BulkPace.LONGEST_PAUSE_MILLIS);
    assertThat(answered(load)).isEqualTo(12);
  }

  @Test
  void aFollowerThatAppliesABatchLateAsksForTheTimeToCatchUp() {
    BulkPace follower = second.b.memory.bulkPace();
    load(1);
    deliverLate(BulkPace.NOTICE_MILLIS + DelayTarget.SLACK_MILLIS + 100);

    assertThat(follower.isBehind(second.monotonicMillis() + 99)).isTrue();
    assertThat(follower.isBehind(second.monotonicMillis() + 100)).isFalse();
    assertThat(second.c.memory.bulkPace().isBehind(second.monotonicMillis())).isFalse();
  }

  @Test
  void aFollowerThatIsAlwaysEquallyLateIsFarAwayAndNotBehind() {
    for (int i = 0; i < 3; i++) {
      deliverLate(60);
      assertThat(second.b.memory.bulkPace().isBehind(second.monotonicMillis())).isFalse();
    }
  }

  @Test
  void smallEntriesMayBeAppliedLate() {
    second.b.hearing = false;
    second.a.send(robot.enqueue("x"));
    second.pass(1_000);
    second.b.hearing = true;
    second.settle();

    assertThat(second.b.memory.bulkPace().isBehind(second.monotonicMillis())).isFalse();
  }

  @Test
  void aBatchThatGetsNoTurnInTimeIsRefusedAsNotApplied() {
    occupy();
    Client batch = second.a.send(batch(loader));
    second.pass(3_000);
    assertThat(batch.error()).isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void aGroupThatLosesItsQuorumGivesItsRoomUp() {
    occupy();
    first.a.setServing(false);
    first.pass(4_000);
    assertThat(answered(load(3))).isEqualTo(3);
  }

  @Test
  void aReplicaThatDepartsGivesItsRoomUp() {
    occupy();
    first.a.dispatcher.depart();
    assertThat(answered(load(7))).isEqualTo(7);
  }

  /** Leaves six batches in flight in the first group. */
  private void occupy() {
    Device producer = first.open("producer");
    first.a.sending = false;
    for (int i = 0; i < 6; i++) {
      first.a.send(batch(producer));
    }
  }

  private void release() {
    first.a.sending = true;
    first.settle();
    second.settle();
  }

  private void deliverLate(long millis) {
    second.b.hearing = false;
    load(1);
    second.pass(millis);
    second.b.hearing = true;
    second.settle();
  }

  private List<Client> load(int count) {
    return IntStream.range(0, count).mapToObj(_ -> second.a.send(batch(loader))).toList();
  }

  private static long answered(List<Client> load) {
    return load.stream().filter(it -> !it.isWaiting() && it.result().hasEnqueued()).count();
  }

  private Request batch(Device device) {
    String stem = ++batches + "-";
    return device.enqueue(
        IntStream.range(0, Limits.TASKS_PER_REQUEST)
            .mapToObj(i -> stem + i)
            .toArray(String[]::new));
  }
}
