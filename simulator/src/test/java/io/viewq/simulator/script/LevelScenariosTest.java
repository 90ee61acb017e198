package io.viewq.simulator.script;

import static io.viewq.simulator.cluster.Programs.NEWER;
import static io.viewq.simulator.cluster.Programs.OLDER;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static io.viewq.simulator.script.Scenario.F;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Settler;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.cluster.Sites;
import io.viewq.simulator.observe.Observation.HasLevel;
import io.viewq.simulator.observe.Observation.Installing;
import io.viewq.state.levels.Program;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A, B and C have the one shared group, and begin on the older release. */
final class LevelScenariosTest {
  private final Scenario story =
      Scenario.founded(Setup.plain(3).beginningOn(OLDER).with(Sites.FIRST_IS_ADDED));
  private final Session manager = story.openSession("manager");
  private int tasks;

  @Test
  void aNodeCanGoBackUntilTheLevelRises() {
    restartOn(NEWER, A, B, C);
    restartOn(OLDER, B);

    upgrade().run();
    assertThat(story.sites().map().level()).isEqualTo(OLDER.highestLevel());

    restartOn(NEWER, B);
    upgrade().run();
    awaitNewLevelAt(A, B, C);
    story.finish();
  }

  @Test
  void theLevelWaitsForANodeThatIsDown() {
    restartOn(NEWER, A, B, C);
    story.crash(C);

    upgrade().run();

    assertThat(story.sites().map().level()).isEqualTo(OLDER.highestLevel());
    story.finish();
  }

  @Test
  void aNodeThatWentBackAfterItsAnswerStopsAtTheEntry() {
    restartOn(NEWER, A, B, C);
    Runnable rise = upgrade();
    restartOn(OLDER, A);

    rise.run();

    assertStopsAndLosesNothing(A);
  }

  @Test
  void anOlderProgramStopsAtItsOwnStore() {
    raise();
    outgrowTheLog();
    story.crash(C);

    story.node(C).install(OLDER);
    story.start(C);

    assertStopsAndLosesNothing(C);
  }

  @Test
  void anOlderProgramOnAnEmptyDiskStopsAtTheSnapshot() {
    raise();
    outgrowTheLog();
    story.wipe(C);

    story.node(C).install(OLDER);
    story.start(C);

    story.runUntil("C installs a snapshot", () -> !story.seen(Installing.class).isEmpty());
    assertStopsAndLosesNothing(C);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void theRiseOutlastsAPowerCutWhenSoManyReplicasHaveIt(int replicas) {
    restartOn(NEWER, A, B, C);
    upgrade().run();
    story.runUntil("they have it", () -> nodesAtNewLevel().size() >= replicas);

    story.reboot(A, B, C);

    story.finish();
    assertThat(nodesAtNewLevel()).containsOnly(A, B, C);
  }

  @Test
  void aSiteThatMissesTheRiseRestartsAloneAndFollowsLater() {
    story.sites().addSite();
    story.runUntil(
        "the site serves", () -> story.sites().isSiteOpen() && story.cluster().isWhole());
    restartOn(NEWER, A, B, C, D, E, F);
    Runnable rise = upgrade();
    story.partition(D, E, F);
    Stream.of(D, E, F).forEach(node -> story.node(node).setCutFromRegistry(true));
    rise.run();
    awaitNewLevelAt(A, B, C);

    story.reboot(D, E, F);
    story.start(D, E, F);
    Settler settler = story.clients().settle("new-alone");
    story.runUntil("the site takes a task", settler::hasEnqueued);

    assertThat(nodesAtNewLevel()).containsOnly(A, B, C);
    story.finish();
    assertThat(nodesAtNewLevel()).containsOnly(A, B, C, D, E, F);
  }

  private void assertStopsAndLosesNothing(NodeId node) {
    story.runUntil(node + " stops", () -> !story.node(node).isRunning());
    enqueueAt(B);
    story.node(node).install(NEWER);
    story.start(node);
    story.awaitView(A, B, C);
    assertThat(story.stateOf("t1", node)).isEqualTo(TaskState.READY);
    story.finish();
  }

  private void raise() {
    restartOn(NEWER, A, B, C);
    upgrade().run();
    awaitNewLevelAt(A, B, C);
  }

  private Runnable upgrade() {
    return story.sites().askForUpgrade(story.cluster().nodes());
  }

  private void restartOn(Program program, NodeId... nodes) {
    for (NodeId node : nodes) {
      story.node(node).install(program);
      story.node(node).retire(100);
      story.runFor(Duration.ofMillis(200));
      story.start(node);
      story.runUntil("all are ready", story.cluster()::isWhole);
      enqueueAt(node);
    }
  }

  private void outgrowTheLog() {
    for (int i = 0; i < 1_000; i++) {
      enqueueAt(A);
    }
    story.runFor(Duration.ofSeconds(3));
  }

  private void enqueueAt(NodeId node) {
    assertThat(story.await(manager.enqueue(node, "t" + ++tasks)).hasFailure()).isFalse();
  }

  private void awaitNewLevelAt(NodeId... nodes) {
    story.runUntil("the groups' level rises", () -> nodesAtNewLevel().containsAll(List.of(nodes)));
  }

  private List<NodeId> nodesAtNewLevel() {
    return story.seen(HasLevel.class).stream()
        .filter(it -> it.level() == NEWER.highestLevel())
        .map(it -> it.replica().node())
        .distinct()
        .toList();
  }
}
