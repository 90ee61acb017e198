package io.viewq.simulator.directory;

import static io.viewq.simulator.directory.PromotionStory.HOST;
import static io.viewq.simulator.directory.PromotionStory.REPLICAS;
import static io.viewq.simulator.directory.PromotionStory.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.core.World;
import io.viewq.simulator.directory.TwoErasChecker.Enqueued;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A place is destroyed while a group has seats at two, and the other is promoted. */
final class InterruptedMovesTest {
  private static final String ZONE = SITE + "-dock";
  private static final String THIRD = "north";

  private final PromotionStory story = new PromotionStory(new World(1, Trace.Printing.NONE), THIRD);
  private final Operator operator = story.operator;
  private final Machines machines = story.machines;

  /** Each replica's move takes four generations of the lineup. */
  static Stream<Arguments> eachSideAtEachStep() {
    return Stream.of(SITE, HOST)
        .flatMap(lost -> IntStream.of(0, 2, 3, 4, 7, 8, 11).mapToObj(it -> Arguments.of(lost, it)));
  }

  @ParameterizedTest
  @MethodSource("eachSideAtEachStep")
  void aSwitchThatLosesEitherSideEndsAtTheOther(String lost, int steps) {
    List<Enqueued> copied = addStandby();
    int group = groupOf(ZONE);
    long first = generationOf(group);
    var _ = operator.change(new MapChange.SwitchSite(SITE, HOST)).orElseThrow();
    machines.await("that step is taken", 60_000, () -> generationOf(group) >= first + steps);

    String left = lost.equals(SITE) ? HOST : SITE;
    destroyAndPromote(lost, left);

    story.requireKept(copied);
    machines.await("the group has arrived", 120_000, () -> seatsAt(left, group) == REPLICAS);
    requireWork(ZONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aZoneThatIsMovingOutOutlivesItsOldSite(int seatsMoved) {
    List<Enqueued> copied = addStandby();
    moveUntil(ZONE, THIRD, seatsMoved);

    destroyAndPromote(SITE, HOST);

    story.requireKept(copied);
    machines.await("it has arrived", 120_000, () -> seatsAt(THIRD, groupOf(ZONE)) == REPLICAS);
    requireWork(ZONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aZoneThatIsMovingInGoesOnToTheHost(int seatsMoved) {
    assertThat(operator.move(ZONE, THIRD) && operator.awaitSettled(120_000)).isTrue();
    addStandby();
    Enqueued early = story.enqueuedIn(ZONE, _ -> true).getLast();
    moveUntil(ZONE, SITE, seatsMoved);

    destroyAndPromote(SITE, HOST);

    machines.await("it has arrived", 120_000, () -> seatsAt(HOST, groupOf(ZONE)) == REPLICAS);
    story.require(early, /* isServed= */ true, "a task from before the move is missing");
    requireWork(ZONE);
  }

  private List<Enqueued> addStandby() {
    story.addStandby(REPLICAS);
    requireWork(ZONE);
    List<Enqueued> copied = story.awaitCopied();
    assertThat(story.awaitCurrent()).isTrue();
    return copied;
  }

  private void moveUntil(String zone, String site, int seatsMoved) {
    assertThat(operator.move(zone, site)).isTrue();
    machines.await(
        "it is on its way",
        60_000,
        () ->
            operator.map().siteOf(groupOf(zone)).equals(site)
                && operator.map().showsFounded(groupOf(zone))
                && seatsAt(site, groupOf(zone)) >= seatsMoved);
  }

  private void destroyAndPromote(String lost, String left) {
    List<Node> old = story.machinesAt(lost);
    machines.cutOff(old);
    old.forEach(Node::wipe);
    machines.runFor(5_000);
    for (Fence fence : story.promote(left).stream().toList()) {
      story.recover(fence);
      story.requireKeptAsTold(fence);
    }
  }

  private void requireWork(String zone) {
    int known = story.enqueuedIn(zone, _ -> true).size();
    machines.await(
        "a robot enqueues", 60_000, () -> story.enqueuedIn(zone, _ -> true).size() > known);
  }

  private int groupOf(String zone) {
    return operator.map().zones().groupOf(zone);
  }

  private long generationOf(int group) {
    return operator.map().group(group).assignment().lineup().generation();
  }

  private long seatsAt(String place, int group) {
    Topology map = operator.map();
    List<NodeId> seats = map.replicasOf(group);
    return seats.stream().filter(it -> map.find(it).orElseThrow().site().equals(place)).count();
  }
}
