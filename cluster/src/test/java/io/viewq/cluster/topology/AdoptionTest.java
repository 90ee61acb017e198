package io.viewq.cluster.topology;

import static io.viewq.cluster.topology.Rehearsal.nodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.config.ConfigException;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.Wish;
import io.viewq.state.zones.ZoneHandover;
import io.viewq.state.zones.ZoneSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

class AdoptionTest {
  /** {@code -Dseeds=N} tries more. */
  private static final int SEEDS = Integer.getInteger("seeds", 100);

  private static final List<String> SITES = List.of("", "a", "a-b", "c");
  private static final List<String> ZONES = List.of("x", "y", "z", "a-1", "a-2", "a-b-1", "c-1");

  private final Random random = new Random(0);
  private final Set<Class<?>> kindsMade = new HashSet<>();
  private Rehearsal cluster = new Rehearsal("....", 2, 3);
  private final Topology old = cluster.map.withLevel(3).withVersion(2);
  private long era;

  @BeforeEach
  void begin() {
    cluster.map = old;
  }

  @Test
  void anyEarlierMapAdoptsEveryZonesOwnerAndNoLaterOneHasAnythingToAdopt() {
    forEachSeed(
        () -> {
          List<Topology> history = changeAtRandom(40);
          Topology last = history.getLast();
          assertThat(history)
              .map(older -> new Adoption(last, older))
              .allMatch(it -> !it.isDue() && it.unknown().isEmpty());

          recoverFrom(pick(history));
          int known = cluster.map.lastNumber();
          cluster.make(new MapChange.Remind(pick(history))).make(new MapChange.Remind(last));

          assertThat(new UnknownGrants(cluster.map, last).isEmpty()).isTrue();
          assertThat(ZONES)
              .allMatch(zone -> cluster.map.zones().groupOf(zone) == last.zones().groupOf(zone));
          assertThat(last.dataGroups().filter(last::showsFounded))
              .allMatch(cluster.map::showsFounded);
          assertThat(last.nodes())
              .filteredOn(it -> !last.displaced().contains(it.node()))
              .filteredOn(it -> it.takesReplicas() || it.node().number() > known)
              .allMatch(it -> cluster.map.find(it.node()).isPresent());
        });
    assertThat(kindsMade).as("the kinds of change that have succeeded").hasSize(10);
  }

  @Test
  void aDirectoryThatHasGoneAnotherWayAdoptsAllOrNothingAndEachZoneHasOneOwner() {
    Set<Boolean> outcomes = new HashSet<>();
    forEachSeed(
        () -> {
          List<Topology> history = changeAtRandom(30);
          Topology forgotten = finishChanges(history.getLast());
          recoverFrom(random.nextBoolean() ? history.getFirst() : pick(history));
          Topology diverged = finishChanges(changeAtRandom(random.nextInt(6)).getLast());
          boolean isRefused = new Adoption(diverged, forgotten).obstacle().isPresent();
          outcomes.add(isRefused);

          Topology map = cluster.make(new MapChange.Remind(forgotten)).map;

          assertThat(new Adoption(map, forgotten).isDue()).isFalse();
          if (isRefused) {
            assertThat(map.sites()).isEqualTo(diverged.sites());
            assertThat(map.splits()).isEqualTo(diverged.splits());
            assertThat(map.nodes()).isEqualTo(diverged.nodes());
          } else {
            assertThat(new UnknownGrants(map, forgotten).isEmpty()).isTrue();
            map.dataGroups().forEach(it -> requireItsZones(it, map, diverged, forgotten));
          }
          changeAtRandom(10);
          cluster.make(new MapChange.Remind(cluster.map));
        });
    assertThat(outcomes).hasSize(2);
  }

  private static void requireItsZones(
      int group, Topology map, Topology diverged, Topology forgotten) {
    Topology origin = diverged.dataGroups().anyMatch(it -> it == group) ? diverged : forgotten;
    ZoneSet followed =
        asLogged(ZoneSets.wanted(origin, group))
            .following(ZoneSets.wanted(map, group), _ -> Stream.empty());
    assertThat(ZONES)
        .as("those of group %d, %s, by %s and %s", group, followed, map.sites(), map.splits())
        .allMatch(zone -> followed.owns(zone) == (map.zones().groupOf(zone) == group));
    if (map.splitOf(group).isEmpty()) {
      assertThat(ZoneSets.first(map, group)).isEqualTo(ZoneSets.first(origin, group));
    }
  }

