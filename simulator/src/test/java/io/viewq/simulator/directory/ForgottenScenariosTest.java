package io.viewq.simulator.directory;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.topology.ForgottenPage.History;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.UnheardNodes;
import io.viewq.group.NodeId;
import io.viewq.node.host.HostedReplicas;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.RunningNode;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.core.World;
import io.viewq.simulator.directory.DirectoryStory.OldCopies;
import io.viewq.simulator.directory.SingleOwnerChecker.Written;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The directory is recovered while the nodes that know of its last changes are cut off. */
final class ForgottenScenariosTest {
  private static final int SETTLE_MILLIS = 30_000;

  private DirectoryStory story;
  private Machines machines;
  private Operator operator;
  private OldCopies old;

  @Test
  void aSiteThatNoGroupHasTakenOverComesBackByItself() {
    begin(3);
    Written task = addWest();
    story.forget(old, Set.of());

    story.reunite();

    assertThat(fenced()).isEmpty();
    assertThat(operator.map().site("west")).isPresent();
    assertThat(story.isServed(task)).isTrue();
  }

  @Test
  void aSiteWithASecondOwnerIsFencedUntilItIsAdopted() {
    begin(3);
    Written forgotten = addWest();
    Written second = forgetAndServe("west-dock");

    story.reunite();
    assertThat(fenced()).containsExactly(4, 5, 6);
    assertThat(history().secondOwners()).containsExactly(0);
    assertThat(story.isServed(second)).isTrue();

    operator.adopt(history());
    story.finish();
    assertThat(story.isServed(forgotten)).isTrue();
    assertThat(story.owners.isSetAside(second)).isTrue();
  }

  @Test
  void aSiteThatIsAdoptedFromASecondOwnerIsQuarantinedInALaterEra() {
    begin(3);
    Written forgotten = addWest();
    forgetAndServe("west-dock");
    story.reunite();
    long secondOwnersEra = operator.map().group(0).era();

    operator.adopt(history());
    machines.runFor(20_000);

    assertThat(story.isServed(forgotten)).isTrue();
    int group = operator.map().site("west").orElseThrow().firstGroup();
    assertThat(operator.map().group(group).assignment().lineup().era())
        .isGreaterThan(secondOwnersEra);
    assertThat(machines.inReach())
        .flatMap(node -> machines.answer(node.host().replicas()).orElseThrow())
        .filteredOn(replica -> replica.group() == group)
        .hasSize(3)
        .allMatch(replica -> replica.isQuarantined());
  }

  @Test
  void aDiscardedSiteSavesItsTasksAndTheSecondOwnerGoesOn() {
    begin(3);
    Written forgotten = addWest();
    Written second = forgetAndServe("west-dock");
    story.reunite();

    operator.discard(List.copyOf(operator.forgotten().keySet()));

    story.finish();
    assertThat(story.owners.isSetAside(forgotten)).isTrue();
    assertThat(story.isServed(second)).isTrue();
  }

  @Test
  void aDiscardAlsoSavesTheTasksOfARecoveryThatTheDirectoryHasForgotten() {
    begin(3);
    addWest();
    settle(operator.add("north", 3));
    story.forget(old, Set.of());
    story.recoverGroups();
    addWest();
    settle(operator.add("north", 3));
    Written ofTheRecovery = awaitTaskIn("dock");
    story.forget(old, Set.of());
    var _ = story.owners.suspend();
    machines.reunite();
    machines.cutOff(machines.installed().stream().skip(9).toList());
    machines.runFor(5_000);
    story.reunite();
    assertThat(operator.map().group(0).era()).as("the first history goes on").isZero();

    operator.discard(List.copyOf(operator.forgotten().keySet()));

    assertThat(story.owners.isSetAside(ofTheRecovery)).isTrue();
    story.finish();
  }

  @Test
  void aSecondRecoveryFromOneMapLeavesNoZoneTwoOwners() {
    begin(3);
    story.forget(old, Set.of());
    story.recoverGroups();
    Written forgotten = addWest();
    forgetAndServe("west-dock");
    settle(operator.move("yard", ""));

    story.reunite();
    assertThat(fenced()).containsExactly(4, 5, 6);
    assertThat(history().obstacle()).contains("split a group itself");
    operator.discard(List.copyOf(operator.forgotten().keySet()));

    story.finish();
    assertThat(story.owners.isSetAside(forgotten)).isTrue();
  }

