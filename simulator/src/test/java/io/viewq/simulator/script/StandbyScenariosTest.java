package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static io.viewq.simulator.script.Scenario.F;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Standbys;
import io.viewq.group.Checkpoint;
import io.viewq.group.NodeId;
import io.viewq.group.Tuning;
import io.viewq.group.flush.Consent;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.MemoryStore;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Crowding;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.cluster.Sites;
import io.viewq.simulator.cluster.StandbyWatch;
import io.viewq.simulator.observe.Observation.CopyReached;
import io.viewq.simulator.observe.Observation.CopySetAside;
import io.viewq.simulator.observe.Observation.CopyWroteChunk;
import io.viewq.simulator.observe.Observation.Installing;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import io.viewq.simulator.observe.ReplicaId;
import io.viewq.storage.log.LogLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The site "east" has A, B and C, and one group. Its standby is on D, E and F, which are "west".
 */
final class StandbyScenariosTest {
  private static final int GROUP = 2;
  private static final int CHILD = 5;
  private static final List<NodeId> SITE = List.of(A, B, C);
  private static final List<NodeId> HOST = List.of(D, E, F);
  private static final int TASK_BYTES = 16 << 10;

  private static final LogLimits LOG =
      new LogLimits(32 << 10, 32 << 10, 512 << 10, 640 << 10, 64 << 10, 600_000);

  private final Scenario story =
      Scenario.founded(
          new Setup(3, 1, Tuning.DEFAULT, LOG, 600_000, 1 << 20, 1_000, 200, 500)
              .with(new Sites(List.of("east", "west", "north"), 1, "spare", 2)));
  private final StandbyWatch standby = story.cluster().standbys();
  private final Random random = new Random(1);
  private final String session = openSession("first");
  private long seq;

  @Test
  void entriesCrossTheUplinkOnceAndCompressed() {
    addStandby(10);
    long before = standby.receivedBytes("east");

    enqueue(20);
    awaitAllCopied();

    // The payloads are hexadecimal digits.
    assertThat(standby.receivedBytes("east") - before)
        .isBetween(10L * TASK_BYTES, 14L * TASK_BYTES);
    story.finish();
  }

  @Test
  void anotherKeeperPullsOnceThePullerHasDied() {
    addStandby(10);
    for (NodeId keeper : HOST) {
      story.crash(keeper);
      enqueue(1);
      HOST.stream().filter(it -> !it.equals(keeper)).forEach(it -> awaitCopied(it, GROUP));
      story.start(keeper);
      awaitAllCopied();
    }

    assertThat(snapshotsOf(GROUP)).hasSize(HOST.size());
    story.finish();
  }

  @Test
  void aCopyGetsNoEntryThatAFlushCuts() {
    addStandby(10);
    NodeId sequencer = story.cluster().sequencer(GROUP).orElseThrow().id();
    for (NodeId follower : SITE.stream().filter(it -> !it.equals(sequencer)).toList()) {
      HOST.forEach(keeper -> story.cut(keeper, follower));
    }
    enqueue(1);
    awaitAllCopied();
    long stable = story.node(sequencer).delivered(GROUP).index();

    Interception lost = story.intercept(packets().from(sequencer));
    story.send(story.clients().number(nextEnqueue()), sequencer);
    // The puller tries each follower in vain before it asks the sequencer again.
    story.runFor(ofSeconds(20));
    assertThat(story.node(sequencer).logEnd(GROUP).orElseThrow().index()).isGreaterThan(stable);
    story.crash(sequencer);
    lost.lift();
    story.runUntil("another sequences", () -> story.cluster().sequencer(GROUP).isPresent());

    story.finish();
    assertThat(story.seen(CopySetAside.class)).isEmpty();
  }

  @Test
  void aCutThatOutlastsTheLogAndTheSitesProcessesNeedsNoSnapshot() {
    addStandby(1);
    cutTheUplink();
    outgrowTheLog();
    assertThat(SITE).allMatch(node -> standby.spoolBytes(node) > 0);
    assertThat(standby.stateOf(E, GROUP).orElseThrow().lagMillis()).isGreaterThan(10_000);
    story.crash(A, B, C);
    story.start(A, B, C);
    outgrowTheLog();

    story.finish();
    assertThat(snapshotsOf(GROUP)).hasSize(HOST.size());
  }

