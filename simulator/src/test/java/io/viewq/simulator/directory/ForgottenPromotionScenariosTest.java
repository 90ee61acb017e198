package io.viewq.simulator.directory;

import static io.viewq.simulator.directory.PromotionStory.HOST;
import static io.viewq.simulator.directory.PromotionStory.REPLICAS;
import static io.viewq.simulator.directory.PromotionStory.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.ForgottenPage;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.Standbys;
import io.viewq.group.NodeId;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.core.World;
import io.viewq.simulator.directory.DirectoryStory.OldCopies;
import io.viewq.simulator.directory.TwoErasChecker.Enqueued;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The directory, or the old side, knows less than a promotion rests on. */
final class ForgottenPromotionScenariosTest {
  private static final String ZONE = SITE + "-dock";
  private static final int PATIENCE_MILLIS = 60_000;

  private final List<String> log = new ArrayList<>();
  private final PromotionStory story =
      new PromotionStory(new World(1, new Trace.Printing(0, this::keepIfLogged)), "");
  private final Operator operator = story.operator;
  private final Machines machines = story.machines;
  private final List<Node> old = story.machinesAt(SITE);
  private final OldCopies before = story.story.copy();

  @Test
  void itsFenceComesBackWithAGroupThatWasSplitOffBeforeIt() {
    assertThat(operator.move(ZONE, "") && operator.awaitSettled(PATIENCE_MILLIS)).isTrue();

    forgetAndRequireBack(promote());
  }

  @Test
  void itsFenceComesBackWithANodeThatHasReplacedAKeeper() {
    Fence fence = promote();
    int group = operator.map().zones().groupOf(ZONE);
    NodeId keeper = operator.map().replicasOf(group).getFirst();
    assertThat(operator.replace(keeper)).isTrue();
    machines.await(
        "it has moved", PATIENCE_MILLIS, () -> !operator.map().replicasOf(group).contains(keeper));

    forgetAndRequireBack(fence);
  }

  @Test
  void whatTheHostHasConfirmedOutlastsARecoveryOfTheOldSideFromEmptyDisks() {
    Fence fence = promote();

    List<Enqueued> atHost = forgetAndRecoverOldSide(fence);
    story.story.reunite();

    requireBack(fence, atHost);
  }

  @Test
  void soItDoesWithAZoneThatTheHostHasSplitOffOnceThatIsAdopted() {
    Fence fence = promote();
    story.vouch();
    assertThat(operator.move(ZONE, "") && operator.awaitSettled(PATIENCE_MILLIS)).isTrue();

    List<Enqueued> atHost = forgetAndRecoverOldSide(fence);
    story.story.reunite();
    assertThat(Fences.of(operator.map(), SITE)).isEmpty();
    operator.adopt(
        operator.forgotten().values().stream()
            .filter(ForgottenPage::fenced)
            .findFirst()
            .orElseThrow()
            .histories()
            .getFirst());

    requireBack(fence, atHost);
  }

  @Test
  void aSiteThatHasNeverHeardOfItsStandbyEndsNoSessionOfTheNewSide() {
    machines.cutOff(old);
    story.addStandby(REPLICAS);
    story.recover(story.promote(HOST).orElseThrow());

    machines.await(
        "many robots stray",
        2 * PATIENCE_MILLIS,
        () ->
            machines.world.trace().reached().getOrDefault("later session at the old side", 0L) > 3);

    assertThat(old).allMatch(it -> Standbys.sitesOf(it.running().orElseThrow().map()).isEmpty());
  }

  @Test
  void aDirectoryThatHasForgottenTheStandbyDecidesNoSplitThatThePromotionCalledOff() {
    story.addStandby(REPLICAS);
    assertThat(operator.halve(operator.map().zones().groupOf(ZONE), 1)).isTrue();
    assertThat(operator.awaitSettled(PATIENCE_MILLIS)).isTrue();
    assertThat(story.awaitCopied()).isNotEmpty();
    assertThat(operator.move(ZONE, SITE)).isTrue();
    machines.runFor(10);
    machines.cutOff(old);
    story.recover(story.promote(HOST).orElseThrow());

    story.story.forget(before, Set.of());
    machines.reunite();
    machines.cutOff(story.machinesAt(HOST));
    machines.runFor(15_000);

    assertThat(operator.map().splits()).hasSize(2).last().matches(it -> !it.isDecided());
    story.story.reunite();
    assertThat(operator.map().splits().getLast().isCalledOff()).isTrue();
  }

