package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.message.Message;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Packet;
import io.viewq.simulator.cluster.Setup;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk is slow, so that its node counts as stuck for a part of each sync, or never. */
final class SlowDiskScenariosTest extends DeviceStory {
  /** A batch takes two operations: a write and a sync. */
  private static final Duration SLOW_OPERATION = ofMillis(450);

  private int tasks;

  @Test
  void aColdStartGoesOnWithoutASlowPromise() {
    enqueue(A, "x");
    story.runFor(ofSeconds(1));
    story.reboot(ALL);
    story.node(E).slowDiskBy(ofMillis(650));
    story.start(ALL);

    story.runFor(ofSeconds(5));

    assertThat(Stream.of(A, B, C, D)).allMatch(story::isReady);
    story.finish();
  }

  /** The slow disk is the old sequencer's, and has one entry that no other has. */
  @ParameterizedTest
  @ValueSource(ints = {1_300, 2_500, 3_300, 5_000, 9_000, 12_000, 25_000})
  void aColdStartEndsAlthoughTheHighestLogIsOnASlowDisk(int syncMillis) {
    Interception fromA = story.intercept(packets().from(A));
    var _ = manager.enqueue(A, "x");
    story.awaitHolders("x", A);
    story.reboot(ALL);
    fromA.lift();

    startWithSlowDisks(story, syncMillis, List.of(A), ALL);

    assertReadyWithin(story, ofSeconds(20), B, C, D, E);
    story.finish();
  }

  /** A cold start of three needs every disk. */
  @ParameterizedTest
  @CsvSource({"1, 1300", "1, 2500", "1, 3300", "1, 6000", "2, 2500", "3, 2500", "3, 6000"})
  void aColdStartOfThreeWaitsForASlowDisk(int slow, int syncMillis) {
    Scenario three = Scenario.founded(Setup.plain(3));
    three.await(three.openSession("device").enqueue(A, "x"));
    three.reboot(A, B, C);
    NodeId slowNode = new NodeId(slow);

    startWithSlowDisks(three, syncMillis, List.of(slowNode), A, B, C);

    NodeId other = slowNode.equals(A) ? B : A;
    assertReadyWithin(three, ofMillis(5_000 + 7L * syncMillis), other);
    assertThat(three.stateOf("x", other)).isEqualTo(TaskState.READY);
    three.finish();
  }

  @ParameterizedTest
  @CsvSource({"3, 700", "3, 1300", "3, 1800", "5, 700", "5, 1300", "5, 1800"})
  void aColdStartEndsAlthoughEveryDiskIsSlow(int size, int syncMillis) {
    Scenario slow = Scenario.founded(Setup.plain(size));
    Session device = slow.openSession("device");
    NodeId[] all = Arrays.copyOf(ALL, size);
    slow.reboot(all);

    startWithSlowDisks(slow, syncMillis, List.of(all), all);

    assertReadyWithin(slow, ofSeconds(40), A);
    List<View> before = slow.views();
    for (int i = 0; i < 10; i++) {
      assertThat(slow.await(device.enqueue(A, "t" + i)).hasFailure()).isFalse();
    }
    assertThat(slow.views().getLast().epoch()).isEqualTo(before.getLast().epoch());
    slow.finish();
  }

  @ParameterizedTest
  @CsvSource({"3, 2500", "3, 3500", "5, 2500", "5, 3500"})
  void aGroupServesAlthoughEverySyncTakesSeconds(int size, int syncMillis) {
    aColdStartEndsAlthoughEveryDiskIsSlow(size, syncMillis);
  }