  @Test
  void theLagOutlastsARestartOfTheKeepersAndIsUnknownAfterARebootUntilTheSiteAnswers() {
    addStandby(10);
    cutTheUplink();
    story.runFor(ofSeconds(30));
    story.crash(D, E, F);
    story.start(D, E, F);
    story.runFor(ofSeconds(5));

    assertThat(HOST)
        .map(node -> standby.stateOf(node, GROUP).orElseThrow())
        .allMatch(copy -> copy.isWhole() && Math.abs(copy.lagMillis() - 35_000) < 1_500);

    story.reboot(D, E, F);
    story.start(D, E, F);
    story.runFor(ofSeconds(5));
    assertThat(HOST)
        .map(node -> standby.stateOf(node, GROUP).orElseThrow())
        .allMatch(copy -> copy.isWhole() && !copy.knowsLag());

    story.finish();
    assertThat(HOST).allMatch(node -> standby.stateOf(node, GROUP).orElseThrow().knowsLag());
  }

  @Test
  void aFirstCopyIsStillWholeAfterARestartThatFollowsSoon() {
    addStandby(10);
    story.runFor(ofSeconds(1));
    cutTheUplink();
    story.reboot(D, E, F);
    story.start(D, E, F);
    story.runFor(ofSeconds(2));

    assertThat(HOST).allMatch(node -> standby.stateOf(node, GROUP).orElseThrow().isWhole());
    story.finish();
  }

  @Test
  void aLowDiskGivesTheSpoolUpAndTheStandbyCopiesAnew() {
    addStandby(10);
    cutTheUplink();
    outgrowTheLog();

    SITE.forEach(node -> story.node(node).setCrowding(Crowding.LOW));
    story.runFor(ofSeconds(1));
    assertThat(SITE).allMatch(node -> standby.spoolBytes(node) == 0);
    SITE.forEach(node -> story.node(node).setCrowding(Crowding.NONE));

    story.finish();
    assertThat(snapshotsOf(GROUP)).hasSize(2 * HOST.size());
    assertThat(story.seen(CopySetAside.class)).isEmpty();
  }

  @Test
  void aSnapshotKeepsToTheRateAndResumesAfterALongCut() {
    enqueue(100);
    order(new MapChange.AddStandby("east", "west", /* mbit= */ 1, /* replicas= */ 1));
    story.runUntil("a chunk has come", () -> !story.seen(CopyWroteChunk.class).isEmpty());
    long before = standby.receivedBytes("east");
    story.runFor(ofSeconds(5));
    assertThat(standby.receivedBytes("east") - before).isBetween(3 * 125_000L, 6 * 125_000L);
    assertThat(snapshotsOf(GROUP)).isEmpty();

    cutTheUplink();
    outgrowTheLog();
    story.runFor(ofSeconds(100));
    story.finish();

    assertThat(story.seen(CopyWroteChunk.class))
        .extracting(CopyWroteChunk::snapshot)
        .containsOnly(snapshotsOf(GROUP).getFirst().after());
  }

  @Test
  void aSnapshotWhoseSourceDiesComesFromAnother() {
    enqueue(100);
    order(new MapChange.AddStandby("east", "west", /* mbit= */ 1, /* replicas= */ 1));
    story.runUntil("a chunk has come", () -> !story.seen(CopyWroteChunk.class).isEmpty());

    story.crash(story.cluster().registry().of(GROUP).lineup().replicas().getLast());

    story.runUntil("the copy is current", standby::areAllCurrent);
    story.finish();
  }

