package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.topology.MapChange;
import io.viewq.group.NodeId;
import io.viewq.group.message.Message;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Sites;
import io.viewq.simulator.observe.Observation.StateSynced;
import io.viewq.simulator.observe.Observation.Tenured;
import io.viewq.simulator.observe.ReplicaId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The child stays on its parent's three nodes. */
final class SplitScenariosTest extends SplitStory {
  enum Mishap {
    CRASH,
    POWER_LOSS,
    WIPE,
    OLD_DISK,
    LAG,
    ABSENCE_PAST_THE_LOG
  }

  SplitScenariosTest() {
    super(Sites.ONLY_SHARED);
  }

  static List<Arguments> eachMishapAtEachStep() {
    List<Arguments> cases = new ArrayList<>();
    for (Step step : Step.values()) {
      for (Mishap mishap : Mishap.values()) {
        REPLICAS.forEach(node -> cases.add(Arguments.of(step, mishap, List.of(node))));
      }
      cases.add(Arguments.of(step, Mishap.CRASH, REPLICAS));
      cases.add(Arguments.of(step, Mishap.POWER_LOSS, REPLICAS));
    }
    return cases;
  }

  @ParameterizedTest
  @MethodSource("eachMishapAtEachStep")
  void aMoveChangesNoAnswerWhateverBefallsWhomAtWhichStep(
      Step step, Mishap mishap, List<NodeId> victims) {
    enqueue(A, "held", "ready");
    Call claim = robot.write(A, Verbs.claim("held", ofHours(1)));
    Reply claimed = story.await(claim);
    Node.Image image = story.node(victims.getFirst()).image();

    splitUpTo(step);
    victims.forEach(victim -> befall(story.node(victim), mishap, image));
    Call racing = manager.enqueue(B, "racing");
    if (mishap == Mishap.ABSENCE_PAST_THE_LOG) {
      story.runFor(ofSeconds(1));
      outgrowTheParentsLog();
    }
    story.runFor(ofSeconds(1));
    victims.forEach(victim -> story.node(victim).heal());
    awaitWhole();

    assertThat(story.await(racing).getEnqueued().getTasks(0).getCreated()).isTrue();
    assertThat(story.resend(claim, C)).isEqualTo(claimed.toBuilder().setReplayed(true).build());
    succeed(robot, B, Verbs.complete(claimed.getClaims().getTasks(0)));
    assertThat(lastWriter()).isEqualTo(CHILD);
    assertThat(queue(Queues.PICK, C).getReady()).isEqualTo(2);
    story.finish();
  }

  private static void befall(Node node, Mishap mishap, Node.Image image) {
    switch (mishap) {
      case CRASH, ABSENCE_PAST_THE_LOG -> node.crash();
      case POWER_LOSS -> node.reboot();
      case WIPE -> node.wipe();
      case OLD_DISK -> {
        node.rollBack(image);
        node.reboot();
      }
      case LAG -> node.setApplyBlocked(true);
    }
  }