  @Test
  void theCopiesOfAForgottenStandbyAreSetAsideButThoseOfARemovedOneDeleted() {
    story.addStandby(REPLICAS);
    assertThat(story.awaitCopied()).isNotEmpty();

    story.story.forget(before, Set.of());
    story.story.reunite();

    assertThat(log).filteredOn(it -> it.contains("may have forgotten")).hasSize(REPLICAS);
    story.addStandby(REPLICAS);
    assertThat(story.awaitCurrent()).isTrue();
    log.clear();
    assertThat(operator.change(new MapChange.RemoveStandby(SITE))).isPresent();
    machines.runFor(3_000);
    assertThat(log).filteredOn(it -> it.contains("is deleted")).hasSize(REPLICAS);
    assertThat(log).noneMatch(it -> it.contains("may have forgotten"));
  }

  private void keepIfLogged(String line) {
    if (line.contains("logs:")) {
      log.add(line);
    }
  }

  private Fence promote() {
    story.addStandby(REPLICAS);
    assertThat(story.awaitCopied()).isNotEmpty();
    machines.cutOff(old);
    machines.runFor(3_000);
    Fence fence = story.promote(HOST).orElseThrow();
    story.recover(fence);
    return fence;
  }

  /** Returns each zone's last enqueue at the host, which is still cut off. */
  private List<Enqueued> forgetAndRecoverOldSide(Fence fence) {
    story.vouch();
    story.resume();
    machines.runFor(3_000);
    List<Enqueued> atHost =
        story.story.zones().stream()
            .flatMap(
                zone ->
                    story
                        .enqueuedIn(zone, it -> it.era() > fence.groups().getFirst().era())
                        .reversed()
                        .stream()
                        .limit(1))
            .toList();
    assertThat(atHost).isNotEmpty();
    story.story.forget(before, Set.of());
    var _ = story.story.owners.suspend();
    machines.reunite();
    machines.cutOff(story.machinesAt(HOST));
    old.forEach(Node::wipe);
    old.forEach(Node::start);
    machines.runFor(5_000);
    fence.groups().forEach(it -> assertThat(operator.recoverGroup(it.group())).isTrue());
    return atHost;
  }

  private void requireBack(Fence fence, List<Enqueued> atHost) {
    machines.await(
        "the host begins another era",
        PATIENCE_MILLIS,
        () ->
            Fences.keepsOldData(operator.map(), SITE)
                && operator.map().groups().stream().noneMatch(Placement::owesEra));
    story.awaitConfirmed(fence);
    story.requireKept(atHost);
    assertThat(old)
        .allMatch(
            it ->
                it.running()
                    .orElseThrow()
                    .host()
                    .copies()
                    .copy(fence.groups().getFirst().group())
                    .copy()
                    .isFenced());
  }

  private void forgetAndRequireBack(Fence fence) {
    story.story.forget(before, Set.of());
    machines.reunite();
    machines.cutOff(old);

    // Without the fence, a resume would send robots out while the old side does too.
    for (int poll = 0; poll < 150; poll++) {
      machines.runFor(100);
      assertThat(machines.inReach())
          .filteredOn(it -> it.groups().stream().anyMatch(group -> fence.group(group).isPresent()))
          .allMatch(it -> Fences.isUnfenced(it.map(), SITE));
    }
    assertThat(Fences.isUnfenced(operator.map(), SITE)).isTrue();

    story.story.reunite();
    story.awaitConfirmed(fence);
    story.requireKeptAsTold(fence);
    story.requireGapIsKept(fence);
  }
}