  @Test
  void aFirstSnapshotFromALostSiteGivesWayToAKeeperThatReturns() {
    enqueue(200);
    addStandby(1);
    story.crash(D, E, F);
    story.node(D).wipe();
    int chunks = story.seen(CopyWroteChunk.class).size();
    story.start(D);
    story.runUntil("it has begun", () -> story.seen(CopyWroteChunk.class).size() > chunks);
    story.crash(A, B, C);

    story.start(E);

    story.runUntil("it is whole", () -> standby.stateOf(D, GROUP).orElseThrow().isWhole());
    story.finish();
  }

  @Test
  void aSplitInTheGapIsRepeatedOnTheParentsCopy() {
    addStandby(1);
    cutTheUplink();
    move("east-dock", "");
    outgrowTheLog();

    story.finish();
    assertThat(HOST).allMatch(node -> standby.isCurrent(node, CHILD));
    assertThat(snapshotsOf(CHILD)).isEmpty();
    assertThat(snapshotsOf(GROUP)).hasSize(HOST.size());
  }

  @Test
  void aChildsOwnSplitInTheGapIsRepeatedOnItsCopy() {
    addStandby(10);
    cutTheUplink();
    order(new MapChange.MoveZones(List.of("east-dock", "east-yard"), ""));
    story.runUntil("the child serves", () -> story.sites().map().showsFounded(CHILD));
    story.runUntil("the split is over", () -> story.sites().map().splitsUnderWay().isEmpty());
    order(new MapChange.MoveZones(List.of("east-dock"), ""));
    story.runUntil("its child serves", () -> story.sites().map().showsFounded(CHILD + 1));

    story.finish();
    assertThat(HOST).allMatch(node -> standby.isCurrent(node, CHILD + 1));
    assertThat(snapshotsOf(CHILD + 1)).isEmpty();
  }

  @Test
  void aKeeperThatCannotPrepareAForkCopiesTheChildInstead() {
    addStandby(10);
    HOST.forEach(node -> story.node(node).allowCopies(false));
    move("east-dock", "");

    story.finish();
    assertThat(snapshotsOf(CHILD)).hasSize(HOST.size());
  }

  @Test
  void aSnapshotThatWouldNotFitNeverCrossesTheUplink() {
    SITE.forEach(node -> story.node(node).setRoom(900 << 20, /* groupBytes= */ 100 << 20));
    HOST.forEach(node -> story.node(node).setRoom(60 << 20, /* groupBytes= */ 0));
    order(new MapChange.AddStandby("east", "west", 10, /* replicas= */ 0));

    story.runFor(ofSeconds(20));
    assertThat(story.seen(CopyWroteChunk.class)).isEmpty();
    assertThat(obstacles()).anyMatch(it -> it.contains("free at least 41 MiB"));

    HOST.forEach(node -> story.node(node).setRoom(900 << 20, /* groupBytes= */ 0));
    story.runUntil("the standby is current", standby::areAllCurrent);
    assertThat(obstacles()).allMatch(String::isEmpty);
  }

  @Test
  void aSiteWhoseDisksAreLowGivesASnapshotThatCostsItNothing() {
    SITE.forEach(node -> story.node(node).setCrowding(Crowding.LOW));

    addStandby(10);

    assertThat(snapshotsOf(GROUP)).hasSize(HOST.size());
  }

  @Test
  void aSiteThatLosesRoomToItsSnapshotsGivesThemUpAndSaysSo() {
    enqueue(200);
    SITE.forEach(node -> story.node(node).setCrowding(Crowding.LOW));
    order(new MapChange.AddStandby("east", "west", 1, /* replicas= */ 0));
    for (long roomBytes = 1L << 40; obstacles().stream().allMatch(String::isEmpty); ) {
      assertThat(roomBytes).as("the room when the keepers still know no cause").isPositive();
      long leftBytes = roomBytes /= 2;
      SITE.forEach(node -> story.node(node).setRoom(leftBytes, /* groupBytes= */ 0));
      story.runFor(ofSeconds(1));
    }
    assertThat(obstacles()).anyMatch(it -> it.contains("too little room to hold a snapshot"));

    int chunks = story.seen(CopyWroteChunk.class).size();
    story.runFor(ofSeconds(20));
    assertThat(story.seen(CopyWroteChunk.class)).hasSize(chunks);

    story.runFor(ofSeconds(40));
    story.runUntil("the standby is current", standby::areAllCurrent);
  }

