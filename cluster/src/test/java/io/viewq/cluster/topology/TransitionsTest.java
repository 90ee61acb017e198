package io.viewq.cluster.topology;

import static io.viewq.cluster.topology.Rehearsal.nodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ConfigException;
import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.state.levels.Program;
import io.viewq.state.zones.ZoneHandover;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every change of the map in every transition. Site "a" has n1 to n5, and groups 2 to 6. Its
 * standby is at "h", which has n9 to n13.
 */
class TransitionsTest {
  private static final List<Integer> GROUPS = List.of(2, 3, 4, 5, 6);

  /** Where "a" stands, with the words by which a refusal names the way on. */
  enum Stage {
    AT_REST(""),
    SWITCHING("viewq cluster wait|viewq standby promote"),
    UNFENCED("viewq resume --site a|viewq standby discard a|viewq standby promote"),
    FENCED("viewq standby discard a|viewq standby promote");

    private final String advice;

    Stage(String advice) {
      this.advice = advice;
    }
  }

  /**
   * @param outcomes for each {@link Stage}, a dot if the change passes, and an x if it is refused
   */
  record Row(String outcomes, String name, Function<Topology, MapChange> change) {
    @Override
    public String toString() {
      return name;
    }
  }

  private static final List<Row> TABLE =
      List.of(
          row(".x..", "add at the host", _ -> new MapChange.Add(newcomers("h", 1))),
          row("....", "add at the site", _ -> new MapChange.Add(newcomers("a", 1))),
          row("....", "add elsewhere", _ -> new MapChange.Add(newcomers("b", 1))),
          row(".xxx", "add an inner site", _ -> new MapChange.Add(newcomers("a-yard", 3))),
          row(".x..", "drain at the host", _ -> new MapChange.Drain(nodes(9))),
          row(".xxx", "drain at the site", _ -> new MapChange.Drain(nodes(1))),
          row("....", "undrain", _ -> new MapChange.Undrain(nodes(1))),
          row("....", "remove at the host", _ -> new MapChange.Remove(nodes(9))),
          row("....", "remove at the site", _ -> new MapChange.Remove(nodes(1))),
          row("....", "replace at the host", _ -> new MapChange.Replace(node(9), address(0))),
          row("....", "replace at the site", _ -> new MapChange.Replace(node(1), address(0))),
          row(".x..", "replace the site", map -> replaceSite(map, "a")),
          row(".xxx", "replace the host", map -> replaceSite(map, "h")),
          row("....", "replace another site", map -> replaceSite(map, "b")),
          row(".xxx", "remove the site", _ -> new MapChange.RemoveSite("a", List.of())),
          row("....", "remove another site", _ -> new MapChange.RemoveSite("b", List.of())),
          row(".x..", "rebalance", _ -> new MapChange.Rebalance()),
          row(".xxx", "move in", _ -> new MapChange.MoveZones(List.of("b-dock"), "a")),
          row(".xxx", "move out", _ -> new MapChange.MoveZones(List.of("a-dock"), "b")),
          row(".xxx", "move to the host", _ -> new MapChange.MoveZones(List.of("a-dock"), "h")),
          row("....", "move elsewhere", _ -> new MapChange.MoveZones(List.of("b-dock"), "h")),
          row(".xx.", "move within", _ -> new MapChange.MoveZones(List.of("a-dock"), "")),
          row(".xx.", "split", map -> new MapChange.Halve(map.zones().groupOf("a-dock"), 0, 0)),
          row("....", "another rate", map -> new MapChange.AddStandby("a", host(map), 5, 0)),
          row(".xxx", "fewer keepers", map -> new MapChange.AddStandby("a", host(map), 10, 1)),
          row("....", "another's standby", _ -> new MapChange.AddStandby("b", "a", 10, 0)),
          row(".xxx", "remove the standby", _ -> new MapChange.RemoveStandby("a")),
          row("..xx", "switch", map -> new MapChange.SwitchSite("a", host(map))),
          row("....", "promote", map -> promote(host(map))),
          row("....", "vouch", map -> new MapChange.VouchForFence("a", map.version())),
          row("..x.", "discard", map -> new MapChange.DiscardOldData("a", map.version())),
          row("....", "revoke", _ -> new MapChange.Revoke(List.of())),
          row("....", "remind", MapChange.Remind::new),
          row("....", "adopt", MapChange.Adopt::new),
          row("....", "upgrade", TransitionsTest::upgrade),
          row("....", "acknowledge", map -> new MapChange.Acknowledge(child(map))),
          row("....", "ask", _ -> new MapChange.Ask()),
          row("....", "started", _ -> new MapChange.Started(node(1))),
          row("....", "moved", map -> new MapChange.Moved(2, map.group(2).assignment().lineup())),
          row("....", "grant", TransitionsTest::grant),
          row("....", "stalled", map -> new MapChange.Stalled(2, wishOf(map))),
          row("....", "yielded", _ -> new MapChange.Yielded(0, List.of(2))),
          row("....", "copied", map -> new MapChange.Copied(child(map), node(6))),
          row("....", "filled", _ -> new MapChange.Filled("a", node(1))),
          row("....", "fenced", map -> new MapChange.Fenced("a", 1, node(1), 1, map.version())),
          row("....", "kept", _ -> new MapChange.Kept("a", 1, 2, 100, 0)),
          row("....", "no room", map -> new MapChange.NoRoom(child(map), 1, node(6))),
          row("....", "forked", _ -> new MapChange.Forked(2, 0, 1, List.of("a-dock"), 0)),
          row("....", "reorder", TransitionsTest::reorder),
          row("....", "ceded", _ -> ceded()));

