package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.topology.MapChange;
import io.viewq.group.NodeId;
import io.viewq.group.message.Message.Attestation;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.Request;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Programs;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.cluster.Sites;
import io.viewq.simulator.observe.Observation.Forked;
import io.viewq.simulator.observe.Observation.Installing;
import io.viewq.simulator.observe.Observation.Owns;
import io.viewq.simulator.observe.Observation.SetAside;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site has been added, and replicas of the shared group are left as release 0.3.0 could. */
final class WrongZonesScenariosTest {
  private static final String KEPT = "new-a";

  private final Scenario story =
      Scenario.founded(
          Setup.plain(3).beginningOn(Programs.OLDER).with(Sites.FIRST_IS_ADDED.withSplits(1)));
  private final Node.Image beforeTheSite = story.node(C).image();
  private final Session manager = story.openSession("manager");

  WrongZonesScenariosTest() {
    enqueue("x");
    story.runUntil("a zone is in use", story.clients().settle(KEPT)::hasEnqueued);
    story.sites().addSite();
    story.runUntil("the site opens", story.sites()::isSiteOpen);
    story.runFor(Duration.ofSeconds(3));
    story.dismissCheckers();
  }

  @Test
  void aReplicaTakesBackAKeptZoneBeforeItReplaysItsLog() {
    story.crash(A, B);
    loseKeptZone(C);

    story.start(C);

    assertThat(ownsKeptZone(C)).isTrue();
  }