  private List<String> obstacles() {
    return HOST.stream()
        .flatMap(node -> standby.stateOf(node, GROUP).stream())
        .map(it -> it.obstacle())
        .toList();
  }

  @Test
  void aZoneThatMovesAwayKeepsItsStandbyUntilItHasArrived() {
    addStandby(10);
    List<NodeId> north = story.cluster().setup().nodesOf("north");
    story.crash(north.get(1), north.get(2));
    move("east-dock", "north");
    story.runFor(ofSeconds(5));

    story.crash(A, B, C);
    story.runFor(ofSeconds(5));
    assertThat(HOST).allMatch(node -> standby.stateOf(node, CHILD).orElseThrow().isWhole());

    story.finish();
    assertThat(story.cluster().replicas(CHILD)).isEqualTo(north);
    assertThat(HOST).noneMatch(node -> story.node(node).holds(CHILD));
  }

  @Test
  void aZoneThatMovesInIsCopiedBeforeItHasArrived() {
    addStandby(10);
    story.crash(C);
    move("north-dock", "east");

    HOST.forEach(
        node -> story.runUntil("the child is copied", () -> standby.isCurrent(node, CHILD)));
    assertThat(story.cluster().replicas(CHILD)).isNotEqualTo(SITE);
    story.finish();
  }

  @Test
  void aZoneThatMovesToTheHostBeginsFromItsCopies() {
    addStandby(10);
    move("east-dock", "");
    HOST.forEach(
        node -> story.runUntil("the child is copied", () -> standby.isCurrent(node, CHILD)));

    move("east-dock", "west");

    story.finish();
    assertThat(story.cluster().replicas(CHILD)).isEqualTo(HOST);
    assertThat(story.seen(Installing.class)).noneMatch(it -> it.replica().group() == CHILD);
  }

  @Test
  void whatARecoveryHasLostIsSetAsideAndTheStandbyGoesOn() {
    addStandby(10);
    List<Node.Image> old = SITE.stream().map(node -> story.node(node).image()).toList();
    enqueue(3);
    awaitAllCopied();
    story.dismissCheckers();
    story.node(A).rollBack(old.getFirst());
    story.reboot(A);
    story.wipe(B, C);
    HOST.forEach(node -> story.node(node).allowSettingAside(false));
    story.start(A, B, C);
    story.runUntil("the word is taken", () -> story.node(A).recover(GROUP, Consent.TO_ANY_LOG));
    story.runUntil("the group serves", () -> story.node(A).status(GROUP).ready());

    story.runFor(ofSeconds(20));
    assertThat(snapshotsOf(GROUP)).hasSize(HOST.size());
    assertThat(HOST)
        .map(node -> standby.stateOf(node, GROUP).orElseThrow())
        .allMatch(it -> it.lagMillis() > 20_000)
        .anyMatch(it -> it.obstacle().contains("cannot store"));

    HOST.forEach(node -> story.node(node).allowSettingAside(true));
    story.finish();
    assertThat(story.seen(CopySetAside.class)).hasSize(HOST.size());
    awaitAllCopied();
  }

  @Test
  void aCopyWhoseDigestsDifferIsSetAsideAndTakenAgain() {
    addStandby(10);
    story.runFor(ofSeconds(3));
    story.dismissCheckers();
    story.crash(E);
    Node.Image image = story.node(E).image();
    List<MemoryStore> stores = new ArrayList<>(image.stores());
    MemoryStore wrong = stores.get(GROUP).copy();
    Checkpoint at = wrong.checkpoint();
    wrong.write(
        new Checkpoint(at.index(), at.position(), at.timeMillis(), at.digest() + 1, at.views()),
        _ -> {});
    stores.set(GROUP, wrong);
    story.node(E).rollBack(new Node.Image(image.files(), stores, image.map()));
    story.start(E);

    enqueue(1);
    story.runUntil("it is set aside", () -> !story.seen(CopySetAside.class).isEmpty());

    story.finish();
    assertThat(story.seen(CopySetAside.class))
        .containsExactly(new CopySetAside(new ReplicaId(E, GROUP)));
    assertThat(snapshotsOf(GROUP).getLast().after()).isEqualTo(story.node(A).delivered(GROUP));
  }