  @Test
  void aRecoveredDirectoryLetsNoGroupBeFoundedAndShowsItsEra() {
    assertThat(openSite().groups()).anyMatch(group -> !group.founded());

    recoverFrom(cluster.map);

    assertThat(cluster.map.groups()).allMatch(Placement::founded);
    assertThat(cluster.map.directoryEra()).isEqualTo(era);
  }

  @Test
  void noNumberIsSkippedAfterARecovery() {
    recoverFrom(old);

    cluster.make(new MapChange.MoveZones(List.of("x"), "")).make(addNodes("", 1));

    assertThat(cluster.map.splits().getFirst().child()).isEqualTo(3);
    assertThat(cluster.map.nodes()).extracting(Member::node).isEqualTo(nodes(1, 2, 3, 4, 5));
  }

  @Test
  void atLevel2ARecoveryIsFollowedByNoNewGroupAndNoNameThatAForgottenNodeCanHave() {
    cluster.map = old.withLevel(2);
    Topology forgotten = openSite();
    recoverFrom(old.withLevel(2));

    for (MapChange change : List.of(new MapChange.MoveZones(List.of("x"), ""), addNodes("c", 3))) {
      assertThatThrownBy(() -> cluster.make(change)).hasMessageContaining("viewq cluster upgrade");
    }
    cluster.make(new MapChange.Replace(new NodeId(2), cluster.newAddress())).settle();
    cluster.make(new MapChange.Remind(forgotten));

    assertThat(cluster.map.sites()).isEqualTo(forgotten.sites());
    assertThat(cluster.map.nodes())
        .extracting(Member::node)
        .isEqualTo(nodes(1, 3, 4, 5, 6, 7, 1005));
  }

  @Test
  void theLevelComesBack() {
    recoverFrom(old.withLevel(2));

    assertThat(cluster.make(new MapChange.Remind(old)).map.level()).isEqualTo(3);
  }

  @Test
  void aMapThatIsAdoptedAtLevel2BringsNoFieldThatItsReleaseWouldRefuse() {
    openSite();
    recover(cluster.map.sites().getFirst().firstGroup());
    Topology forgotten = cluster.map.withLevel(2);
    recoverFrom(old.withLevel(2));
    cluster.make(new MapChange.Moved(0, recovered(old.group(0))));

    cluster.make(new MapChange.Remind(forgotten));

    assertThat(cluster.map.sites()).hasSize(1);
    assertThat(TopologyJson.MAPPER.writeValueAsString(cluster.map))
        .doesNotContain("grant", "second_owners");
  }

  @Test
  void aMapInWhichTheLastReleaseHasNotedAReplacedSiteIsRead() {
    Topology map = openSite();
    ObjectNode json = TopologyJson.MAPPER.valueToTree(map);
    ((ObjectNode) json.at("/sites/0"))
        .putArray("replaced_nodes")
        .addObject()
        .put("node", "n9")
        .put("address", "gone:7400");

    assertThat(TopologyJson.MAPPER.treeToValue(json, Topology.class)).isEqualTo(map);
  }

  @Test
  void aMapWithAGroupOfNoOriginIsRefused() {
    List<Placement> groups = new ArrayList<>(cluster.map.groups());
    groups.add(groups.getFirst());
    MapChange reminder = new MapChange.Remind(cluster.map.withVersion(2).withGroups(groups));

    assertThatThrownBy(() -> cluster.make(reminder)).hasMessageContaining("does not fit");
  }

