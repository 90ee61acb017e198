package io.viewq.simulator.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.backend.Backend.ReplicaState;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.NodeFiles;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.core.World;
import io.viewq.simulator.directory.DirectoryStory.OldCopies;
import io.viewq.simulator.directory.SingleOwnerChecker.Written;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Node 6 forks a split's child while its map lags. Every node that knew of the split then goes back
 * to an old disk, so no map can tell the recovered directory, which gives the number out again.
 */
final class UnrecordedForkScenariosTest {
  private static final int SETTLE_MILLIS = 60_000;
  private static final int SHARED = 0;
  private static final int PARENT = 2;
  private static final int CHILD = 3;
  private static final String SET_ASIDE = "a split that the directory has forgotten";

  private final List<String> log = new ArrayList<>();
  private final DirectoryStory story =
      new DirectoryStory(
          new World(1, new Trace.Printing(0, this::keepIfLogged)),
          3,
          List.of("", DirectoryStory.FIRST_SITE),
          3);
  private final Machines machines = story.machines;
  private final Operator operator = story.operator;
  private Written lastBeforeTheSplit;

  @ParameterizedTest
  @CsvSource({"false, dock", "false, east-dock", "true, dock", "true, east-dock"})
  void theOldChildNeverPassesForTheNewOne(boolean knowsOfTheCopying, String movedLater) {
    loseTheSplit(knowsOfTheCopying);
    story.recoverGroups();
    startLaggingNode();
    Written task = awaitTaskIn(movedLater);

    assertThat(operator.move(movedLater, DirectoryStory.FIRST_SITE)).isTrue();

    assertThat(operator.awaitSettled(SETTLE_MILLIS)).isTrue();
    machines.runFor(10_000);
    assertThat(operator.map().zones().groupOf(movedLater)).isEqualTo(CHILD);
    assertThat(operator.replicasOf(CHILD)).hasSize(3).allMatch(it -> it.status().ready());
    assertThat(story.isServed(task)).isTrue();
    assertThat(log).anyMatch(line -> line.contains(SET_ASIDE));
    story.finish();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aParentThatIsRecoveredFromThatNodeBringsTheMovedZoneBackWithItsTasks(
      boolean knowsOfTheCopying) {
    loseTheSplit(knowsOfTheCopying);
    leaveTheParentOnlyThatDisk();

    recoverParentAndChild();

    assertThat(operator.map().zones().groupOf("east-dock")).isEqualTo(CHILD);
    story.finish();
  }

  @Test
  void soDoesAParentThatNeedsNoRecovery() {
    loseTheSplit(false);
    machine(6).forgetPeers(); // It would expose the two old disks, and the parent would wait.

    startLaggingNode();

    recoverChild();
    story.finish();
  }

  @Test
  void andOneThatNeedsItSinceThatNodeHasExposedTheOldDisks() {
    loseTheSplit(false);
    startLaggingNode();
    assertThat(operator.replicasOf(PARENT)).noneMatch(it -> it.status().ready());

    recoverParentAndChild();

    story.finish();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void soItDoesAfterAnotherGroupHasTakenTheNumber(boolean restarts) {
    loseTheSplit(false);
    leaveTheParentOnlyThatDisk();
    Written other = awaitTaskIn("dock");
    giveTheNumberToAnother();
    if (restarts) {
      machine(6).crash();
      startLaggingNode();
    }

    recoverParentAndChild();

    assertThat(operator.map().zones().groupOf("east-dock")).isEqualTo(CHILD + 1);
    assertThat(operator.replicasOf(CHILD)).hasSize(3).allMatch(it -> it.status().ready());
    assertThat(story.isServed(other)).isTrue();
    story.finish();
  }

  @Test
  void soItDoesAfterTheOperatorHasAskedForAnotherSplitOfTheParent() {
    loseTheSplit(false);
    leaveTheParentOnlyThatDisk();
    assertThat(operator.halve(PARENT, 1)).isTrue();
    machines.runFor(5_000);

    recoverParentAndChild();

    assertThat(operator.map().splits()).singleElement().matches(it -> !it.zones().isEmpty());
    story.finish();
  }

  @Test
  void aStoreThatTheParentGoesOnWithoutIsSetAsideAfterItsWait() {
    loseTheSplit(false);
    leaveTheParentOnlyThatDisk();
    giveTheNumberToAnother();
    machine(6).crash();
    machines.runFor(15_000);
    assertThat(log).noneMatch(line -> line.contains(SET_ASIDE));

    story.recoverGroups();
    startLaggingNode();

    assertThat(log).anyMatch(line -> line.contains(SET_ASIDE));
    assertThat(operator.map().zones().groupOf("east-dock")).isEqualTo(PARENT);
    story.finish();
  }

  private void leaveTheParentOnlyThatDisk() {
    for (Node other : List.of(machine(4), machine(5))) {
      other.wipe();
      other.start();
    }
    startLaggingNode();
    assertThat(operator.recoverGroup(SHARED)).isTrue();
    operator.resume();
    assertThat(operator.replicasOf(PARENT)).noneMatch(it -> it.status().ready());
  }

  private void giveTheNumberToAnother() {
    assertThat(operator.move("dock", "")).isTrue();
    assertThat(operator.awaitSettled(SETTLE_MILLIS)).isTrue();
    assertThat(operator.map().zones().groupOf("dock")).isEqualTo(CHILD);
  }

  private void recoverParentAndChild() {
    assertThat(operator.recoverGroup(PARENT)).isTrue();
    machines.runFor(10_000);
    recoverChild();
  }

  /** It may have served on the lost disks, so it needs the operator's word. */
  private void recoverChild() {
    int child = operator.map().zones().groupOf("east-dock");
    assertThat(child).isNotEqualTo(PARENT);
    assertThat(operator.replicasOf(child)).hasSize(3).noneMatch(it -> it.status().ready());

    assertThat(operator.recoverGroup(child)).isTrue();

    machines.runFor(5_000);
    assertThat(operator.replicasOf(child)).allMatch(ReplicaState::isQuarantined);
    assertThat(operator.map().group(child).era()).isGreaterThan(operator.map().group(PARENT).era());
    assertThat(story.isServed(lastBeforeTheSplit)).isTrue();
    operator.resume();
  }

  private void loseTheSplit(boolean knowsOfTheCopying) {
    machines.runFor(5_000);
    OldCopies old = story.copy();
    List<Node> others = List.of(machine(4), machine(5));
    List<Node.Image> disks = others.stream().map(Node::image).toList();
    List<NodeFiles> files = others.stream().map(Node::files).toList();
    machines.runFor(2_000);
    lastBeforeTheSplit = awaitTaskIn("east-dock"); // The old disks lack it.
    Node lagging = machine(6);
    if (knowsOfTheCopying) {
      machines.world.scheduler().afterMillis(1, () -> cutOnceItKnows(lagging));
    } else {
      lagging.setCutFromRegistry(true);
    }
    machines.await(
        "the child serves",
        SETTLE_MILLIS,
        () -> operator.move("east-dock", "") && operator.map().showsFounded(CHILD));
    machines.runFor(5_000);
    assertThat(lagging.running().orElseThrow().map().decidedSplits()).isEmpty();
    assertThat(lagging.image().stores().get(CHILD).checkpoint().index()).isPositive();

    lagging.crash();
    story.forget(old, Set.of());
    for (int i = 0; i < others.size(); i++) {
      others.get(i).install(files.get(i));
      others.get(i).rollBack(disks.get(i));
      others.get(i).reboot();
      others.get(i).start();
    }
    var _ = story.owners.suspend();
    machines.reunite();
    machines.runFor(15_000);
  }

  private void startLaggingNode() {
    machine(6).setCutFromRegistry(false);
    machine(6).start();
    machines.runFor(20_000);
  }

  private void cutOnceItKnows(Node machine) {
    if (machine.running().orElseThrow().map().hasGroup(CHILD)) {
      machines.world.scheduler().afterMillis(60, () -> machine.setCutFromRegistry(true));
    } else {
      machines.world.scheduler().afterMillis(1, () -> cutOnceItKnows(machine));
    }
  }

  private Written awaitTaskIn(String zone) {
    story.owners.resume();
    machines.await(
        "a task is acknowledged",
        SETTLE_MILLIS,
        () -> story.owners.lastTasks().stream().anyMatch(task -> task.zone().equals(zone)));
    return story.owners.lastTasks().stream()
        .filter(task -> task.zone().equals(zone))
        .findAny()
        .orElseThrow();
  }

  private Node machine(int number) {
    return machines.installed().get(number - 1);
  }

  private void keepIfLogged(String line) {
    if (line.contains("logs:")) {
      log.add(line);
    }
  }
}