  /** What is wrong with a standby. */
  enum Trouble {
    STALLED,
    FULL,
    COPYING
  }

  @ParameterizedTest
  @EnumSource(Trouble.class)
  void theSiteNeverWaitsForItsStandbyWhileTheLinkFlaps(Trouble trouble) {
    enqueue(100);
    Duration usual = slowestOf(20);
    if (trouble == Trouble.COPYING) {
      order(new MapChange.AddStandby("east", "west", /* mbit= */ 1, /* replicas= */ 0));
    } else {
      addStandby(10);
      HOST.forEach(node -> story.node(node).setDiskStalled(trouble == Trouble.STALLED));
      HOST.forEach(node -> story.node(node).setDiskFull(trouble == Trouble.FULL));
    }
    long views = viewsOfTheSite();

    for (int flap = 0; flap < 5; flap++) {
      cutTheUplink();
      assertThat(slowestOf(10)).isLessThan(usual.multipliedBy(2));
      story.mend();
      assertThat(slowestOf(10)).isLessThan(usual.multipliedBy(2));
    }

    assertThat(HOST).noneMatch(node -> standby.isCurrent(node, GROUP));
    assertThat(viewsOfTheSite()).isEqualTo(views);
    story.finish();
  }

  @Test
  void aStandbyThatIsRemovedLeavesNoCopyOrSpoolEvenOnANodeThatWasDown() {
    addStandby(10);
    story.crash(F);
    cutTheUplink();
    outgrowTheLog();

    order(new MapChange.RemoveStandby("east"));

    story.finish();
    assertThat(HOST).noneMatch(node -> story.node(node).holds(GROUP));
    assertThat(SITE).allMatch(node -> standby.spoolBytes(node) == 0);
  }

  @Test
  void theOnlyCopyMovesOffADrainedNodeWhileTheSiteIsDead() {
    order(new MapChange.AddStandby("east", "west", /* mbit= */ 10, /* replicas= */ 1));
    story.runUntil("the copy is current", standby::areAllCurrent);
    NodeId first = keepers().getFirst();
    story.crash(A, B, C);

    order(
        new MapChange.Add(
            List.of(new MapChange.Newcomer(Setup.addressOf(new NodeId(10)), "", "west"))));
    order(new MapChange.Drain(List.of(first)));

    story.runUntil("the first has given it up", () -> !story.node(first).holds(GROUP));
    assertThat(keepers())
        .singleElement()
        .matches(it -> standby.stateOf(it, GROUP).orElseThrow().isWhole());
    story.finish();
  }

  @Test
  void aDrainedKeeperWaitsUntilItsHeirHasWhatCameAfterTheSnapshot() {
    enqueue(200);
    order(new MapChange.AddStandby("east", "west", /* mbit= */ 100, /* replicas= */ 1));
    story.runUntil("the copy is current", standby::areAllCurrent);
    NodeId first = keepers().getFirst();
    order(
        new MapChange.Add(
            List.of(new MapChange.Newcomer(Setup.addressOf(new NodeId(10)), "", "west"))));
    order(new MapChange.Drain(List.of(first)));
    NodeId heir = keepers().getFirst();
    story.node(heir).slowDiskBy(ofMillis(300));
    int chunks = story.seen(CopyWroteChunk.class).size();
    story.runUntil("it has begun", () -> story.seen(CopyWroteChunk.class).size() > chunks);
    story.runFor(ofSeconds(2));
    enqueue(20);
    awaitCopied(first, GROUP);
    story.crash(A, B, C);
    story.runFor(ofSeconds(1));
    long position = standby.stateOf(first, GROUP).orElseThrow().position();
    assertThat(standby.stateOf(heir, GROUP).orElseThrow().isWhole()).isFalse();

    story.runUntil(
        "it is installing",
        () -> snapshotsOf(GROUP).stream().anyMatch(it -> it.copy().node().equals(heir)));
    story.node(heir).setCrowding(Crowding.LOW);
    story.runFor(ofSeconds(5));
    assertThat(standby.stateOf(heir, GROUP).orElseThrow().isWhole()).isTrue();
    assertThat(standby.stateOf(heir, GROUP).orElseThrow().position()).isLessThan(position);
    assertThat(keepers()).contains(first);

    story.node(heir).setCrowding(Crowding.NONE);
    story.runUntil("the first has given it up", () -> !story.node(first).holds(GROUP));

    assertThat(standby.stateOf(heir, GROUP).orElseThrow().position()).isEqualTo(position);
    story.finish();
  }

