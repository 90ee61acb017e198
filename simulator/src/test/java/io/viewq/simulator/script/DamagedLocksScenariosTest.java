package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.NodeId;
import io.viewq.group.log.Mark;
import io.viewq.group.message.Message.Attestation;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.Table;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Packet;
import io.viewq.simulator.cluster.Programs;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.observe.Observation.Installing;
import io.viewq.state.tasks.EntryLimits;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/**
 * C is upgraded first. All nodes run today's code, so a changed payload on C stands for what its
 * sound locks would make it compute beside the damaged ones of release 0.3.0.
 */
final class DamagedLocksScenariosTest {
  private static final Attestation WARNING = new Attestation(Mark.ORIGIN, 1, 0);

  private final Scenario story =
      Scenario.founded(
          Setup.plain(3).relayed().with(new EntryLimits(8, 8, 8)).beginningOn(Programs.OLDER));
  private final Session manager = story.openSession("manager");
  private final Session robot = story.openSession("robot");

  DamagedLocksScenariosTest() {
    story.await(manager.write(A, Verbs.enqueue(Queues.PICK, Verbs.task("x"))));
    story.runFor(Duration.ofSeconds(3));
    story.dismissCheckers();
    story.crash(C);
    StoredRows.replace(story.node(C), "payload of x", "payload of X");
    upgrade(C);
  }

  @Test
  void anUpgradedMinorityGivesTheMajoritysAnswerAndThenCopiesItsState() {
    releaseADeadTaskBesideAnUpdate();

    assertThat(claimAt(C).getPayload()).isEqualTo(Verbs.task("x").getPayload());

    awaitRepair();
  }

  @Test
  void aClaimThatWasWaitingThereIsPassedOn() {
    Claim.Builder claim = Claim.newBuilder().addQueues("empty");
    story.openSession("idle").write(C, Write.newBuilder().setClaim(claim).setWaitMs(30_000));
    story.runFor(Duration.ofSeconds(1));
    assertThat(story.node(C).passedOn()).isZero();

    releaseADeadTaskBesideAnUpdate();
    story.runFor(Duration.ofSeconds(2));

    assertThat(story.node(C).passedOn()).isOne();
  }

  @Test
  void theRepairGoesOnFromAStoreThatWasSavedBeforeTheRelease() {
    var stores = story.node(C).image().stores();
    story.node(C).allowSettingAside(false);
    releaseADeadTaskBesideAnUpdate();
    claimAt(A);
    story.runUntil("C is outvoted", () -> !story.isReady(C));
    story.runFor(Duration.ofMillis(200));
    story.crash(C);
    Node.Image image = story.node(C).image();
    story.node(C).rollBack(new Node.Image(image.files(), stores, image.map()));
    story.node(C).allowSettingAside(true);

    story.start(C);

    awaitRepair();
  }

  @Test
  void anUpgradedMajorityRepairsItselfWithoutTheOlderNodesWord() {
    story.node(C).allowSettingAside(false);
    findDamageOnC();
    claimAt(A);
    story.runUntil("C is outvoted", () -> !story.isReady(C));
    story.runFor(Duration.ofSeconds(3));
    story.crash(A, B, C);
    story.node(B).install(Programs.NEWER);
    story.node(C).allowSettingAside(true);

    story.start(B, C);

    story.awaitView(B, C);
    assertThat(story.seen(Installing.class)).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "it would have to apply the entries to its wrong state, or keep them on a low disk",
      withExceptions = AssertionError.class)
  void aReplicaVotesWhileItHasNoRoomToSetItsStateAside() {
    story.node(C).allowSettingAside(false);
    findDamageOnC();
    claimAt(A);
    story.runUntil("C is outvoted", () -> !story.isReady(C));
    story.crash(B);
    story.node(B).install(Programs.NEWER);
    story.start(B);

    story.runFor(Duration.ofSeconds(15));

    assertThat(story.isReady(B)).isTrue();
  }

