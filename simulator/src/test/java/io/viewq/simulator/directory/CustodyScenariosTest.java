package io.viewq.simulator.directory;

import static io.viewq.simulator.directory.PromotionStory.HOST;
import static io.viewq.simulator.directory.PromotionStory.REPLICAS;
import static io.viewq.simulator.directory.PromotionStory.SITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Standby;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Switches;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.node.host.HostedCopy;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.cluster.Crowding;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.core.World;
import io.viewq.simulator.directory.DirectoryStory.OldCopies;
import io.viewq.simulator.directory.TwoErasChecker.Enqueued;
import io.viewq.simulator.observe.Observation.StateSetAside;
import io.viewq.simulator.observe.ReplicaId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes that the map no longer needs may have a group's last copy. The directory is on machines 1
 * to 3, the site on 4 to 6, and its standby on 7 to 9.
 */
final class CustodyScenariosTest {
  private static final String ZONE = SITE + "-dock";
  private static final int PATIENCE_MILLIS = 60_000;

  private final World world = new World(1, Trace.Printing.NONE);
  private final PromotionStory story = new PromotionStory(world, "");
  private final Operator operator = story.operator;
  private final Machines machines = story.machines;
  private final List<Node> home = story.machinesAt(SITE);
  private final List<Node> host = story.machinesAt(HOST);
  private final List<ReplicaId> setAside = new ArrayList<>();

