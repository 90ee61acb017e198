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
import io.viewq.group.flush.Consent;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that start on a wrong data path found no second group, and spoil no real disk. */
final class WrongPathScenariosTest {
  @ParameterizedTest
  @CsvSource({
    "1, 1, false",
    "3, 2, false",
    "3, 3, false",
    "5, 3, false",
    "5, 4, false",
    "5, 5, false",
    "1, 1, true",
    "3, 3, true",
    "5, 3, true",
    "5, 5, true"
  })
  void aMajorityOnAWrongPathWaitsForTheRealDisks(int size, int slipping, boolean reboots) {
    Scenario story = withTask(size);
    for (int slip = 0; slip < 2; slip++) {
      List<View> before = story.views();
      switchPaths(story, reboots, first(slipping));
      story.runFor(ofSeconds(10));
      assertThat(story.views()).isEqualTo(before);
      if (slipping == size) {
        assertThat(story.node(A).status(0).waitingFor()).contains("--data", "viewq recover");
      }

      switchPaths(story, reboots, first(slipping));
      story.awaitView(first(size));
      assertThat(story.stateOf("x", A)).isEqualTo(TaskState.READY);
      story.runFor(ofSeconds(30));
    }
    story.finish();
  }

  /** A cold start would need four. */
  @Test
  void threeRealDisksThatReturnVoteAtOnce() {
    Scenario story = withTask(5);
    switchPaths(story, false, first(5));
    story.runFor(ofSeconds(5));

    story.crash(D, E);
    switchPaths(story, false, A, B, C);

    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.READY);
    story.finish();
  }

  /**
   * A, which has yet to miss C, orders the admission of B's wrong disk. Nobody can make it stable.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRealDisksOutlastAnAdmissionThatNeverBecameStable(boolean reboots) {
    Scenario story = withTask(3);
    Interception toC = story.intercept(packets().to(C));
    switchPaths(story, false, B);
    View admission = story.awaitLogged(A, view -> view.cause() == View.Cause.JOINED);
    switchPaths(story, false, C);
    toC.lift();
    story.runFor(ofSeconds(5));
    assertThat(story.views()).doesNotContain(admission);

    switchPaths(story, reboots, B, C);

    story.awaitView(A, B, C);
    assertThat(story.stateOf("x", B)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @KnownIssue("nothing shows for sure that the node's other directory never voted")
  @Test
  void suchAnAdmissionCostsTheGroupTheDiskThatItCouldLose() {
    Scenario story = withTask(3);
    Interception toC = story.intercept(packets().to(C));
    switchPaths(story, false, B);
    story.awaitLogged(A, view -> view.cause() == View.Cause.JOINED);
    story.wipe(C);
    toC.lift();

    switchPaths(story, false, B);
    story.start(C);
    story.runFor(ofSeconds(15));

    assertThat(List.of(A, B, C))
        .allMatch(node -> story.node(node).isRunning())
        .noneMatch(story::isReady);
  }

  /**
   * To the disks that are left, this looks just like the case above. But "y" is on neither. B's
   * witness still vouches for its real disk if the other ran in a container with one of its own.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDisplacedDiskDoesNotCountThoughNoSurvivorKnowsTheViewToBeStable(boolean keepsItsWitness) {
    Scenario story = withTask(3);
    story.crash(B);
    Node.Machine real = story.node(B).machine();
    switchPaths(story, false, B);
    story.awaitLogged(C, view -> view.cause() == View.Cause.JOINED);
    Interception toC = story.intercept(packets().to(C));
    story.runFor(ofMillis(100));
    story.crash(C);
    story.await(story.openSession("second").enqueue(A, "y"));
    story.dismissCheckers();
    story.wipe(A);
    toC.lift();

    story.node(B).restore(real);
    if (!keepsItsWitness) {
      story.reboot(B);
    }
    story.start(A, B, C);
    story.runFor(ofSeconds(15));

    assertThat(List.of(A, B, C)).noneMatch(story::isReady);
  }

  /** An operator who waits until it is ready then takes no other disk away too soon. */
  @Test
  void aDiskThatAnUnstableViewDisplacesIsNotReady() {
    Scenario story = withTask(3);
    Interception toC = story.intercept(packets().to(C));
    story.crash(B);
    Node.Machine real = story.node(B).machine();
    switchPaths(story, false, B);
    story.awaitLogged(A, view -> view.cause() == View.Cause.JOINED);
    story.crash(B);
    story.node(B).restore(real);
    story.start(B);
    story.runFor(ofMillis(150));

    assertThat(story.node(B).status(0).waitingFor()).isEqualTo("admission as a voter");

    toC.lift();
    story.finish();
  }

  /** The real disk is known to be old, so with C's the group has lost two. */
  @Test
  void aDiskThatAStableViewHasDisplacedDoesNotCount() {
    Scenario story = withTask(3);
    switchPaths(story, false, B);
    story.awaitView(A, B, C);
    story.dismissCheckers();
    story.wipe(C);

    switchPaths(story, true, B);
    story.start(C);
    story.runFor(ofSeconds(15));

    assertThat(List.of(A, B, C)).noneMatch(story::isReady);
  }

  @Test
  void aRealDiskDoesNotVoteForWhatTheNodeAcknowledgedOnAnother() {
    Scenario story = withTask(5);
    switchPaths(story, false, C);
    story.awaitView(first(5));
    Interception toDAndE = story.intercept(packets().to(D, E));
    story.await(story.openSession("second").enqueue(A, "y"));

    story.partition(A, B);
    switchPaths(story, false, C);
    toDAndE.lift();
    story.runFor(ofSeconds(10));

    assertThat(List.of(C, D, E)).noneMatch(story::isReady);
    story.mend();
    assertThat(story.stateOf("y", C)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void aReplicaDeliversNothingOfAFoundedGroupUntilItsNodeHasThatOnRecord() {
    Scenario story = new Scenario(Setup.plain(5));
    story.start(first(5));
    story.awaitLogged(E, View::founded);
    story.node(E).setDiskStalled(true);
    story.runFor(ofMillis(300));

    assertThat(story.isReady(A)).isTrue();
    assertThat(story.node(E).hasSeenFounded(0)).isFalse();
    assertThat(story.seen(ViewDelivered.class))
        .noneMatch(it -> it.replica().node().equals(E) && it.view().founded());
    story.finish();
  }

  @Test
  void anOperatorCanBeginAgainOnEmptyDisks() {
    Scenario story = withTask(3);
    story.dismissCheckers();
    switchPaths(story, false, first(3));
    story.runFor(ofSeconds(5));

    assertThat(story.node(A).recover(0, Consent.TO_ANY_LOG)).isTrue();

    story.awaitView(first(3));
    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.TASK_STATE_UNSPECIFIED);
  }

  private static Scenario withTask(int size) {
    Scenario story = Scenario.founded(Setup.plain(size));
    story.await(story.openSession("device").enqueue(A, "x"));
    return story;
  }

  private static NodeId[] first(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(NodeId::new).toArray(NodeId[]::new);
  }

  private static void switchPaths(Scenario story, boolean reboots, NodeId... nodes) {
    for (NodeId node : nodes) {
      story.node(node).switchPath();
    }
    if (reboots) {
      story.reboot(nodes);
    }
    story.start(nodes);
  }
}