  @Test
  void eachNodeCrashesJustAsTheChildHasAJournalThere() {
    enqueue(A, "x");
    move("", zone);
    List<NodeId> spared = new ArrayList<>(REPLICAS);
    while (!spared.isEmpty()) {
      story.runUntil("a journal is synced", () -> spared.stream().anyMatch(this::hasChildsJournal));
      NodeId victim = spared.stream().filter(this::hasChildsJournal).findFirst().orElseThrow();
      story.crash(victim);
      story.start(victim);
      spared.remove(victim);
    }

    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.READY);
    story.finish();
  }

  private boolean hasChildsJournal(NodeId node) {
    return story.seen(StateSynced.class).stream()
        .anyMatch(it -> it.replica().equals(new ReplicaId(node, CHILD)));
  }

  @Test
  void aMajorityStartsTheChildAtOnce() {
    splitUpTo(Step.DECIDED);
    story.reboot(C);
    story.runUntil("the parent forks", () -> !forkers().isEmpty());
    Duration forkedAt = story.now();

    enqueue(A, "x");

    assertThat(lastWriter()).isEqualTo(CHILD);
    assertThat(story.now().minus(forkedAt)).isLessThan(ofMillis(200));
    story.finish();
  }

  @Test
  void aLeaseEndsWhenItWouldHave() {
    hold("x", ofSeconds(5));
    Duration dueAt = story.now().plusSeconds(5);

    splitUpTo(Step.CHILD_SERVES);

    runTo(dueAt.minusMillis(100));
    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.CLAIMED);
    runTo(dueAt.plusMillis(300));
    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.OVERDUE);
    story.finish();
  }

  @Test
  void theRetryWindowCountsOutagesBeforeAndAtTheSplit() {
    Call enqueue = manager.enqueue(A, "x");
    story.await(enqueue);
    cutPowerFor(Duration.ofMinutes(6));
    assertThat(story.resend(enqueue, A).getReplayed()).isTrue();

    splitUpTo(Step.FIRST_FORK);
    cutPowerFor(Duration.ofMinutes(6));

    assertThat(story.resend(enqueue, A).getFailure().getCode())
        .isEqualTo(ErrorCode.OPERATION_EXPIRED);
    story.finish();
  }

  @Test
  void aReplicaThatPassedTheSplitBySnapshotVotesInTheChild() {
    splitUpTo(Step.DECIDED);
    story.crash(C);
    story.runUntil("the child serves", () -> story.sites().map().showsFounded(CHILD));
    enqueue(A, "x");
    outgrowTheParentsLog();

    story.wipe(B);
    story.runUntil("the child has no sequencer", () -> story.cluster().sequencer(CHILD).isEmpty());
    story.start(C);

    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    assertThat(forkers()).doesNotContain(C);
    story.finish();
  }

  @Test
  void aSplitGoesOnWithoutAReplicaThatStaysDown() {
    enqueue(A, "x");
    story.crash(C);
    move("", zone);
    story.runFor(ofSeconds(20));
    assertThat(forkers()).isEmpty();

    story.runUntil("the child serves", () -> story.sites().map().showsFounded(CHILD));

    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void aReplicaThatMissedTwoSplitsInARowVotesInTheGrandchild() {
    story.crash(C);
    forceMove(CHILD, zone, "neighbour");
    forceMove(CHILD + 1, zone);
    enqueue(A, "x");
    Interception toC = story.intercept(packets().to(C));
    story.start(C);
    story.runUntil("C has the map", () -> story.node(C).hasNewestMap());
    story.runFor(ofSeconds(1));

    story.wipe(B);
    toC.lift();

    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void aReplicaThatHoldsTheSplitForksBeforeASnapshotTakesItPast() {
    enqueue(A, "x");
    story.crash(C);
    outgrowTheParentsLog();
    long index = story.node(A).delivered(0).index();
    Interception stability =
        story.intercept(packets().to(B).of(Message.Append.class, it -> it.stableIndex() > index));
    Interception child =
        story.intercept(
            packet -> packet.group() == CHILD && packet.message() instanceof Message.Chunk);
    decideWithoutC();
    story.runUntil("A forks", () -> forkers().contains(A));
    story.crash(B);
    stability.lift();
    story.start(C);
    outgrowTheParentsLog();
    assertThat(forkers()).containsExactly(A);

    story.start(B);
    story.runUntil("B installs a snapshot", () -> story.isReady(B) && hasInstalled(B, 0));
    story.wipe(A);
    child.lift();

    assertThat(forkers()).containsExactly(A, B);
    assertThat(story.stateOf("x", B)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void aSlowReplicaForksTooInsteadOfCopyingTheChild() {
    splitUpTo(Step.DECIDED);
    story.node(C).setApplyBlocked(true);
    story.runFor(ofSeconds(3));
    story.node(C).setApplyBlocked(false);
    awaitWhole();

    assertThat(forkers()).contains(C);
    assertThat(hasInstalled(C, CHILD)).isFalse();
    story.finish();
  }

  @Test
  void aReplicaOfTheChildThatWasGivenUpDoesNotInheritItsVoteAgain() {
    move("", zone);
    awaitWhole();
    story.node(C).setDiskStalled(true);
    enqueue(A, "x", "y");
    story.runUntil("C gives its replica up", () -> story.node(C).withdraw(CHILD));

    story.finish();

    assertThat(story.seen(Tenured.class))
        .filteredOn(it -> it.replica().equals(new ReplicaId(C, CHILD)))
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void aReplicaThatReplaysTheSplitLeavesTheChildAsItIs() {
    move("", zone);
    awaitWhole();
    enqueue(A, "x");
    story.wipe(C);
    Interception parent = story.intercept(packet -> packet.group() == 0 && packet.to().equals(C));
    story.start(C);
    story.runUntil("C has copied the child", () -> story.node(C).status(CHILD).ready());

    parent.lift();
    story.finish();

    assertThat(hasInstalled(C, 0)).isFalse();
    assertThat(forkers()).containsExactlyInAnyOrder(A, B, C);
  }

  @Test
  void aChildIsSplitInTurnWhileOneReplicaMissesBothSplits() {
    ClaimedTask held = hold("x", ofHours(1));
    story.crash(C);
    for (List<String> zones : List.of(List.of(zone, "bay-0"), List.of(zone))) {
      MapChange move = new MapChange.MoveZones(zones, "");
      story.sites().split(move, /* force= */ false);
      story.runUntil(
          "A and B have copied", () -> story.sites().map().splits().getLast().copied().size() == 2);
      story.sites().split(move, /* force= */ true);
      story.runUntil("the child serves", () -> story.sites().map().splitsUnderWay().isEmpty());
    }

    story.start(C);
    awaitWhole();
    story.wipe(A);

    succeed(robot, C, Verbs.complete(held));
    assertThat(lastWriter()).isEqualTo(CHILD + 1);
    story.finish();
  }

  private void cutPowerFor(Duration downtime) {
    story.reboot(A, B, C);
    story.runFor(downtime);
    story.start(A, B, C);
    awaitWhole();
  }
}