  @Test
  void aSiteThatIsOpenedAgainUnderTheSameNamesSharesNothingWithTheFirst() {
    begin(3);
    addWest();
    forgetAndServe("west-dock");
    settle(operator.add("west", 3));
    assertThat(machine(7).name()).isEqualTo(machine(4).name());

    story.reunite();

    assertThat(fenced()).containsExactly(4, 5, 6);
    story.machines.runFor(20_000);
  }

  @Test
  void aSiteIsAdoptedOnceItsNameIsFreeAgain() {
    begin(3);
    Written forgotten = addWest();
    forgetAndServe("west-dock");
    settle(operator.replace(new NodeId(3)));
    story.reunite();
    assertThat(history().obstacle()).contains("[n4]");

    settle(operator.replace(new NodeId(4)));
    operator.adopt(history());

    story.finish();
    assertThat(machine(8).name()).isEqualTo(new NodeId(7));
    assertThat(story.isServed(forgotten)).isTrue();
  }

  @Test
  void aFencedSiteThatRebootsWhileCutOffStaysFenced() {
    begin(3);
    addWest();
    forgetAndServe("west-dock");
    story.reunite();

    List<Node> site = List.of(machine(4), machine(5), machine(6));
    machines.cutOff(site);
    site.forEach(Node::reboot);
    site.forEach(Node::start);

    machines.runFor(30_000);
    assertThat(fenced()).containsExactly(4, 5, 6);
  }

  @Test
  void anAdoptedSiteServesOnlyOnceItsSecondOwnerHasYielded() {
    begin(3);
    addWest();
    forgetAndServe("west-dock");
    story.reunite();
    List<Node> secondOwners = List.of(machine(1), machine(2), machine(3));

    // The directory has a thread of its own, and goes on.
    secondOwners.forEach(machine -> machine.setApplyBlocked(true));
    operator.adopt(history());
    Written before = lastTaskIn("west-dock");
    machines.runFor(15_000); // Long enough for the site to begin its era, and for new sessions.

    assertThat(fenced()).isEmpty();
    assertThat(lastTaskIn("west-dock")).isEqualTo(before);
    secondOwners.forEach(machine -> machine.setApplyBlocked(false));
    story.finish();
  }

  @Test
  void aKnownSiteThatOnlyKnowsOfAForgottenOneGoesOnServing() {
    begin(3);
    settle(operator.add("north", 3));
    old = story.copy();
    addWest();
    forgetAndServe("west-dock");

    story.reunite();

    assertThat(fenced()).containsExactly(7, 8, 9);
    assertThat(operator.forgotten().keySet()).anyMatch(not(it -> it.directory().isFenced()));
  }

  @Test
  @KnownIssue("a node is fenced with all its groups, and its site's groups cannot do without it")
  void aForgottenMoveFencesTheWholeSiteThatItWentToWhichCanOnlyBeAdopted() {
    begin(3);
    Written own = addWest();
    old = story.copy();
    settle(operator.move("dock", "west"));
    forgetAndServe("dock");

    story.reunite();

    // The site's third machine had a seat in the directory, and has lost its disk.
    assertThat(fenced()).containsExactly(4, 5);
    assertThat(machines.running())
        .filteredOn(it -> it.directory().isFenced())
        .noneMatch(operator::mayDiscard);
    operator.adopt(history());
    story.finish();
    assertThat(story.isServed(own)).isTrue();
  }

  @Test
  void aGroupThatOldDisksFormAgainAfterItsRecoveryWaitsAndCanBeRecovered() {
    story = new DirectoryStory(new World(1, Trace.Printing.NONE), 3, List.of("", "east"), 3);
    machines = story.machines;
    operator = story.operator;
    old = story.copy();
    List<Node> seats = List.of(machine(1), machine(2), machine(3));
    story.forget(old, Set.of(machine(3)));
    machines.reunite();
    machines.cutOff(List.of(machine(3)));
    story.recoverGroups();
    machines.runFor(3_000);
    var _ = story.owners.suspend();

    // The recovered disks are lost, and the nodes that know of their era are out of reach.
    for (Node lost : seats.subList(0, 2)) {
      lost.crash();
      lost.install(old.files().get(lost));
      lost.wipe();
    }
    old.keeper().rollBack(old.disk());
    machines.reunite();
    machines.cutOff(List.of(machine(4), machine(5), machine(6)));
    seats.subList(0, 2).forEach(Node::reboot);
    seats.subList(0, 2).forEach(Node::start);
    machines.runFor(5_000);
    machines.reunite();
    machines.runFor(15_000);

    assertThat(operator.replicasOf(0)).hasSize(3).noneMatch(it -> it.status().ready());
    operator.recoverDirectory();
    story.recoverGroups();
    machines.runFor(5_000);
    assertThat(seats).allMatch(ForgottenScenariosTest::servesSharedGroup);
  }