  private final Rehearsal cluster = new Rehearsal(".".repeat(16), "aaaaabbbhhhhhzzz", 1, 5, 3);

  TransitionsTest() {
    cluster.map = cluster.map.withLevel(Program.CURRENT.highestLevel());
    cluster.make(new MapChange.AddStandby("a", "h", 10, 0));
    splitOff("b-yard");
  }

  static Stream<Arguments> pairs() {
    return TABLE.stream()
        .flatMap(row -> Stream.of(Stage.values()).map(stage -> Arguments.of(row, stage)));
  }

  @ParameterizedTest
  @MethodSource("pairs")
  void eachChangeIsRefusedWithTheWayOnOrReleasesNoCopy(Row row, Stage stage) throws IOException {
    enter(stage);
    Topology before = cluster.map;
    MapChange change = row.change().apply(before);

    if (row.outcomes().charAt(List.of(Stage.values()).indexOf(stage)) == 'x') {
      assertThatThrownBy(() -> cluster.make(change))
          .isInstanceOf(ConfigException.class)
          .message()
          .containsPattern(stage.advice);
      return;
    }
    Topology after = cluster.make(change).map;

    assertThat(TopologyJson.unpack(TopologyJson.pack(after), Topology.class)).isEqualTo(after);
    if (!(change instanceof MapChange.RemoveStandby
        || change instanceof MapChange.DiscardOldData
        || change.equals(new MapChange.RemoveSite("a", List.of())))) {
      for (NodeId keeper : standby(before).keepers()) {
        Custody custody = new Custody(after, keeper);
        assertThat(GROUPS)
            .as("the copies of " + keeper)
            .allMatch(it -> custody.isFed(it) || custody.awaitsDiscard(it));
      }
    }
  }

  @Test
  void theTableHasEveryKindOfChange() {
    assertThat(TABLE)
        .<Class<?>>map(row -> row.change().apply(cluster.map).getClass())
        .hasSameElementsAs(kindsOf(MapChange.class).toList());
  }

  @Test
  void aRefusedChangePassesOnceItsAdviceHasBeenFollowed() {
    enter(Stage.SWITCHING);
    cluster.settle().make(new MapChange.Drain(nodes(1))).settle().make(promote("a"));
    recover();
    cluster.make(new MapChange.VouchForFence("a", cluster.map.version()));
    cluster.make(new MapChange.DiscardOldData("a", cluster.map.version())).settle();

    cluster.make(new MapChange.MoveZones(List.of("a-dock"), "b"));

    assertThat(cluster.map.splits().getLast().site()).isEqualTo("b");
  }

  @Test
  void aHostIsReplacedOnlyOnceItsGuestHasGoneHomeOrGivenUpItsCopies() {
    cluster.make(new MapChange.SwitchSite("a", "h")).settle();
    Topology away = cluster.map;
    assertThatThrownBy(() -> cluster.make(replaceSite(away, "h")))
        .hasMessageContaining("'viewq standby promote a --to a'");

    cluster.make(promote("a")).make(replaceSite(away, "h"));
    assertThat(GROUPS).allMatch(it -> nodes(1, 2, 3, 4, 5).containsAll(cluster.map.replicasOf(it)));

    cluster.map = away;
    cluster.make(new MapChange.RemoveStandby("a")).make(replaceSite(away, "h"));
    assertThat(GROUPS).allMatch(it -> cluster.map.group(it).owesEra());
  }

  @Test
  void aSwitchThatHasLostBothPlacesEndsWhenItsCopiesAreGivenUp() {
    enter(Stage.SWITCHING);

    cluster.make(
        new Proposal(new MapChange.RemoveStandby("a"), /* dryRun= */ false, /* force= */ true));
    cluster.make(replaceSite(cluster.map, "a"));

    assertThat(cluster.map.group(6).owesEra()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"UNFENCED", "FENCED"})
  void aPromotedSiteThatHasLostItsHostTooIsRestoredOnceItsOldDataIsGivenUp(Stage stage) {
    enter(stage);
    assertThatThrownBy(() -> cluster.make(replaceSite(cluster.map, "h")))
        .hasMessageContaining("'viewq standby remove a --force'");

    cluster.make(
        new Proposal(new MapChange.RemoveStandby("a"), /* dryRun= */ false, /* force= */ true));
    cluster.make(replaceSite(cluster.map, "h"));

    assertThat(GROUPS).allMatch(it -> cluster.map.group(it).owesEra());
    assertThat(Fences.keepsOldData(cluster.map, "a")).isFalse();
    assertThat(Fences.isUnfenced(cluster.map, "a")).isEqualTo(stage == Stage.UNFENCED);
  }