  /** The disks are out of step, since each is a little slower than the one before. */
  @ParameterizedTest
  @CsvSource({
    "3, ABC, 2500", "3, AB, 2500", "3, BC, 2500", "5, ABC, 2500", "5, CDE, 2500",
    "3, ABC, 5000", "3, AB, 5000", "3, BC, 5000", "5, ABC, 5000", "5, CDE, 5000",
    "3, ABC, 8000", "5, ABCDE, 8000"
  })
  void aGroupGoesOnServingWhenMostOfItsDisksTurnSlow(int size, String slow, int syncMillis) {
    Scenario group = Scenario.founded(Setup.plain(size));
    Session device = group.openSession("device");
    slow.chars()
        .map(name -> name - 'A')
        .forEach(i -> group.node(ALL[i]).slowDiskBy(ofMillis(syncMillis / 2 + 70 * i)));
    group.await(device.enqueue(A, "first"));
    group.runFor(ofMillis(syncMillis));

    Duration began = group.now();
    for (int i = 0; i < 10; i++) {
      assertThat(group.await(device.enqueue(ALL[i % size], "t" + i)).hasFailure()).isFalse();
    }

    assertThat(group.now().minus(began)).isLessThan(ofMillis(10 * (2L * syncMillis + 5_000)));
    group.finish();
  }

  @Test
  void aSessionOpensAlthoughEverySyncOutlastsARequest() {
    Stream.of(ALL).forEach(node -> story.node(node).slowDiskBy(ofMillis(2_500)));

    story.openSession("newcomer");
    story.finish();
  }

  @Test
  void anOperationIsResolvedAlthoughEverySyncOutlastsARequest() {
    Stream.of(ALL).forEach(node -> story.node(node).slowDiskBy(ofMillis(2_500)));
    var neverSent = robot.prepare(Verbs.claim());

    boolean isResolved = false;
    while (!isResolved && story.now().toSeconds() < 60) {
      isResolved = story.resolve(neverSent, B).await().hasResolved();
      story.runFor(ofMillis(500));
    }
    assertThat(isResolved).isTrue();
    story.finish();
  }

  /** The second lease is due long after the grace that the first long wait has given. */
  @Test
  void aLongWaitForSlowDisksGivesLeasesTheirGraceAndShortOnesGiveNone() {
    hold("x", ofSeconds(10));
    hold("y", ofSeconds(100));
    Duration dueAt = story.now().plusSeconds(100);
    Stream.of(ALL).forEach(node -> story.node(node).slowDiskBy(ofMillis(900)));
    runTo(dueAt.minusSeconds(80));
    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.OVERDUE);

    Stream.of(ALL).forEach(node -> story.node(node).slowDiskBy(ofSeconds(3)));
    while (story.now().compareTo(dueAt.plusSeconds(15)) < 0) {
      var _ = manager.enqueue(A, "t" + ++tasks);
      story.runFor(ofSeconds(2));
    }
    Stream.of(ALL).forEach(node -> story.node(node).slowDiskBy(Duration.ZERO));