  @Test
  void anUpgradedMajorityAnswersForItself() {
    releaseADeadTaskBesideAnUpdate();
    upgrade(B);

    story.await(manager.enqueue(C, "y"));

    assertThat(story.node(C).passedOn()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastOlderNodeGivesTheMajoritysAnswer(boolean reboots) {
    findDamageOnC();
    story.runFor(Duration.ofSeconds(3));
    story.crash(B);
    if (reboots) {
      story.node(B).reboot();
    }
    StoredRows.replace(story.node(B), "payload of x", "payload of X");
    story.node(B).install(Programs.NEWER);
    story.start(B);
    story.awaitView(B, C);

    assertThat(claimAt(A).getPayload()).isEqualTo(Verbs.task("X").getPayload());

    story.runFor(Duration.ofSeconds(5)); // A would stop if it had applied that claim.
    assertThat(story.isReady(A)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "the node whose upgrade gives the majority replays that entry with sound locks",
      withExceptions = AssertionFailedError.class)
  void anAnswerFromJustBeforeTheDecidingNodeStopsStands() {
    findDamageOnC();
    ClaimedTask claimed = claimAt(A);
    story.crash(A, B);
    StoredRows.replace(story.node(B), "payload of x", "payload of X");
    upgrade(B);

    Request.Builder read = Request.newBuilder().setGetTask(GetTask.newBuilder().setTask("x"));

    assertThat(story.await(story.call(B, read)).getTask().getPayload())
        .isEqualTo(claimed.getPayload());
  }

  @Test
  @ExpectedToFail(
      value = "no upgraded node has found that damage",
      withExceptions = AssertionFailedError.class)
  void anOlderNodeThatIsDamagedAfterTheOthersUpgradeGivesTheirAnswer() {
    story.crash(B);
    StoredRows.replace(story.node(B), "payload of x", "payload of X");
    upgrade(B);
    releaseADeadTaskBesideAnUpdate();

    assertThat(claimAt(A).getPayload()).isEqualTo(Verbs.task("X").getPayload());
  }

  @Test
  void theLastOlderNodeIsBackOnceItIsUpgraded() {
    findDamageOnC();
    upgrade(B);
    story.awaitView(B, C);
    story.await(manager.enqueue(A, "y"));

    upgrade(A);

    story.awaitView(A, B, C);
  }

  /** B may come back on either release, and would then outvote the other. */
  @Test
  void nobodyAnswersWhileNeitherReleaseHasAMajority() {
    findDamageOnC();
    story.crash(B);
    story.runFor(Duration.ofMillis(100));

    List<Call> calls = List.of(robot.claim(A), manager.enqueue(C, "y"));
    story.runFor(Duration.ofSeconds(10));

    assertThat(calls).noneMatch(Call::isDecided);
    assertThat(story.node(C).status(0).waitingFor()).contains("an upgrade of [" + A + "]");
    story.start(B);
    story.awaitView(A, B, C);
    assertThat(calls).noneMatch(call -> story.await(call).hasFailure());
  }

  @Test
  void aTieGoesToTheOlderNodeThatHasAnswered() {
    findDamageOnC();
    claimAt(A);
    story.runFor(Duration.ofMillis(100));
    story.crash(B);

    story.runFor(Duration.ofSeconds(6));

    assertThat(story.seen(Installing.class)).isNotEmpty();
  }

  @Test
  void aReplicaWithoutASignOfItsOwnTakesAnothersWord() {
    story.inject(new Packet(B, C, 0, WARNING));
    story.runFor(Duration.ofMillis(100));

    assertThat(claimAt(C).getPayload()).isEqualTo(Verbs.task("x").getPayload());

    awaitRepair();
    story.runFor(Duration.ofSeconds(3));
    findDamageOnC();
    upgrade(B);
    assertThat(story.sent(packet -> packet.message().equals(WARNING)))
        .extracting(Packet::to)
        .containsOnly(B);
  }

  @Test
  void whereNoDamageWasFoundTheReleasesMakeAMajorityTogether() {
    releaseADeadTaskBesideAnUpdate();
    story.crash(B);
    story.runFor(Duration.ofSeconds(1));
    assertThat(story.await(manager.enqueue(A, "y")).hasEnqueued()).isTrue();

    upgrade(B);

    story.runFor(Duration.ofSeconds(5));
    assertThat(List.of(A, B, C)).allMatch(story::isReady);
  }

  @Test
  void withoutSuchAReleaseAReplicaThatDiffersStillStops() {
    robot.claim(C);

    assertThatThrownBy(() -> story.runFor(Duration.ofSeconds(5)))
        .hasMessageContaining("the results of %s differ", C);
  }

  /** Sets the last flag of its ledger, as a check of its locks would have. */
  private void findDamageOnC() {
    story.crash(C);
    StoredRows.change(
        story.node(C),
        (table, key, row) -> {
          byte[] changed = row.clone();
          if (table == Table.ROWS && Arrays.equals(key, new byte[] {1})) {
            changed[row.length - 1] = 1;
          }
          return changed;
        });
    upgrade(C);
  }

  private void releaseADeadTaskBesideAnUpdate() {
    story.await(manager.write(A, Verbs.enqueue("dock", Verbs.task("old").setLock("pallet"))));
    Call claim = robot.write(A, Verbs.claim("old", Duration.ofMinutes(1)));
    Write.Builder burial = Verbs.requeue(story.await(claim).getClaims().getTasks(0));
    burial.setRequeue(burial.getRequeue().toBuilder().setDead(true));
    story.await(robot.write(A, burial));
    Enqueue.Builder wave = Enqueue.newBuilder().setQueue("wave");
    for (int i = 0; i < 200; i++) {
      wave.addTasks(Verbs.task("w" + i));
    }
    story.await(manager.write(A, Write.newBuilder().setEnqueue(wave)));

    Update.Builder update = Update.newBuilder().setWhere(in("wave")).setPriority(5);
    Call updating = manager.write(A, Write.newBuilder().setUpdate(update));
    story.runFor(Duration.ofMillis(10));
    Release.Builder release = Release.newBuilder().setWhere(in("dock")).setState(TaskState.DEAD);
    story.await(robot.write(A, Write.newBuilder().setRelease(release)));
    story.await(updating);
    story.runFor(Duration.ofMillis(100));
  }

  private static Where.Builder in(String queue) {
    return Where.newBuilder().setQueue(queue);
  }

  private ClaimedTask claimAt(NodeId node) {
    return story.await(robot.claim(node)).getClaims().getTasks(0);
  }

  private void upgrade(NodeId node) {
    story.crash(node);
    story.node(node).install(Programs.NEWER);
    story.start(node);
    story.runUntil(node + " is ready", () -> story.isReady(node));
    story.runFor(Duration.ofSeconds(1));
  }

  private void awaitRepair() {
    story.runUntil("C copies a state", () -> !story.seen(Installing.class).isEmpty());
    story.awaitView(A, B, C);
  }
}