  /** The switch waits for the zone, whose new site may be dead. */
  @Test
  void aZoneThatIsLeavingCanBeCalledBackInASwitch() {
    cluster.make(new MapChange.MoveZones(List.of("a-dock"), "b"));
    decideSplit();
    cluster.make(new MapChange.SwitchSite("a", "h"));

    cluster.make(new MapChange.MoveZones(List.of("a-dock"), "a")).settle();

    assertThat(cluster.map.siteOf(cluster.map.zones().groupOf("a-dock"))).isEqualTo("a");
  }

  @Test
  void aSiteIsRemovedOnlyOnceTheZonesThatLeaveItHaveArrived() {
    MapChange removal = new MapChange.RemoveSite("a", List.of());
    cluster.make(new MapChange.MoveZones(List.of("a-dock"), "b"));
    decideSplit();
    assertThatThrownBy(() -> cluster.make(removal)).hasMessageContaining("still leaving a");

    cluster.settle().make(removal);

    assertThat(Standbys.of(cluster.map, "a")).isEmpty();
  }

  private void enter(Stage stage) {
    if (stage == Stage.SWITCHING) {
      // Only the group of "a-dock" has arrived, so nothing but the switch keeps it from splitting.
      int first = cluster.map.zones().groupOf("a-dock");
      cluster.make(new MapChange.SwitchSite("a", "h"));
      while (!cluster.map.group(first).hasArrived()) {
        GROUPS.forEach(cluster::grantWish);
        cluster.startNodes();
      }
      assertThat(Switches.isUnderWay(cluster.map, "a")).isTrue();
    } else if (stage != Stage.AT_REST) {
      cluster.make(promote("h"));
      recover();
      cluster.settle();
    }
    if (stage == Stage.FENCED) {
      cluster.make(new MapChange.VouchForFence("a", cluster.map.version()));
    }
  }

  private void recover() {
    for (int group : GROUPS) {
      Placement it = cluster.map.group(group);
      cluster.make(
          new MapChange.Moved(
              group, it.assignment().lineup().recoveredIn(Epoch.firstOf(it.leastEra(), 1))));
    }
  }

  private void splitOff(String zone) {
    cluster.make(new MapChange.MoveZones(List.of(zone), ""));
    decideSplit();
    cluster.settle();
  }

  private void decideSplit() {
    GroupSplit split = cluster.map.splits().getLast();
    cluster
        .map
        .replicasOf(split.parent())
        .forEach(node -> cluster.make(new MapChange.Copied(split.child(), node)));
    cluster.make(
        new MapChange.Moved(split.child(), cluster.map.group(split.child()).assignment().lineup()));
  }

  private static Stream<Class<?>> kindsOf(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(TransitionsTest::kindsOf)
        : Stream.of(type);
  }

  private static Row row(String outcomes, String name, Function<Topology, MapChange> change) {
    return new Row(outcomes, name, change);
  }

  private static MapChange promote(String to) {
    return new MapChange.Promote("a", to, 0, List.of(), Map.of());
  }

  private static MapChange replaceSite(Topology map, String site) {
    return new MapChange.ReplaceSite(site, map.stayingAt(site), newcomers(site, 3));
  }

  private static MapChange upgrade(Topology map) {
    return new MapChange.Upgrade(
        map.nodes().stream()
            .map(it -> new MapChange.NodeProgram(it.node(), Program.CURRENT))
            .toList());
  }

  private static MapChange grant(Topology map) {
    Placement group = map.group(2);
    return new MapChange.Grant(
        2, group.assignment().lineup().era(), new EraGrant(group.era() + 10, 1));
  }

  private static MapChange reorder(Topology map) {
    return new MapChange.Reorder(2, wishOf(map), map.group(2).target().reversed(), List.of());
  }

  private static MapChange ceded() {
    return new MapChange.Ceded(2, "a-yard", new ZoneHandover(1, ZoneHandover.State.MADE));
  }

  private static long wishOf(Topology map) {
    return map.group(2).assignment().wish().version();
  }

  private static int child(Topology map) {
    return map.splits().getFirst().child();
  }

  private static String host(Topology map) {
    return standby(map).host();
  }

  private static Standby standby(Topology map) {
    return Standbys.of(map, "a").orElseThrow();
  }

  private static List<MapChange.Newcomer> newcomers(String site, int count) {
    return IntStream.range(0, count)
        .mapToObj(it -> new MapChange.Newcomer(address(it), "", site))
        .toList();
  }

  private static Address address(int number) {
    return new Address("new" + number, 7400);
  }

  private static NodeId node(int number) {
    return new NodeId(number);
  }
}