  private List<NodeId> keepers() {
    return Standbys.of(story.sites().map(), "east").orElseThrow().keepers();
  }

  private void addStandby(int mbit) {
    order(new MapChange.AddStandby("east", "west", mbit, /* replicas= */ 0));
    story.runUntil("the standby is current", standby::areAllCurrent);
  }

  private void order(MapChange change) {
    story.sites().split(change, /* force= */ true);
  }

  private void move(String zone, String site) {
    order(new MapChange.MoveZones(List.of(zone), site));
    story.runUntil("the child serves", () -> story.sites().map().showsFounded(CHILD));
  }

  private void cutTheUplink() {
    story.partition(A, B, C);
  }

  private void awaitAllCopied() {
    HOST.forEach(node -> awaitCopied(node, GROUP));
  }

  private void awaitCopied(NodeId keeper, int group) {
    long position =
        SITE.stream()
            .mapToLong(it -> story.node(it).delivered(group).position())
            .max()
            .orElseThrow();
    story.runUntil(
        keeper + " has it all",
        () -> standby.stateOf(keeper, group).filter(it -> it.position() >= position).isPresent());
  }

  private List<CopyReached> snapshotsOf(int group) {
    return story.seen(CopyReached.class).stream()
        .filter(it -> it.by() == CopyReached.By.SNAPSHOT && it.copy().group() == group)
        .toList();
  }

  private long viewsOfTheSite() {
    return story.seen(ViewDelivered.class).stream()
        .filter(it -> it.replica().group() == GROUP)
        .count();
  }

  /** Writes twice what the log keeps, over 13 s. */
  private void outgrowTheLog() {
    for (int task = 0; task < 64; task++) {
      enqueue(1);
      story.runFor(ofMillis(200));
    }
  }

  private Duration slowestOf(int tasks) {
    Duration slowest = Duration.ZERO;
    for (int task = 0; task < tasks; task++) {
      Duration began = story.now();
      enqueue(1);
      slowest = Collections.max(List.of(slowest, story.now().minus(began)));
      story.runFor(ofMillis(100));
    }
    return slowest;
  }

  private void enqueue(int tasks) {
    for (int task = 0; task < tasks; task++) {
      assertThat(story.await(story.clients().call(nextEnqueue(), A)).hasEnqueued()).isTrue();
    }
  }

  private Request nextEnqueue() {
    byte[] noise = new byte[TASK_BYTES / 2];
    random.nextBytes(noise);
    NewTask.Builder task =
        NewTask.newBuilder()
            .setId("task" + ++seq)
            .setPayload(ByteString.copyFromUtf8('"' + HexFormat.of().formatHex(noise) + '"'));
    Write.Builder write =
        Write.newBuilder()
            .setSession(session)
            .setSeq(seq)
            .setEnqueue(Enqueue.newBuilder().setQueue(Queues.PICK).addTasks(task));
    return Request.newBuilder().setZone("east").setWrite(write).build();
  }

  private String openSession(String key) {
    Request.Builder open =
        Request.newBuilder().setZone("east").setOpenSession(OpenSession.newBuilder().setKey(key));
    return story.await(story.clients().call(open.build(), A)).getSessionOpened().getSession();
  }
}
