package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static io.viewq.simulator.script.Scenario.F;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.flush.Consent;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Sites;
import io.viewq.simulator.observe.Observation.SetAside;
import java.util.List;
import org.junit.jupiter.api.Test;

/** More disks are lost around a split than a group survives. D, E and F may become a site. */
final class SplitRecoveryScenariosTest extends SplitStory {
  private final List<Node.Image> beforeTheSplit;

  SplitRecoveryScenariosTest() {
    super(Sites.FIRST_IS_ADDED);
    enqueue(A, "before");
    story.runFor(ofSeconds(2));
    beforeTheSplit = REPLICAS.stream().map(node -> story.node(node).image()).toList();
  }

  @Test
  void aParentThatIsRecoveredToBeforeTheSplitLeavesTheZoneToItsChild() {
    story.sites().addSite();
    awaitWhole();
    move("new", zone);
    awaitWhole();
    int child = story.sites().groupOf(zone);
    ClaimedTask held = hold("after", ofHours(1));

    setCutFromRegistry(true);
    recoverParentFromBeforeTheSplit();
    assertThat(story.send(manager.prepare(Verbs.claim()), A).awaitError())
        .isEqualTo(ErrorCode.NO_QUORUM);
    setCutFromRegistry(false);

    succeed(robot, A, Verbs.complete(held));
    assertThat(lastWriter()).isEqualTo(child);
    story.finish();
    assertThat(forkers()).containsExactlyInAnyOrder(A, B, C);
  }

  @Test
  void aSplitOfWhichNothingIsLeftIsMadeAgain() {
    splitUpTo(Step.FIRST_FORK);

    recoverParentFromBeforeTheSplit();

    story.finish();
    assertThat(story.sites().groupOf(zone)).isEqualTo(CHILD);
    assertThat(story.stateOf("before", C)).isEqualTo(TaskState.READY);
  }

  @Test
  void aChildThatIsMadeAgainOutranksTheFirstOnANodeThatWasAway() {
    splitUpTo(Step.FIRST_FORK);
    setCutFromRegistry(true);
    story.runFor(ofSeconds(2));
    story.crash(C);
    Node.Image withFirstChild = story.node(C).image();

    recoverParentFromBeforeTheSplit();
    setCutFromRegistry(false);
    story.runUntil("the child serves", () -> story.sites().map().showsFounded(CHILD));
    succeed(story.openSession("office"), A, Verbs.enqueue(Queues.PICK, Verbs.task("after")));
    story.node(C).rollBack(withFirstChild);

    story.finish();
    assertThat(story.stateOf("before", C)).isEqualTo(TaskState.READY);
    assertThat(story.stateOf("after", C)).isEqualTo(TaskState.READY);
  }

  @Test
  void aChildOfWhichNothingIsLeftIsRecoveredFromItsParent() {
    move("", zone);
    awaitWhole();

    recoverParentFromBeforeTheSplit();
    story.start(C);
    story.runFor(ofSeconds(15));
    assertThat(story.cluster().sequencer(CHILD)).isEmpty();
    assertThat(story.node(A).recover(CHILD, Consent.TO_NEWEST_LOG)).isTrue();

    assertThat(story.stateOf("before", B)).isEqualTo(TaskState.READY);
    story.resume(CHILD, B);
    succeed(story.openSession("spare"), C, Verbs.claim("before", ofHours(1)));
    assertThat(lastWriter()).isEqualTo(CHILD);
    story.finish();
  }

  @Test
  void aNodeThatRunsAnEmptyReplicaOfTheChildMakesWayForItsBackup() {
    move("", zone);
    awaitWhole();
    story.dismissCheckers();
    story.node(A).rollBack(beforeTheSplit.getFirst());
    story.wipe(B, C);
    story.reboot(A);
    story.start(A, B, C);
    story.runFor(ofSeconds(5));
    story.node(A).letGrantsPass();
    assertThat(story.node(A).recover(0, Consent.TO_NEWEST_LOG)).isTrue();
    story.runFor(ofSeconds(15));

    assertThat(REPLICAS).allMatch(node -> story.node(node).logEnd(CHILD).isPresent());
    story.wipe(A);
    story.start(A);
    story.runFor(ofSeconds(5));
    assertThat(story.node(B).recover(CHILD, Consent.TO_NEWEST_LOG)).isTrue();
    assertThat(story.stateOf("before", C)).isEqualTo(TaskState.READY);
  }

  @Test
  void aLostChildThatHadLeftItsParentsNodesGetsABackupToo() {
    int child = loseChildAtAnotherSite();

    recoverParentFromBeforeTheSplit();
    story.runFor(ofSeconds(15));
    story.crash(A);
    story.start(A);
    story.runFor(ofSeconds(15));

    assertThat(nodesThatSetAside(child)).containsExactlyInAnyOrder(A, B);
    assertThat(story.node(A).logEnd(child)).isEmpty();
  }

