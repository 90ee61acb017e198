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
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RelearningTest {
  /** {@code -Dseeds=N} tries more. */
  private static final int SEEDS = Integer.getInteger("seeds", 100);

  /** A generation of a later era than the first. */
  private static final long RECOVERED = 1L << 40;

  private static final List<String> SITES = List.of("", "a", "a-b", "c");
  private static final List<String> ZONES = List.of("x", "y", "z", "a-1", "a-2", "a-b-1", "c-1");

  private final Random random = new Random();
  private final Set<Class<?>> kindsMade = new HashSet<>();
  private Rehearsal cluster = new Rehearsal("....", 2, 3);

  @Test
  void anyEarlierMapLearnsEveryZonesOwnerBackAndNoLaterOneHasAnythingToLearn() {
    forEachSeed(
        () -> {
          List<Topology> history = changeAtRandom(40);
          Topology last = history.getLast();
          assertThat(history).noneMatch(older -> Relearning.isDue(last, older));

          cluster.map = pick(history).withVersion(1_000_000);
          int known = cluster.make(new MapChange.Remind(pick(history))).map.lastNumber();
          cluster.make(new MapChange.Remind(last));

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

  /** A refusal would keep the node that returns from ever taking the directory's map. */
  @Test
  void aDirectoryThatHasGoneAnotherWayTakesWhatFitsAndStaysUsable() {
    forEachSeed(
        () -> {
          List<Topology> history = changeAtRandom(30);
          cluster.map = pick(history).withVersion(1_000_000);
          goOnAndLearnBack(history.getLast());
          recoverFrom(pick(history));
          goOnAndLearnBack(history.getLast());
        });
  }

  private void goOnAndLearnBack(Topology forgotten) {
    changeAtRandom(random.nextInt(10));

    cluster.make(new MapChange.Remind(forgotten));

    assertThat(Relearning.isDue(cluster.map, forgotten)).isFalse();
    changeAtRandom(10);
    cluster.make(new MapChange.Remind(cluster.map));
  }

  @Test
  void aRecoveredDirectoryLetsNoGroupBeFounded() {
    assertThat(openSite().groups()).anyMatch(group -> !group.founded());

    Topology recovered = Relearning.afterRecovery(cluster.map, List.of());

    assertThat(recovered.groups()).allMatch(Placement::founded);
  }

  @Test
  void theLevelComesBack() {
    Topology raised = cluster.map.withVersion(2).withLevel(2);
    cluster.map = raised.withVersion(1_000).withLevel(1);

    assertThat(cluster.make(new MapChange.Remind(raised)).map.level()).isEqualTo(2);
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
    cluster.map = UnheardNodes.marking(cluster.map.withLevel(2), nodes(3, 4));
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
  void aMapOfTheFirstLevelGetsNoFieldThatItsReleaseWouldRefuse() {
    Topology marked = UnheardNodes.marking(cluster.map.withLevel(1), nodes(3));

    assertThat(TopologyJson.MAPPER.writeValueAsString(marked)).doesNotContain("unheard");
  }

  @Test
  void nodesThatAreAddedAfterARecoveryKeepNoSiteOut() {
    cluster.map = cluster.map.withLevel(2).withVersion(2);
    Topology old = cluster.map;
    Topology forgotten = openSite();
    recoverFrom(old);
    cluster
        .make(addNodes("", 2))
        .make(new MapChange.Replace(new NodeId(2), cluster.newAddress()))
        .settle();

    cluster.make(new MapChange.Remind(forgotten));

    assertThat(cluster.map.sites()).isEqualTo(forgotten.sites());
    assertThat(cluster.map.nodes())
        .extracting(Member::node)
        .isEqualTo(nodes(1, 3, 4, 5, 6, 7, 1005, 1006, 1007));
  }

  @Test
  void aReplacementThatIsRepeatedAfterARecoveryIsNotUndoneByTheForgottenOne() {
    cluster.map = cluster.map.withLevel(2).withVersion(2);
    Topology old = cluster.map;
    MapChange replace = new MapChange.Replace(new NodeId(2), cluster.newAddress());
    Topology forgotten = cluster.make(replace).settle().map;
    recoverFrom(old);

    cluster.make(replace).settle().make(new MapChange.Remind(forgotten)).settle();

    assertThat(cluster.map.nodes()).extracting(Member::node).isEqualTo(nodes(1, 3, 4, 1005));
  }

  @Test
  void anOlderMapBringsNoNodeBackThatALaterOneHasRemoved() {
    assertThat(staysRemoved(/* isOlderFirst= */ false)).isTrue();
  }

  @Test
  void aLaterMapRemovesANodeThatAnOlderOneHasBroughtBack() {
    assertThat(staysRemoved(/* isOlderFirst= */ true)).isTrue();
  }

  private boolean staysRemoved(boolean isOlderFirst) {
    cluster.map = cluster.map.withLevel(isOlderFirst ? 2 : 1);
    Topology old = cluster.map;
    Topology withNode = cluster.make(addNodes("", 1)).settle().map;
    Topology without = cluster.make(new MapChange.Remove(nodes(5))).settle().map;
    recoverFrom(old);

    cluster.make(new MapChange.Remind(isOlderFirst ? withNode : without));
    cluster.make(new MapChange.Remind(isOlderFirst ? without : withNode));

    return NodeNumbers.isRemoved(cluster.map, new NodeId(5));
  }

  /** Its groups would begin empty without a word, and give out their first tokens again. */
  @Test
  void aSiteThatARecoveredDirectoryKnowsOnlyAsPlannedIsNotFoundedAgain() {
    cluster.map = cluster.map.withLevel(2).withVersion(2);
    Topology old = cluster.map;
    Topology planned = cluster.make(addNodes("a", 3)).map;

    for (Topology found : List.of(old, planned)) {
      recoverFrom(found);
      cluster.make(new MapChange.Remind(planned));

      assertThat(awaitSite().groups()).allMatch(Placement::founded);
    }
  }

  @Test
  void aPlannedSiteGetsNoGroupsWhileItsNodesAreUnheard() {
    cluster.map = cluster.map.withLevel(2);
    cluster.make(addNodes("a", 3)).startNodes();
    cluster.map = Relearning.afterRecovery(cluster.map, nodes(5));
    ZoneHandover made =
        new ZoneHandover(cluster.map.sitesUnderWay().getFirst().version(), ZoneHandover.State.MADE);

    cluster.make(new MapChange.Ceded(0, "a", made)).make(new MapChange.Ceded(1, "a", made));

    assertThat(cluster.map.sites()).isEmpty();
    assertThat(cluster.make(new MapChange.Started(new NodeId(5))).map.sites()).hasSize(1);
  }

  @Test
  void aZoneThatIsMovedAfterARecoveryKeepsNoSiteOut() {
    cluster.map = cluster.map.withLevel(2).withVersion(2);
    Topology old = cluster.map;
    Topology forgotten = openSite();
    recoverFrom(old);

    cluster.make(new MapChange.MoveZones(List.of("x"), "")).make(new MapChange.Remind(forgotten));

    assertThat(cluster.map.sites()).hasSize(1);
    assertThat(cluster.map.hasMoved()).isFalse();
  }

  @Test
  void whateverIsDoneAfterARecoveryKeepsNoOtherSiteOutAndEachZoneHasOneOwner() {
    forEachSeed(
        () -> {
          Topology old = cluster.map.withLevel(2).withVersion(2);
          cluster.map = old;
          Topology forgotten = finishChanges(changeAtRandom(30).getLast());
          recoverFrom(old);
          Topology diverged = finishChanges(changeAtRandom(20).getLast());

          Topology map = cluster.make(new MapChange.Remind(forgotten)).map;

          assertThat(forgotten.sites()).allMatch(site -> map.site(site.name()).isPresent());
          for (int group : map.dataGroups().toArray()) {
            Topology origin = diverged.hasGroup(group) ? diverged : forgotten;
            ZoneSet share = asLogged(ZoneSets.wanted(origin, group));
            ZoneSet followed = share.following(ZoneSets.wanted(map, group), _ -> Stream.empty());
            assertThat(ZONES)
                .as(
                    "those of group %d, %s, by %s and %s",
                    group, followed, map.sites(), map.splits())
                .allMatch(zone -> followed.owns(zone) == (map.zones().groupOf(zone) == group));
            if (map.splitOf(group).isEmpty()) {
              assertThat(ZoneSets.first(map, group)).isEqualTo(ZoneSets.first(origin, group));
            }
          }
        });
  }

  @Test
  void aZoneThatHadMovedBetweenForgottenSitesKeepsAnOwnerIfOneIsOpenedAgain() {
    cluster.map = cluster.map.withLevel(2).withVersion(2);
    Topology old = cluster.map;
    random.setSeed(0);
    finishChanges(cluster.make(addNodes("a", 3)).make(addNodes("c", 3)).map);
    Topology forgotten =
        finishChanges(cluster.make(new MapChange.MoveZones(List.of("c-1"), "a")).map);
    recoverFrom(old);
    openSite();

    Topology map = cluster.make(new MapChange.Remind(forgotten)).map;

    assertThat(asLogged(ZoneSets.wanted(forgotten, map.zones().groupOf("c-1"))).owns("c-1"))
        .isTrue();
    Placement owner = map.group(map.zones().groupOf("c-1"));
    assertThat(owner.replicas()).hasSameElementsAs(nodes(1005, 1006, 1007));
    assertThat(owner.founded()).isTrue();
  }

  @Test
  void aRecoveredParentKeepsAZoneThatHadMovedToAReplacedSite() {
    cluster.map = cluster.map.withLevel(2).withVersion(2);
    Topology old = cluster.map;
    int parent = old.zones().groupOf("x");
    random.setSeed(0);
    finishChanges(cluster.make(addNodes("a", 3)).map);
    Topology forgotten =
        finishChanges(cluster.make(new MapChange.MoveZones(List.of("x"), "a")).map);
    recoverFrom(old);
    Lineup lost = old.group(parent).assignment().lineup();
    cluster.make(
        new MapChange.Moved(parent, new Lineup(RECOVERED, lost.replicas(), null, lost.wish())));
    openSite();

    assertThat(cluster.make(new MapChange.Remind(forgotten)).map.zones().groupOf("x"))
        .isEqualTo(parent);
  }

  @Test
  @ExpectedToFail(
      value = "both recoveries skip to the same number",
      withExceptions = AssertionError.class)
  void aSecondRecoveryFromTheSameMapKeepsNoSiteOut() {
    Topology old = cluster.map.withLevel(2).withVersion(2);
    recoverFrom(old);
    Topology forgotten = openSite();
    cluster.map = Relearning.afterRecovery(old, List.of()).withVersion(2_000_000);

    cluster.make(new MapChange.MoveZones(List.of("x"), "")).make(new MapChange.Remind(forgotten));

    assertThat(cluster.map.sites()).hasSize(1);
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

  @Test
  void aSiteThatIsBeingAddedAgainMakesWayForTheOneThatHasServed() {
    cluster.map = cluster.map.withLevel(2).withVersion(2);
    Topology old = cluster.map;
    MapChange add = addNodes("a", 3);
    cluster.make(add);
    Topology forgotten = awaitSite();
    recoverFrom(old);
    Topology planned = cluster.make(add).map;
    int keeper = planned.zones().groupOf("a-1");
    ZoneSet share =
        ZoneSets.first(planned, keeper)
            .following(ZoneSets.wanted(planned, keeper), _ -> Stream.of("a-1"));

    Topology map = cluster.make(new MapChange.Remind(forgotten)).map;

    assertThat(map.nodes()).extracting(Member::node).isEqualTo(nodes(1, 2, 3, 4, 5, 6, 7));
    assertThat(map.zones().groupOf("a-1")).isEqualTo(forgotten.zones().groupOf("a-1"));
    assertThat(share.following(ZoneSets.wanted(map, keeper), _ -> Stream.empty()).owns("a-1"))
        .isFalse();
  }

  @Test
  void aSiteThatHasBeenOpenedAgainTakesAllZonesFromTheForgottenOne() {
    cluster.map = cluster.map.withLevel(2).withVersion(2);
    Topology old = cluster.map;
    Topology forgotten = openSite();
    recoverFrom(old);
    Topology reopened = openSite();

    Topology map = cluster.make(new MapChange.Remind(forgotten)).map;

    assertThat(map.nodes()).isEqualTo(reopened.nodes());
    assertThat(NodeNumbers.isRemoved(map, new NodeId(5))).isFalse();
    assertThat(map.sites().getFirst().replacedNodes())
        .extracting(ReplacedSite.Node::node)
        .isEqualTo(nodes(5, 6, 7));
    Topology kept = ReplacedSite.yielding(forgotten, map);
    assertThat(ZoneSets.wanted(kept, kept.zones().groupOf("a-1")).owns("a-1")).isFalse();
    assertThat(Relearning.isDue(map, kept)).isFalse();
  }

  @Test
  void aMapOfTheFirstLevelTakesNoForgottenNodeForRemoved() {
    Topology old = cluster.map.withLevel(1).withVersion(2);
    recoverFrom(old.withLevel(2));
    Topology filed = cluster.make(addNodes("", 1)).map.withLevel(1);
    cluster.map = old.withVersion(2_000_000);

    cluster.make(new MapChange.Remind(filed));

    assertThat(NodeNumbers.isRemoved(cluster.map, new NodeId(5))).isFalse();
  }

  @Test
  void aGroupThatHasHeededAForgottenWishOfTheSameVersionGoesOnMoving() {
    Placement start = Placement.at(nodes(1)).asFounded();
    Wish forgotten = start.wishing(nodes(2)).assignment().wish();

    Placement told = start.wishing(nodes(3)).recording(new Lineup(4, nodes(2), null, forgotten));

    assertThat(told.assignment().wish().version()).isGreaterThan(forgotten.version());
  }

  private void recoverFrom(Topology old) {
    cluster.map = Relearning.afterRecovery(old, List.of()).withVersion(1_000_000);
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
      cluster.map = cluster.map.withLevel(seed % 3 == 0 ? 1 : 2);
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