  CustodyScenariosTest() {
    world.watch(
        seen -> {
          if (seen instanceof StateSetAside(ReplicaId copy, _)) {
            setAside.add(copy);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theKeeperThatStaysGetsAllThatTheOthersHaveOfALostSite(boolean hasOldCopy) {
    story.addStandby(REPLICAS);
    copyAll();
    machines.runFor(15_000);
    Node stays = machine(standby().nodes().getFirst());
    stays.crash();
    if (!hasOldCopy) {
      stays.wipe();
    }
    Enqueued late = awaitEnqueue();
    machines.runFor(15_000);
    home.forEach(Node::wipe);
    List<Node> others = host.stream().filter(it -> !it.equals(stays)).toList();

    order(new MapChange.AddStandby(SITE, HOST, /* mbit= */ 10, /* replicas= */ 1));
    machines.runFor(5_000);
    others.forEach(Node::crash);
    stays.start();
    machines.runFor(10_000);
    assertThat(standby().former()).hasSize(2);
    others.forEach(Node::start);
    machines.await("they let go", PATIENCE_MILLIS, () -> others.stream().noneMatch(this::hasCopy));

    story.recover(story.promote(HOST).orElseThrow());
    story.require(late, /* isServed= */ true, "a task that the standby had is missing");
  }

  @Test
  void aKeeperThatHasRebootedAndKnowsNoTimeStillWaitsForAStaleHeir() {
    story.addStandby(2);
    copyAll();
    machines.runFor(15_000);
    Node stale = machine(standby().nodes().getFirst());
    Node good = machine(standby().nodes().getLast());
    stale.setCrowding(Crowding.LOW);
    machines.runFor(2_000);
    Enqueued late = awaitEnqueue();
    machines.runFor(15_000);
    home.forEach(Node::wipe);
    good.reboot();
    good.start();

    order(new MapChange.AddStandby(SITE, HOST, /* mbit= */ 10, /* replicas= */ 1));
    machines.runFor(10_000);

    assertThat(standby().former()).containsExactly(good.name());
    stale.setCrowding(Crowding.NONE);
    machines.await("it lets go", PATIENCE_MILLIS, () -> !hasCopy(good));
    story.recover(story.promote(HOST).orElseThrow());
    story.require(late, /* isServed= */ true, "a task that the standby had is missing");
  }

  @Test
  void aKeeperOnAWrongDataPathStillWaitsForAStaleHeir() {
    story.addStandby(2);
    copyAll();
    machines.runFor(15_000);
    Node stale = machine(standby().nodes().getFirst());
    Node good = machine(standby().nodes().getLast());
    stale.crash();
    Enqueued late = awaitEnqueue();
    machines.runFor(15_000);
    home.forEach(Node::wipe);
    good.crash();
    stale.start();
    order(new MapChange.AddStandby(SITE, HOST, /* mbit= */ 10, /* replicas= */ 1));

    // A group that admitted the empty disk would have the real one set aside.
    Node third =
        host.stream().filter(it -> !List.of(stale, good).contains(it)).findFirst().orElseThrow();
    third.crash();
    good.switchPath();
    good.start();
    machines.runFor(10_000);

    assertThat(standby().former()).containsExactly(good.name());
    good.switchPath();
    good.start();
    machines.await("it lets go", PATIENCE_MILLIS, () -> standby().former().isEmpty());
    third.start();
    story.recover(story.promote(HOST).orElseThrow());
    story.require(late, /* isServed= */ true, "a task that the standby had is missing");
  }

  @Test
  @KnownIssue("a keeper is released by what it shows on a wrong data path, for its real disk too")
  void aKeeperThatHasFilledAWrongDataPathDeletesItsRealCopyThoughItsHeirIsStale() {
    story.addStandby(2);
    copyAll();
    machines.runFor(15_000);
    Node stale = machine(standby().nodes().getFirst());
    Node good = machine(standby().nodes().getLast());
    stale.crash();
    var _ = awaitEnqueue();
    machines.runFor(15_000);
    home.forEach(Node::wipe);
    Node third =
        host.stream().filter(it -> !List.of(stale, good).contains(it)).findFirst().orElseThrow();
    third.crash();
    good.switchPath();
    good.start();
    stale.start();
    machines.runFor(10_000);

    order(new MapChange.AddStandby(SITE, HOST, /* mbit= */ 10, /* replicas= */ 1));
    machines.await("it is released", PATIENCE_MILLIS, () -> standby().former().isEmpty());
    good.switchPath();
    good.start();

    assertThatThrownBy(() -> machines.runFor(PATIENCE_MILLIS))
        .isInstanceOf(CheckFailure.class)
        .hasMessageContaining("the last copy of a task was deleted");
  }

  @Test
  void aKeeperThatWasAwayThroughARecoverySetsAsideWhatThatHasLost() {
    story.addStandby(1);
    copyAll();
    machines.runFor(15_000);
    Node keeper = machine(standby().nodes().getFirst());
    keeper.crash();
    assertThat(operator.add(HOST, 1)).isTrue();
    home.forEach(Node::wipe);
    home.forEach(Node::start);
    story.recoverOtherGroups();
    order(new MapChange.Drain(List.of(keeper.name())));
    machines.await("its heir is filled", PATIENCE_MILLIS, () -> standby().former().isEmpty());

    home.forEach(Node::crash);
    machine(standby().nodes().getFirst()).crash();
    keeper.start();

    machines.await("it is gone", PATIENCE_MILLIS, () -> !keeper.holds(group()));
    assertThat(setAside).contains(new ReplicaId(keeper.id(), group()));
  }

  @Test
  void aNodeThatIsNoKeeperHoldsItsGroupAfterASwitchUntilTheKeepersHaveIt() {
    assertThat(operator.add(SITE, REPLICAS) && operator.awaitSettled(PATIENCE_MILLIS)).isTrue();
    splitOffZone();
    story.addStandby(REPLICAS);
    copyAll();
    List<Node> seated = operator.map().replicasOf(group()).stream().map(this::machine).toList();

    order(new MapChange.SwitchSite(SITE, HOST));
    List<Node> keepers = standby().nodes().stream().map(this::machine).toList();
    List<Node> leavers = seated.stream().filter(it -> !keepers.contains(it)).toList();
    Node late = keepers.stream().filter(it -> !seated.contains(it)).findFirst().orElseThrow();
    late.crash();
    machines.await("it is over", PATIENCE_MILLIS, () -> !Switches.isUnderWay(operator.map(), SITE));
    machines.runFor(10_000);
    assertThat(leavers).isNotEmpty().allMatch(this::hasCopy);

    late.start();
    assertThat(operator.awaitSettled(PATIENCE_MILLIS) && story.awaitCurrent()).isTrue();
    machines.await("they let go", PATIENCE_MILLIS, () -> leavers.stream().noneMatch(this::hasCopy));
    assertThat(setAside).isEmpty();
  }

  @Test
  void aSiteThatWasPromotedInASwitchComesHomeWithTheGroupsThatHadMoved() {
    splitOffZone();
    story.addStandby(REPLICAS);
    List<Enqueued> copied = copyAll();
    List<Integer> groups = Standbys.groupsOf(operator.map(), SITE);
    order(new MapChange.SwitchSite(SITE, HOST));
    machines.await(
        "a group has moved",
        PATIENCE_MILLIS,
        () -> operator.map().group(groups.getFirst()).hasArrived());
    machines.cutOff(home);
    Fence fence = story.promote(HOST).orElseThrow();
    assertThat(fence.group(groups.getFirst())).isEmpty();
    story.recover(fence);
    story.story.reunite();
    assertThat(home).allMatch(it -> hasCopy(it, groups.getFirst()));

    machines.cutOff(host);
    host.forEach(Node::wipe);
    var _ = story.story.owners.suspend(); // What the host has done since is lost with its disks.
    Topology back =
        order(new MapChange.Promote(SITE, SITE, 0, List.of(), Map.of(), groups, Map.of()));
    story.recover(Fences.of(back, SITE).getLast());

    assertThat(Fences.of(back, SITE).getLast().groups()).hasSameSizeAs(groups);
    story.requireKept(copied);
  }

  @Test
  void aKeeperThatRestartsUnderAMapWithoutTheGroupStillSetsItsCopyAside() {
    OldCopies before = story.story.copy();
    splitOffZone();
    int child = group();
    story.addStandby(1);
    copyAll();
    machines.runFor(15_000);
    Node keeper = machine(standby().nodes().getFirst());
    home.forEach(Node::wipe);
    keeper.allowSettingAside(false);
    story.story.forget(before, Set.of());
    machines.reunite();
    machines.await(
        "its map lacks the group",
        PATIENCE_MILLIS,
        () -> !keeper.running().orElseThrow().map().hasGroup(child));
    machines.runFor(2_000);

    keeper.crash();
    keeper.allowSettingAside(true);
    keeper.start();

    machines.await("it is gone", PATIENCE_MILLIS, () -> !keeper.holds(child));
    assertThat(setAside).contains(new ReplicaId(keeper.id(), child));
  }

  /** The directory cannot refuse this pair, since the move came first. */
  @Test
  void anOldNodeBeginsNoCopyOfAZoneThatHasGoneOnToTheHost() {
    story.addStandby(REPLICAS);
    order(new MapChange.AddStandby(HOST, SITE, /* mbit= */ 10, REPLICAS));
    machines.runFor(5_000);
    assertThat(operator.move(ZONE, HOST)).isTrue();
    machines.await(
        "the child serves",
        PATIENCE_MILLIS,
        () -> operator.map().splitOf(group()).filter(operator.map()::isOver).isPresent());
    home.forEach(Node::wipe);
    Fence fence = story.promote(HOST).orElseThrow();
    assertThat(fence.group(group())).isPresent();
    story.recover(fence);

    home.forEach(Node::start);
    machines.runFor(20_000);
    assertThat(setAside).isEmpty();

    story.vouch();
    story.discard();
    machines.await("it is copied", PATIENCE_MILLIS, () -> home.stream().allMatch(this::hasCopy));
  }

  /** Removing the standby of a lost site is a word that the checker does not take. */
  @Test
  void theCheckerNoticesWhenALastCopyGoes() {
    story.addStandby(REPLICAS);
    copyAll();
    machines.runFor(15_000);
    home.forEach(Node::wipe);

    assertThatThrownBy(
            () -> {
              order(new MapChange.RemoveStandby(SITE));
              machines.runFor(5_000);
            })
        .isInstanceOf(CheckFailure.class)
        .hasMessageContaining("the last copy of a task was deleted");
  }

  private void splitOffZone() {
    assertThat(operator.move(ZONE, "") && operator.awaitSettled(PATIENCE_MILLIS)).isTrue();
  }

  private List<Enqueued> copyAll() {
    awaitEnqueue();
    List<Enqueued> copied = story.awaitCopied();
    assertThat(copied).isNotEmpty();
    return copied;
  }

  private Enqueued awaitEnqueue() {
    int known = story.enqueuedIn(ZONE, _ -> true).size();
    machines.await(
        "a robot enqueues",
        PATIENCE_MILLIS,
        () -> story.enqueuedIn(ZONE, _ -> true).size() > known);
    return story.enqueuedIn(ZONE, _ -> true).getLast();
  }

  private boolean hasCopy(Node machine) {
    return hasCopy(machine, group());
  }

  private static boolean hasCopy(Node machine, int group) {
    HostedCopy kept = machine.running().orElseThrow().host().copies().copy(group);
    return kept != null && !kept.copy().isEmpty();
  }

  private Topology order(MapChange change) {
    return operator.change(change).orElseThrow();
  }

  private int group() {
    return operator.map().zones().groupOf(ZONE);
  }

  private Standby standby() {
    return Standbys.of(operator.map(), SITE).orElseThrow();
  }

  private Node machine(NodeId name) {
    return machines.installed().stream()
        .filter(it -> it.name().equals(name))
        .findAny()
        .orElseThrow();
  }
}