  @Test
  void aBackupStaysInTheStoreUntilItCanBeSetAside() {
    int child = loseChildAtAnotherSite();
    story.node(A).allowSettingAside(false);

    recoverParentFromBeforeTheSplit();
    story.runFor(ofSeconds(15));
    story.crash(A);
    story.start(A);
    story.runFor(ofSeconds(15));
    assertThat(story.node(A).logEnd(child)).isPresent();
    story.node(A).allowSettingAside(true);
    story.runFor(ofSeconds(15));

    assertThat(nodesThatSetAside(child)).containsExactly(B, A);
    assertThat(story.node(A).logEnd(child)).isEmpty();
  }

  @Test
  void aBackupThatCannotBeSetAsideDoesNotHinderALivingChild() {
    int child = moveToAnotherSite();
    enqueue(A, "after");
    story.node(A).allowSettingAside(false);

    recoverParentFromBeforeTheSplit();
    story.runFor(ofSeconds(15));

    assertThat(story.node(A).logEnd(child)).isPresent();
    succeed(robot, A, Verbs.claim("after", ofHours(1)));
    assertThat(story.node(D).view(child).orElseThrow().epoch().era()).isZero();
  }

  @Test
  void aChildThatLivesOutranksWhatItsRecoveredParentLeavesOfIt() {
    story.crash(C);
    decideWithoutC();
    story.runUntil("the child serves", () -> story.sites().map().showsFounded(CHILD));
    enqueue(A, "after");
    story.dismissCheckers();
    story.crash(A);
    story.wipe(B);
    story.start(B, C);
    story.runUntil("C has heard of the child", story.node(C)::hasNewestMap);
    story.crash(C);
    story.start(C);
    story.runFor(ofSeconds(3));
    assertThat(story.node(C).recover(0, Consent.TO_NEWEST_LOG)).isTrue();
    story.runUntil("C has a backup of the child", () -> story.node(C).logEnd(CHILD).isPresent());

    story.finish();

    assertThat(story.stateOf("after", C)).isEqualTo(TaskState.READY);
    assertThat(story.node(C).view(CHILD).orElseThrow().epoch().era()).isZero();
  }

  @Test
  void aChildIsRecoveredFromItsLastDisk() {
    move("", zone);
    awaitWhole();
    enqueue(A, "after");

    story.dismissCheckers();
    story.wipe(B, C);
    story.start(B, C);
    story.runFor(ofSeconds(5));
    assertThat(story.node(A).recover(CHILD, Consent.TO_NEWEST_LOG)).isTrue();

    assertThat(story.stateOf("before", B)).isEqualTo(TaskState.READY);
    assertThat(story.stateOf("after", B)).isEqualTo(TaskState.READY);
  }

  @Test
  void emptyReplicasDoNotFoundAChildThatHasYetToServe() {
    Interception child = story.intercept(packet -> packet.group() == CHILD);
    splitUpTo(Step.CHILD_STARTED);
    outgrowTheParentsLog();
    story.dismissCheckers();
    for (NodeId node : REPLICAS) {
      story.wipe(node);
      story.node(node).forgetFoundings();
      story.start(node);
      story.awaitView(A, B, C);
    }

    child.lift();
    story.runFor(ofSeconds(15));

    assertThat(REPLICAS)
        .allMatch(node -> story.node(node).status(CHILD).waitingFor().contains("from group 0"));
  }

  private int moveToAnotherSite() {
    story.sites().addSite();
    awaitWhole();
    move("new", zone);
    awaitWhole();
    int child = story.sites().groupOf(zone);
    assertThat(story.sites().map().replicasOf(child)).containsExactlyInAnyOrder(D, E, F);
    return child;
  }

  private int loseChildAtAnotherSite() {
    int child = moveToAnotherSite();
    story.dismissCheckers();
    story.wipe(D, E, F);
    story.start(D, E, F);
    return child;
  }

  private List<NodeId> nodesThatSetAside(int group) {
    return story.seen(SetAside.class).stream()
        .filter(it -> it.replica().group() == group)
        .map(it -> it.replica().node())
        .toList();
  }

  private void recoverParentFromBeforeTheSplit() {
    story.dismissCheckers();
    REPLICAS.forEach(node -> story.node(node).rollBack(beforeTheSplit.get(node.number() - 1)));
    story.reboot(A, B, C);
    story.start(A, B);
    story.runFor(ofSeconds(3));
    story.node(A).letGrantsPass();
    assertThat(story.node(A).recover(0, Consent.TO_NEWEST_LOG)).isTrue();
    story.runUntil("the parent serves", () -> story.isReady(A));
  }

  private void setCutFromRegistry(boolean isCut) {
    REPLICAS.forEach(node -> story.node(node).setCutFromRegistry(isCut));
  }
}