  @Test
  void noGroupIsMadeUntilEachUnheardNodeHasStartedOrIsGivenUp() {
    cluster.map = UnheardNodes.marking(old, nodes(3, 4));
    MapChange move = new MapChange.MoveZones(List.of("x"), "");

    for (MapChange change : List.of(move, new MapChange.Halve(0, 0, 0), addNodes("a", 3))) {
      assertThatThrownBy(() -> cluster.make(change)).hasMessageContaining("[n3, n4]");
    }

    cluster
        .make(new MapChange.Started(new NodeId(3)))
        .make(new MapChange.Remove(nodes(4)))
        .settle();
    assertThat(cluster.make(move).map.splits()).hasSize(1);
  }

  @Test
  void noGroupIsMadeWhileReplacedNodesThatAreUnheardHaveAGroupsMajority() {
    recoverFrom(openSite());
    int group = cluster.map.sites().getFirst().firstGroup();
    List<NodeId> absent = cluster.map.replicasOf(group);
    cluster.map = UnheardNodes.marking(cluster.map, absent);
    absent.forEach(node -> cluster.make(new MapChange.Replace(node, cluster.newAddress())));
    cluster.map =
        cluster.map.withGroups(
            cluster.map.groups().stream()
                .map(
                    it ->
                        absent.containsAll(it.replicas())
                            ? it
                            : Placement.at(nodes(1, 2, 3)).asFounded())
                .toList());

    assertThatThrownBy(() -> cluster.make(new MapChange.MoveZones(List.of("x"), "")))
        .hasMessageContaining("have no majority without");
  }

  @Test
  void aSiteIsContestedOnlyOnceAFormerOwnerOfItsZonesHasBeenRecovered() {
    Topology forgotten = openSite();
    recoverFrom(old);
    assertThat(new Adoption(cluster.map, forgotten).isUncontested()).isTrue();

    recover(1);

    assertThat(new Adoption(cluster.map, forgotten).secondOwners()).containsExactly(1);
    assertThat(cluster.make(new MapChange.Remind(forgotten)).map.sites()).isEmpty();
  }

  @Test
  void anAdoptedGroupWaitsUntilEachSecondOwnerHasYielded() {
    Topology forgotten = openSite();
    int adopted = forgotten.sites().getFirst().firstGroup();
    recoverFrom(old);
    recover(0);
    recover(1);

    cluster.make(new MapChange.Adopt(forgotten));
    assertThat(cluster.map.group(adopted).secondOwners()).containsExactly(0, 1);
    cluster.make(new MapChange.Yielded(1, List.of(adopted)));
    assertThat(cluster.map.group(adopted).secondOwners()).containsExactly(0);
  }

  @Test
  void aSecondRecoveryFromTheSameMapTellsItsGroupsFromThoseOfTheFirst() {
    recoverFrom(old);
    Topology forgotten = moveAZone();
    recoverFrom(old);
    Topology present = moveAZone();

    Adoption adoption = new Adoption(present, forgotten);

    assertThat(adoption.unknown().groups()).containsExactly(present.splits().getFirst().child());
    assertThat(adoption.obstacle()).isPresent();
  }

  @Test
  void aSiteWhoseNameHasGoneToAnotherNodeIsAdoptedOnceThatIsReplaced() {
    Topology forgotten = openSite();
    recoverFrom(old);
    cluster.make(addNodes("", 1)).settle().make(new MapChange.Remind(forgotten));
    assertThat(cluster.map.sites()).isEmpty();
    assertThat(new Adoption(cluster.map, forgotten).nodesInTheWay()).isEqualTo(nodes(5));

    cluster.make(new MapChange.Replace(new NodeId(5), cluster.newAddress())).settle();
    cluster.make(new MapChange.Remind(forgotten));

    assertThat(cluster.map.nodes())
        .extracting(Member::node)
        .isEqualTo(nodes(1, 2, 3, 4, 5, 6, 7, 8));
    assertThat(nodes(5, 6, 7)).allMatch(node -> cluster.map.lists(node, forgotten));
  }

  @Test
  void removedNodesComeBackDrainedIfAnAdoptedGroupHasNoMajorityWithoutThem() {
    Topology forgotten = moveAZone();
    List<NodeId> lost = forgotten.replicasOf(3).subList(0, 2);
    recoverFrom(old);
    lost.forEach(node -> cluster.make(new MapChange.Replace(node, cluster.newAddress())).settle());

    cluster.make(new MapChange.Remind(forgotten));

    assertThat(lost)
        .map(node -> cluster.map.member(node).state())
        .containsOnly(Member.State.DRAINING);
  }

