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
import io.viewq.cluster.topology.Switches;
import io.viewq.group.NodeId;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.cluster.Sites;
import io.viewq.simulator.cluster.StandbyWatch;
import io.viewq.simulator.observe.Observation.CopyReached;
import io.viewq.simulator.observe.Observation.Installing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The site "east" has A, B and C, and two groups. Its standby is at "west", 90 ms away. */
final class SwitchScenariosTest {
  private static final List<Integer> GROUPS = List.of(2, 3);
  private static final int CHILD = 8;
  private static final List<NodeId> HOME = List.of(A, B, C);
  private static final List<NodeId> HOST = List.of(D, E, F);

  /** Each replica's move has four, and the sequencer hands over once. */
  private static final int VIEWS_OF_A_MOVE = 13;

  private final Scenario story =
      Scenario.founded(
          Setup.plain(3).with(new Sites(List.of("east", "west", "north"), 2, "spare", 1)));
  private final StandbyWatch standby = story.cluster().standbys();
  private final int group = story.sites().groupOf("east");
  private final String session =
      call(Request.newBuilder()
              .setOpenSession(OpenSession.newBuilder().setWorker("robot").setKey("first")))
          .getSessionOpened()
          .getSession();
  private long seq;

  SwitchScenariosTest() {
    HOME.forEach(near -> HOST.forEach(far -> story.lengthen(near, far, ofMillis(90))));
    order(new MapChange.AddStandby("east", "west", /* mbit= */ 10, /* replicas= */ 0));
    story.runUntil("the standby is current", standby::areAllCurrent);
  }

  @Test
  void aSessionATokenAndACursorOutlastBothWaysAndNoGroupIsCopiedWhole() {
    long snapshots = snapshots();
    enqueue();
    ClaimedTask held =
        call(write(Write.newBuilder().setClaim(Claim.newBuilder().addQueues(Queues.PICK))))
            .getClaims()
            .getTasks(0);
    String cursor = events(ReadEvents.newBuilder()).getEvents().getNext();

    List<Duration> waits = new ArrayList<>(waitsDuringSwitchTo("west"));
    assertThat(GROUPS).allMatch(it -> HOST.containsAll(story.cluster().replicas(it)));
    waits.addAll(waitsDuringSwitchTo("east"));
    assertThat(GROUPS).allMatch(it -> HOME.containsAll(story.cluster().replicas(it)));

    Complete.Builder done = Complete.newBuilder().setTask(held.getId()).setToken(held.getToken());
    assertThat(call(write(Write.newBuilder().setComplete(done))).hasCompleted()).isTrue();
    assertThat(events(ReadEvents.newBuilder().setAfter(cursor)).getEvents().getEventsList())
        .filteredOn(it -> it.getKind() == Event.Kind.ENQUEUED)
        .hasSameSizeAs(waits);
    assertThat(waits).allMatch(wait -> wait.compareTo(ofMillis(1_500)) <= 0);
    assertThat(snapshots()).isEqualTo(snapshots);
    story.finish();
  }

  @Test
  void everyGroupHasACurrentCopyOrReplicaOnEachNodeThroughout() {
    order(new MapChange.SwitchSite("east", "west"));

    while (isSwitching()) {
      enqueue();
      story.runFor(ofMillis(100));
      for (NodeId node : Stream.concat(HOME.stream(), HOST.stream()).toList()) {
        assertThat(GROUPS.stream().flatMap(it -> standby.stateOf(node, it).stream()))
            .allMatch(copy -> copy.lagMillis() < 2_000);
      }
    }
    story.finish();
  }

  /** What fails during a switch. */
  enum Fault {
    HOME_DIES,
    HOST_DIES,
    LINK_DIES,
    TURNED_BACK
  }

  static Stream<Arguments> eachFaultAtEachView() {
    return Stream.of(Fault.values())
        .flatMap(
            fault ->
                IntStream.rangeClosed(0, VIEWS_OF_A_MOVE).mapToObj(it -> Arguments.of(fault, it)));
  }

  @ParameterizedTest
  @MethodSource("eachFaultAtEachView")
  void aFaultAtAnyViewLosesNothing(Fault fault, int views) {
    long first = viewOf(group);
    order(new MapChange.SwitchSite("east", "west"));
    story.runUntil("that view has come", () -> viewOf(group) >= first + views);
    story.clients().call(nextEnqueue().build(), A);

    switch (fault) {
      case HOME_DIES -> story.reboot(A, B, C);
      case HOST_DIES -> story.reboot(D, E, F);
      case LINK_DIES -> story.partition(A, B, C);
      case TURNED_BACK -> order(new MapChange.SwitchSite("east", "east"));
    }
    story.runFor(ofSeconds(10));

    story.finish();
    List<NodeId> place = fault == Fault.TURNED_BACK ? HOME : HOST;
    assertThat(GROUPS).allMatch(it -> place.containsAll(story.cluster().replicas(it)));
  }