  private static boolean servesSharedGroup(Node machine) {
    return new HostedReplicas(machine.running().orElseThrow().host()).serves(0);
  }

  @Test
  void aMinorityThatReturnsGivesItsMovesBackAndUndoesNoLaterWrite() {
    begin(3);
    settle(operator.move("dock", ""));
    settle(operator.move("yard", ""));
    story.forget(old, Set.of(machine(3)));
    story.recoverGroups();
    Written later = awaitTaskIn("dock");

    story.reunite();

    story.finish();
    assertThat(fenced()).isEmpty();
    assertThat(operator.map().splits()).hasSize(2);
    assertThat(story.isServed(later)).isTrue();
  }

  @Test
  void addedNodesThatReturnAfterTheirGroupsWereRecoveredServeAgain() {
    begin(3);
    settle(operator.add(DirectoryStory.FIRST_SITE, 3));
    List<NodeId> first = List.of(new NodeId(1), new NodeId(2), new NodeId(3));
    settle(operator.change(new MapChange.Drain(first)).isPresent());
    Written later = forgetAndServe("dock");

    story.reunite();

    story.finish();
    assertThat(operator.awaitSettled(SETTLE_MILLIS)).isTrue();
    assertThat(operator.map().nodes()).hasSize(6);
    assertThat(machines.running()).allMatch(node -> node.host().isReady());
    assertThat(story.isServed(later)).isTrue();
  }

  @Test
  void noGroupIsMadeWhileAKnownNodeIsUnheard() {
    begin(3);
    story.forget(old, Set.of(machine(3)));
    story.recoverGroups();
    assertThat(operator.move("dock", "")).isFalse();

    story.reunite();

    assertThat(UnheardNodes.in(operator.map())).isEmpty();
    settle(operator.move("dock", ""));
  }

  @Test
  void theLevelComesBackWithANodeThatKnowsIt() {
    begin(2);
    operator.upgrade();
    machines.runFor(1_000);
    story.forget(old, Set.of(machine(3)));
    assertThat(operator.map().level()).isEqualTo(2);

    story.reunite();

    assertThat(machines.running()).map(RunningNode::map).map(Topology::level).containsOnly(3);
  }

  private void begin(int level) {
    World world = new World(1, Trace.Printing.NONE);
    story = new DirectoryStory(world, 3, List.of(DirectoryStory.FIRST_SITE), level);
    machines = story.machines;
    operator = story.operator;
    old = story.copy();
  }

  /** Returns a task of the site's. */
  private Written addWest() {
    settle(operator.add("west", 3));
    return awaitTaskIn("west-dock");
  }

  /** Returns a task that the recovered groups have acknowledged in that zone. */
  private Written forgetAndServe(String zone) {
    story.forget(old, Set.of());
    story.recoverGroups();
    return awaitTaskIn(zone);
  }

  private Written awaitTaskIn(String zone) {
    story.owners.resume();
    machines.await(
        "a task is acknowledged",
        60_000,
        () -> story.owners.lastTasks().stream().anyMatch(task -> isInReach(task, zone)));
    return lastTaskIn(zone);
  }

  private Written lastTaskIn(String zone) {
    return story.owners.lastTasks().stream()
        .filter(it -> isInReach(it, zone))
        .findAny()
        .orElse(null);
  }

  private static boolean isInReach(Written task, String zone) {
    return task.zone().equals(zone) && task.side() == 0;
  }

  private void settle(boolean wasAccepted) {
    assertThat(wasAccepted && operator.awaitSettled(SETTLE_MILLIS)).isTrue();
  }

  private History history() {
    return operator.forgotten().values().iterator().next().histories().getFirst();
  }

  private Node machine(int number) {
    return machines.installed().get(number - 1);
  }

  /** Returns the numbers of the machines. */
  private List<Integer> fenced() {
    return machines.running().stream()
        .filter(node -> node.directory().isFenced())
        .map(node -> node.machine().id().number())
        .toList();
  }
}