  @Test
  void aReplacementThatIsRepeatedAfterARecoveryIsNotUndoneByTheForgottenOne() {
    MapChange replace = new MapChange.Replace(new NodeId(2), cluster.newAddress());
    Topology forgotten = cluster.make(addNodes("", 1)).make(replace).settle().map;
    recoverFrom(old);
    cluster.make(replace).settle().make(new MapChange.Remind(forgotten)).settle();

    assertThat(cluster.map.nodes()).extracting(Member::node).isEqualTo(nodes(1, 3, 4, 5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRemovedNodeStaysRemovedWhicheverMapComesFirst(boolean isOlderFirst) {
    Topology withNode = cluster.make(addNodes("", 1)).settle().map;
    Topology without = cluster.make(new MapChange.Remove(nodes(5))).settle().map;
    recoverFrom(old);

    cluster.make(new MapChange.Remind(isOlderFirst ? withNode : without));
    cluster.make(new MapChange.Remind(isOlderFirst ? without : withNode));

    assertThat(NodeNumbers.isRemoved(cluster.map, new NodeId(5))).isTrue();
  }

  @Test
  void aForgottenRemovalSparesALaterNodeOfThatName() {
    Topology without =
        cluster.make(addNodes("", 1)).settle().make(new MapChange.Remove(nodes(5))).settle().map;
    recoverFrom(old);

    cluster.make(addNodes("", 1)).settle().make(new MapChange.Remind(without));

    assertThat(cluster.map.member(new NodeId(5)).state()).isEqualTo(Member.State.ACTIVE);
  }

  /** Its groups would begin empty without a word, and give out their first tokens again. */
  @Test
  void aSiteThatARecoveredDirectoryKnowsOnlyAsPlannedIsNotFoundedAgain() {
    Topology planned = cluster.make(addNodes("a", 3)).map;

    for (Topology found : List.of(old, planned)) {
      recoverFrom(found);
      cluster.make(new MapChange.Remind(planned));

      assertThat(awaitSite().groups()).allMatch(Placement::founded);
    }
  }

  @Test
  void aPlannedSiteGetsNoGroupsWhileItsNodesAreUnheard() {
    cluster.make(addNodes("a", 3)).startNodes();
    recoverFrom(cluster.map);
    cluster.map = UnheardNodes.marking(cluster.map, nodes(5));
    ZoneHandover made =
        new ZoneHandover(cluster.map.sitesUnderWay().getFirst().version(), ZoneHandover.State.MADE);

    cluster.make(new MapChange.Ceded(0, "a", made)).make(new MapChange.Ceded(1, "a", made));

    assertThat(cluster.map.sites()).isEmpty();
    assertThat(cluster.make(new MapChange.Started(new NodeId(5))).map.sites()).hasSize(1);
  }

  @Test
  void aGroupThatHasHeededAForgottenWishOfTheSameVersionGoesOnMoving() {
    Placement start = Placement.at(nodes(1)).asFounded();
    Wish forgotten = start.wishing(nodes(2)).assignment().wish();

    Placement told = start.wishing(nodes(3)).recording(new Lineup(4, nodes(2), null, forgotten));

    assertThat(told.assignment().wish().version()).isGreaterThan(forgotten.version());
  }

  private static ZoneSet asLogged(ZoneSet wanted) {
    return new ZoneSet(wanted.site(), wanted.index(), wanted.count(), Set.of(), Map.of())
        .following(wanted, _ -> Stream.empty());
  }

  private Topology finishChanges(Topology map) {
    cluster.map = map;
    for (int round = 0; !cluster.map.isSettled(); round++) {
      assertThat(round).isLessThan(1_000);
      someReports().forEach(cluster::make);
      IntStream.range(0, cluster.map.groups().size()).forEach(cluster::grantWish);
      cluster.map = Editor.publish(cluster.map);
    }
    return cluster.map;
  }

  private void recoverFrom(Topology found) {
    Lineup lineup = recovered(found.group(found.directory()));
    cluster.map = DirectoryRecovery.firstMap(found, lineup, List.of()).withVersion(era * 1_000_000);
  }

  private void recover(int group) {
    Placement lost = cluster.map.group(group);
    Lineup lineup = recovered(lost);
    cluster.make(new MapChange.Grant(group, lost.era(), new EraGrant(era, 1)));
    cluster.make(new MapChange.Moved(group, lineup));
  }

  private Lineup recovered(Placement group) {
    Lineup lost = group.assignment().lineup();
    return new Lineup(++era << 30, lost.replicas(), null, lost.wish());
  }

  /** Some tries are called off. */
  private Topology moveAZone() {
    while (cluster.map.decidedSplits().isEmpty()) {
      finishChanges(cluster.make(new MapChange.MoveZones(List.of("x"), "")).map);
    }
    return cluster.map;
  }

  private Topology openSite() {
    cluster.make(addNodes("a", 3));
    return awaitSite();
  }

  private Topology awaitSite() {
    cluster.startNodes();
    while (cluster.map.sites().isEmpty()) {
      someReports().forEach(cluster::make);
    }
    return cluster.map;
  }

  private void forEachSeed(Runnable check) {
    for (int seed = 0; seed < SEEDS; seed++) {
      random.setSeed(seed);
      cluster = new Rehearsal("....", 2, seed % 2 == 0 ? 1 : 3);
      cluster.map = cluster.map.withLevel(3);
      cluster.startNodes();
      try {
        check.run();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  /** Returns every map on the way. */
  private List<Topology> changeAtRandom(int rounds) {
    List<Topology> history = new ArrayList<>(List.of(cluster.map));
    for (int round = 0; round < rounds; round++) {
      for (MapChange change : random.nextBoolean() ? List.of(operatorsChange()) : someReports()) {
        try {
          history.add(cluster.make(change).map);
          kindsMade.add(change.getClass());
        } catch (ConfigException refused) {
          assertThat(change).isNotInstanceOf(MapChange.Report.class);
        }
      }
      cluster.grantWish(random.nextInt(cluster.map.groups().size()));
    }
    return history;
  }

  private MapChange operatorsChange() {
    Member member = pick(cluster.map.nodes());
    return switch (random.nextInt(6)) {
      case 0 -> addNodes(pick(SITES), pick(List.of(1, 3)));
      case 1 -> new MapChange.Remove(List.of(member.node()));
      case 2 ->
          new MapChange.Replace(
              member.node(), pick(List.of(member.address(), cluster.newAddress())));
      case 3 -> new MapChange.Halve(random.nextInt(cluster.map.groups().size()), 0, 0);
      default -> new MapChange.MoveZones(List.of(pick(ZONES)), pick(SITES));
    };
  }

  private List<MapChange> someReports() {
    Topology map = cluster.map;
    List<MapChange> due = new ArrayList<>();
    map.nodes().stream()
        .filter(member -> member.state() == Member.State.JOINING)
        .forEach(member -> due.add(new MapChange.Started(member.node())));
    for (PlannedSite site : map.sitesUnderWay()) {
      ZoneHandover made = new ZoneHandover(site.version(), ZoneHandover.State.MADE);
      site.awaited().forEach(group -> due.add(new MapChange.Ceded(group, site.name(), made)));
    }
    for (GroupSplit split : map.splitsUnderWay()) {
      if (random.nextInt(3) == 0) {
        due.add(
            new MapChange.NoRoom(
                split.child(), split.version(), pick(map.replicasOf(split.parent()))));
      }
      map.replicasOf(split.parent())
          .forEach(it -> due.add(new MapChange.Copied(split.child(), it)));
    }
    map.dataGroups()
        .filter(group -> !map.showsFounded(group))
        .forEach(it -> due.add(new MapChange.Moved(it, map.group(it).assignment().lineup())));
    due.removeIf(_ -> random.nextInt(5) == 0);
    return due;
  }

  private MapChange addNodes(String site, int count) {
    return new MapChange.Add(
        Stream.generate(() -> new MapChange.Newcomer(cluster.newAddress(), "", site))
            .limit(count)
            .toList());
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