  @Test
  void aReplicaWithAnOldMapLearnsTheKeptZonesFromTheLog() {
    story.crash(A, B);
    loseKeptZone(C);
    Node.Image wrong = story.node(C).image();
    story.node(C).rollBack(new Node.Image(wrong.files(), wrong.stores(), beforeTheSite.map()));
    story.node(C).setCutFromRegistry(true);
    story.start(A, B, C);
    assertThat(ownsKeptZone(C)).isFalse();

    story.runUntil("C owns the zone", () -> ownsKeptZone(C));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void anOutvotedReplicaSetsItsStateAsideAndCopiesTheOthers(int number) {
    NodeId wrong = new NodeId(number);
    changePayload(wrong, "X");
    claimWithAll(wrong);

    story.runUntil("it is set aside", () -> !story.seen(SetAside.class).isEmpty());
    enqueue("meanwhile");

    assertAllAreRightAfter(/* copies= */ 1);
  }

  @Test
  void aVerdictFromAnEarlierRunStopsNoNodeAndWaitsForRoomToSetAside() {
    changePayload(C, "X");
    story.node(C).allowSettingAside(false);
    claimWithAll(C);
    story.runUntil("C is outvoted", () -> !story.isReady(C));
    story.runFor(Duration.ofSeconds(1));

    story.reboot(C);
    story.start(C);
    story.runFor(Duration.ofSeconds(15));
    assertThat(story.node(C).status(0).waitingFor()).isEqualTo("its wrong state to be set aside");

    story.node(C).allowSettingAside(true);
    assertAllAreRightAfter(/* copies= */ 1);
  }

  @Test
  void oneRightReplicaMendsTwoThatHadLostZones() {
    changePayload(A, "X");
    changePayload(B, "Y");
    List.of(A, B).forEach(this::loseKeptZone);

    claimWithAll(A, B);

    assertAllAreRightAfter(/* copies= */ 2);
  }

  @Test
  void aTieEndsThoughNoReplicaKnowsThatItHadLostZones() {
    changePayload(B, "X");
    changePayload(C, "Y");

    claimWithAll(B, C);

    assertAllAreRightAfter(/* copies= */ 2);
  }

  @Test
  void aTieThatWasLostIsRememberedAfterARestart() {
    changePayload(B, "X");
    changePayload(C, "Y");
    List.of(B, C).forEach(node -> story.node(node).allowSettingAside(false));
    claimWithAll(B, C);
    story.runUntil("both yield", () -> !story.isReady(B) && !story.isReady(C));
    story.runFor(Duration.ofSeconds(1));
    story.crash(A, B, C);

    story.start(B, C);
    story.runFor(Duration.ofSeconds(10));

    assertThat(List.of(B, C)).noneMatch(node -> story.node(node).status(0).serving());
    List.of(B, C).forEach(node -> story.node(node).allowSettingAside(true));
    story.start(A);
    assertAllAreRightAfter(/* copies= */ 2);
  }

  @Test
  void anUpgradedMinorityConfirmsNothingThatTwoWrongReplicasCouldTakeBack() {
    changePayload(A, "X");
    changePayload(B, "X");
    story.crash(C);
    story.node(C).install(Programs.NEWER);
    story.start(A, B, C);
    story.awaitView(A, B, C);
    story.runFor(Duration.ofSeconds(1));

    assertThat(story.await(manager.claim(C)).getClaims().getTasks(0).getPayload())
        .isEqualTo(Verbs.task("X").getPayload());
  }

  @Test
  void aChildThatAWrongReplicaForkedIsRepairedToo() {
    changePayload(C, "X");
    story.start(C);
    story.awaitView(A, B, C);
    String zone = story.cluster().setup().zones().getFirst();
    story.sites().split(new MapChange.MoveZones(List.of(zone), ""), /* force= */ false);
    var digests = story.intercept(it -> it.message() instanceof Attestation && it.group() == 0);
    story.await(manager.claim(B));
    story.runUntil("all have forked", () -> story.seen(Forked.class).size() == 3);
    digests.lift();

    story.runUntil(
        "C copies the child",
        () ->
            story.seen(Installing.class).stream()
                .anyMatch(it -> it.replica().node().equals(C) && it.replica().group() != 0));

    assertThat(story.seen(SetAside.class)).anyMatch(it -> it.replica().group() != 0);
  }

  @Test
  void aWrongReplicaIsNotCopiedWhileTheRightOneIsAway() {
    changePayload(B, "X");
    story.node(B).allowSettingAside(false);
    claimWithAll(B);
    story.runUntil("B is outvoted", () -> !story.isReady(B));
    story.runFor(Duration.ofSeconds(3));
    story.crash(A, B);
    changePayload(C, "Y");
    loseKeptZone(C);
    story.node(B).allowSettingAside(true);

    story.start(B, C);
    story.runFor(Duration.ofSeconds(30));

    assertThat(story.sequencer()).contains(C);
    assertThat(story.seen(Installing.class)).isEmpty();
  }

  @Test
  void aboveTheFirstLevelOtherZonesAreOutvotedBeforeAnyWrite() {
    for (Node node : story.cluster().nodes()) {
      node.crash();
      node.install(Programs.NEWER);
      node.start();
    }
    story.runUntil("all serve", story.cluster()::isWhole);
    story.sites().askForUpgrade(story.cluster().nodes()).run();
    story.runFor(Duration.ofSeconds(5));
    loseKeptZone(C);
    story.start(C);

    assertThatThrownBy(() -> story.runFor(Duration.ofSeconds(10)))
        .hasMessageContaining("the results of %s differ", C);
  }

  private void enqueue(String task) {
    assertThat(
            story
                .await(manager.write(B, Verbs.enqueue(Queues.PICK, Verbs.task(task))))
                .hasEnqueued())
        .isTrue();
  }

  private void loseKeptZone(NodeId node) {
    story.crash(node);
    StoredRows.renameKeptZone(story.node(node), KEPT, "new-z");
  }

  private void changePayload(NodeId node, String name) {
    story.crash(node);
    StoredRows.replace(story.node(node), "payload of x", "payload of " + name);
  }

  private void claimWithAll(NodeId... stopped) {
    story.start(stopped);
    story.awaitView(A, B, C);
    story.await(manager.claim(B));
  }

  private void assertAllAreRightAfter(int copies) {
    story.runUntil("states are copied", () -> story.seen(Installing.class).size() == copies);
    story.awaitView(A, B, C);
    enqueue("y");
    story.crash(A, B, C);
    story.start(A, B, C);
    story.runFor(Duration.ofSeconds(10));
    for (NodeId node : List.of(A, B, C)) {
      Request.Builder read = Request.newBuilder().setGetTask(GetTask.newBuilder().setTask("x"));
      assertThat(story.isReady(node)).isTrue();
      assertThat(story.await(story.call(node, read)).getTask().getPayload())
          .isEqualTo(Verbs.task("x").getPayload());
    }
    assertThat(story.seen(Installing.class)).hasSize(copies);
  }

  private boolean ownsKeptZone(NodeId node) {
    return story.seen(Owns.class).stream()
        .filter(it -> it.replica().node().equals(node) && it.replica().group() == 0)
        .toList()
        .getLast()
        .zones()
        .owns(KEPT);
  }
}