    assertThat(causes()).as("the grace outlives this sequencer").contains(View.Cause.RESUMED);
    runTo(dueAt.plusSeconds(30));
    assertThat(story.stateOf("y", A)).isEqualTo(TaskState.CLAIMED);
    runTo(dueAt.plusSeconds(60));
    assertThat(story.stateOf("y", A)).isEqualTo(TaskState.OVERDUE);
    story.finish();
  }

  /** The sequencer has counted the wait as service, and its heir was not there to time it. */
  @ParameterizedTest
  @CsvSource({"4500, 3000, 0", "6500, 2500, 0", "8000, 0, 7"})
  void soDoesOneWhoseSequencerDiesInItOrSoonAfter(int beforeMillis, int afterMillis, int upMillis) {
    hold("x", ofSeconds(12));
    stallBehindA(ofMillis(4_500));
    setMostDisksStalled(false);
    keepBusy(A, 1);

    stallBehindA(ofMillis(beforeMillis));
    setMostDisksStalled(afterMillis > 0);
    story.runFor(ofMillis(upMillis));
    story.crash(A);
    story.runFor(ofMillis(afterMillis));
    setMostDisksStalled(false);

    story.runFor(ofMillis(29_900 - upMillis));
    assertThat(story.stateOf("x", B)).isEqualTo(TaskState.CLAIMED);
    story.runFor(ofSeconds(5));
    assertThat(story.stateOf("x", B)).isEqualTo(TaskState.OVERDUE);
    story.finish();
  }

  private void stallBehindA(Duration length) {
    setMostDisksStalled(true);
    var _ = manager.enqueue(A, "t" + ++tasks);
    story.runFor(length);
  }

  private void setMostDisksStalled(boolean isStalled) {
    Stream.of(C, D, E).forEach(node -> story.node(node).setDiskStalled(isStalled));
  }

  @Test
  void aMajorityThatWasSlowAndThenFreezesStopsServing() {
    Stream.of(C, D, E).forEach(node -> story.node(node).slowDiskBy(ofMillis(1_250)));
    keepBusy(A, 20);
    assertThat(story.isReady(A)).isTrue();

    Stream.of(C, D, E).forEach(node -> story.node(node).slowDiskBy(ofSeconds(20)));
    var _ = manager.enqueue(A, "last");
    story.runFor(ofSeconds(15));

    assertThat(story.isReady(A)).isFalse();
    Stream.of(C, D, E).forEach(node -> story.node(node).slowDiskBy(Duration.ZERO));
    story.runFor(ofSeconds(30));
    story.finish();
  }

  @Test
  void aFailoverOfThreeWaitsForASlowDisk() {
    Scenario three = Scenario.founded(Setup.plain(3));
    Session device = three.openSession("device");
    three.node(B).slowDiskBy(ofMillis(900));
    three.await(device.enqueue(A, "x"));

    three.crash(A);

    assertThat(three.await(device.enqueue(C, "y")).hasFailure()).isFalse();
    three.finish();
  }

  private static void startWithSlowDisks(
      Scenario story, int syncMillis, List<NodeId> slow, NodeId... all) {
    story.start(all);
    slow.forEach(node -> story.node(node).slowDiskBy(ofMillis(syncMillis / 2)));
  }

  private static void assertReadyWithin(Scenario story, Duration limit, NodeId... nodes) {
    Duration deadline = story.now().plus(limit);
    story.runUntil("the group serves", () -> Stream.of(nodes).allMatch(story::isReady));
    assertThat(story.now()).isLessThan(deadline);
  }

  @Test
  void aFlushEndsAlthoughEveryDiskIsSlow() {
    Stream.of(ALL).forEach(node -> story.node(node).slowDiskBy(ofMillis(520)));
    var _ = manager.enqueue(B, "x");
    story.runFor(ofMillis(100));

    story.crash(A);

    story.runUntil("a failover", () -> causes().contains(View.Cause.FAILOVER));
    story.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRoleIsNotHandedBackToASlowDisk(boolean isBusy) {
    story.crash(A);
    enqueue(B, "x");
    story.node(A).slowDiskBy(SLOW_OPERATION);
    story.start(A);
    story.awaitView(ALL);
    List<Packet> wedges = watch(packet -> packet.message() instanceof Message.Wedge);

    if (isBusy) {
      keepBusy(B, 60);
    } else {
      story.runFor(ofSeconds(60));
    }

    assertThat(wedges).isEmpty();
    story.node(A).slowDiskBy(Duration.ZERO);
    story.runUntil("A takes over", () -> story.sequencer().filter(A::equals).isPresent());
    story.finish();
  }

  @Test
  void aSequencerWhoseDiskIsSlowHandsOver() {
    story.node(A).slowDiskBy(ofMillis(225));

    keepBusy(B, 60);

    assertThat(story.sequencer()).contains(B);
    assertThat(causes()).containsExactly(View.Cause.HANDOVER);
    story.finish();
  }

  @Test
  void aSequencerStaysIfAllDisksAreAsSlow() {
    Stream.of(ALL).forEach(node -> story.node(node).slowDiskBy(ofMillis(225)));

    keepBusy(B, 30);

    assertThat(causes()).isEmpty();
    story.finish();
  }

  private void keepBusy(NodeId node, int seconds) {
    Duration end = story.now().plusSeconds(seconds);
    while (story.now().compareTo(end) < 0) {
      enqueue(node, "t" + ++tasks);
      story.runFor(ofMillis(100));
    }
  }
}