  @Test
  void aLeaverThatWasDownKeepsNoEntryThatAFlushHasCut() {
    NodeId sequencer = story.cluster().sequencer(group).orElseThrow().id();
    long stable = story.node(sequencer).delivered(group).index();
    Interception lost = story.intercept(packets().from(sequencer));
    story.send(story.clients().number(nextEnqueue().build()), sequencer);
    story.runFor(ofMillis(20));
    assertThat(story.node(sequencer).logEnd(group).orElseThrow().index()).isGreaterThan(stable);
    story.crash(sequencer);
    lost.lift();

    order(new MapChange.SwitchSite("east", "west"));
    story.runUntil("the switch is over", () -> !isSwitching());

    story.finish();
    assertThat(story.seen(CopyReached.class))
        .filteredOn(it -> it.copy().node().equals(sequencer) && it.copy().group() == group)
        .first()
        .matches(it -> it.after().index() > 0 && it.after().index() <= stable);
  }

  @Test
  void neitherARebalanceNorASplitTakesZonesHome() {
    order(new MapChange.SwitchSite("east", "west"));
    story.runUntil("the switch is over", () -> !isSwitching());

    order(new MapChange.MoveZones(List.of("east-dock"), "east"));
    order(new MapChange.Rebalance());

    story.finish();
    assertThat(List.of(2, 3, CHILD)).allMatch(it -> HOST.containsAll(story.cluster().replicas(it)));
    assertThat(HOME).allMatch(node -> standby.isCurrent(node, CHILD));
  }

  @Test
  void aZoneThatIsMovingAwayKeepsItsCopiesThroughASwitch() {
    List<NodeId> north = story.cluster().setup().nodesOf("north");
    story.crash(north.get(1), north.get(2));
    order(new MapChange.MoveZones(List.of("east-dock"), "north"));
    story.runUntil("the child is copied", () -> standby.isCurrent(D, CHILD));

    order(new MapChange.SwitchSite("east", "west"));
    story.runFor(ofSeconds(60));

    assertThat(story.cluster().replicas(CHILD)).filteredOn(HOME::contains).hasSizeGreaterThan(1);
    assertThat(isSwitching()).isTrue();
    assertThat(HOST).allMatch(node -> standby.isCurrent(node, CHILD));
    story.finish();
    assertThat(story.cluster().replicas(CHILD)).containsExactlyInAnyOrderElementsOf(north);
  }

  private List<Duration> waitsDuringSwitchTo(String place) {
    List<Duration> waits = new ArrayList<>();
    order(new MapChange.SwitchSite("east", place));
    while (isSwitching() || !standby.areAllCurrent()) {
      Duration began = story.now();
      enqueue();
      waits.add(story.now().minus(began));
      story.runFor(ofMillis(50));
    }
    return waits;
  }

  private boolean isSwitching() {
    return Switches.isUnderWay(story.sites().map(), "east");
  }

  private long viewOf(int number) {
    return story.cluster().nodes().stream()
        .flatMap(node -> node.view(number).stream())
        .mapToLong(view -> view.id())
        .max()
        .orElseThrow();
  }

  private long snapshots() {
    return story.seen(Installing.class).size()
        + story.seen(CopyReached.class).stream()
            .filter(it -> it.by() == CopyReached.By.SNAPSHOT)
            .count();
  }

  private void order(MapChange change) {
    story.sites().split(change, /* force= */ true);
  }

  private void enqueue() {
    assertThat(call(nextEnqueue()).hasEnqueued()).isTrue();
  }

  private Request.Builder nextEnqueue() {
    NewTask.Builder task =
        NewTask.newBuilder().setId("task" + seq).setPayload(ByteString.copyFromUtf8("0"));
    return write(
        Write.newBuilder().setEnqueue(Enqueue.newBuilder().setQueue(Queues.PICK).addTasks(task)));
  }

  private Request.Builder write(Write.Builder command) {
    return Request.newBuilder().setZone("east").setWrite(command.setSession(session).setSeq(++seq));
  }

  private Reply events(ReadEvents.Builder page) {
    return call(Request.newBuilder().setReadEvents(page));
  }

  private Reply call(Request.Builder request) {
    return story.await(story.clients().call(request.setZone("east").build(), A));
  }
}
