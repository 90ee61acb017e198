package io.viewq.simulator.directory;

import static io.viewq.simulator.directory.PromotionStory.HOST;
import static io.viewq.simulator.directory.PromotionStory.REPLICAS;
import static io.viewq.simulator.directory.PromotionStory.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.backend.CopyState;
import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.GroupSplit;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Status;
import io.viewq.group.copy.Copy;
import io.viewq.group.flush.Consent;
import io.viewq.node.host.Host;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.RunningNode;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.core.World;
import io.viewq.simulator.directory.DirectoryStory.OldCopies;
import io.viewq.simulator.directory.TwoErasChecker.Enqueued;
import io.viewq.simulator.observe.Observation.StateDropped;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The directory is on machines 1 to 3, the site on 4 to 6, and its standby on 7 to 9. */
final class PromotionScenariosTest {
  private static final String ZONE = SITE + "-dock";

  private final World world = new World(1, Trace.Printing.NONE);
  private final PromotionStory story = new PromotionStory(world, "");
  private final Operator operator = story.operator;
  private final Machines machines = story.machines;
  private final List<Node> old = story.machinesAt(SITE);
  private final int group = operator.map().zones().groupOf(ZONE);
  private final OldCopies withoutStandby = story.story.copy();
  private List<Enqueued> copied;

  @BeforeEach
  void copyTheSite() {
    story.addStandby(REPLICAS);
    awaitEnqueue();
    copied = story.awaitCopied();
    assertThat(copied).isNotEmpty();
  }

  @Test
  void bothSidesServeUntilTheyMeetAndTheOldOneKeepsItsWork() {
    Fence fence = promoteWhileCutOff();
    story.requireKeptAsTold(fence);
    story.resume();
    machines.runFor(10_000);
    assertThat(reached()).as("resumed behind an open fence").doesNotContain("claim in a new era");
    story.vouch();
    story.resume();
    machines.await("a robot is sent", 60_000, () -> reached().contains("claim in a new era"));
    machines.await("one strays", 60_000, () -> reached().contains("later session at the old side"));
    machines.runFor(10_000);

    story.story.reunite();

    story.awaitConfirmed(fence);
    story.requireGapIsKept(fence);
    assertThat(reached()).contains("task in the gap", "gap kept");
    story.story.finish();
  }

  @Test
  void aFencedSiteThatRebootsWhileCutOffStaysFenced() {
    Fence fence = promoteWhileCutOff();
    story.story.reunite();
    story.awaitConfirmed(fence);

    machines.cutOff(old);
    old.forEach(Node::reboot);
    old.forEach(Node::start);
    machines.runFor(20_000);

    assertThat(old).allMatch(it -> !it.running().orElseThrow().groups().contains(group));
    story.requireGapIsKept(fence);
  }

  @Test
  void oneOldNodeThatStopsConfirmsNothing() {
    Fence fence = promoteWhileCutOff();
    machines.reunite();
    machines.cutOff(old.subList(1, REPLICAS));
    machines.await("the first has stopped", 60_000, () -> keptAt(old.getFirst()).isPresent());

    awaitEnqueueOfOldSide();

    machines.runFor(5_000);
    assertThat(story.latest(fence).state()).isEqualTo(Fence.State.UNFENCED);
  }

  @Test
  void theOldSideCannotRecoverOverThePromotion() {
    Fence fence = promoteWhileCutOff();
    old.forEach(Node::reboot);
    old.stream().skip(1).forEach(Node::start);
    machines.runFor(3_000);
    for (Node machine : old.subList(1, REPLICAS)) {
      assertThat(
              machines.answer(
                  hostOf(machine)
                      .recover(
                          number ->
                              Optional.of(Consent.TO_NEWEST_LOG).filter(_ -> number == group))))
          .contains(List.of(group));
    }
    machines.runFor(2_000);

    old.forEach(Node::start);
    story.story.reunite();

    story.requireKeptAsTold(fence);
    assertThat(old).allMatch(it -> keptAt(it).isPresent());
  }

  /** Only the sequencer has learnt that the last entry is stable, and its disk is then lost. */
  @Test
  void anUndoingKeepsWhatNoSurvivorKnewToBeStable() {
    Fence fence = promoteWhileCutOff();
    Node sequencer =
        old.stream()
            .filter(it -> hostOf(it).group(group).status().role() == Status.Role.SEQUENCER)
            .findAny()
            .orElseThrow();
    int known = story.enqueuedIn(ZONE, it -> it.era() == 0).size();
    assertThat(
            world
                .scheduler()
                .runUntil(() -> story.enqueuedIn(ZONE, it -> it.era() == 0).size() > known, 60_000))
        .isTrue();
    old.forEach(Node::reboot);
    sequencer.wipe();
    machines.reunite();
    // One at a time, or they would form a view first.
    for (Node survivor : old.stream().filter(it -> !it.equals(sequencer)).toList()) {
      survivor.start();
      machines.await("it is fenced", 60_000, () -> keptAt(survivor).isPresent());
    }
    sequencer.start();
    story.awaitConfirmed(fence);
    story.requireGapIsKept(fence);
    long last = story.enqueuedIn(ZONE, it -> it.era() == 0).getLast().position();
    assertThat(old.stream().flatMap(it -> keptAt(it).stream()))
        .hasSize(2)
        .allMatch(it -> it.fenced().orElseThrow().surePosition() < last);

    story.recover(story.promote(SITE).orElseThrow());

    story.requireOldSideIsBack(fence);
  }

  @Test
  void aChildWhoseSplitLiesInTheGapComesFromItsParentsCopy() {
    machines.cutOff(story.machinesAt(HOST));
    assertThat(operator.move(ZONE, "")).isTrue();
    assertThat(operator.awaitSettled(60_000)).isTrue();
    awaitEnqueue();
    int child = operator.map().zones().groupOf(ZONE);
    old.forEach(Node::crash);
    machines.reunite();
    machines.await(
        "the keepers know of the split",
        60_000,
        () ->
            machines.running().stream()
                .allMatch(it -> it.map().hasGroup(child) && it.map().showsFounded(child)));
    List<Integer> dropped = new ArrayList<>();
    world.watch(
        seen -> {
          if (seen instanceof StateDropped drop) {
            dropped.add(drop.replica().group());
          }
        });

    Fence fence = story.promote(HOST).orElseThrow();
    story.recover(fence);

    assertThat(dropped).as("an empty replica would cost a second copy of the rows").isEmpty();
    story.requireKept(copied);
    story.requireKeptAsTold(fence);
    assertThat(story.latest(fence).group(child).orElseThrow().keptTo())
        .isEqualTo(story.latest(fence).group(group).orElseThrow().keptTo());
  }

  @Test
  void aChildThatWasSplitOffSinceComesBackFromItsParentsOldData() {
    Fence fence = promoteWhileCutOff();
    story.story.reunite();
    story.awaitConfirmed(fence);
    assertThat(operator.move(ZONE, "")).isTrue();
    assertThat(operator.awaitSettled(60_000)).isTrue();

    story.recover(story.promote(SITE).orElseThrow());

    story.require(
        story.enqueuedIn(ZONE, it -> it.era() == 0).getLast(),
        /* isServed= */ true,
        "the old side's task is lost");
  }

  @Test
  void aDirectoryThatHasForgottenThePromotionTakesItBack() {
    OldCopies before = story.story.copy();
    Fence fence = promoteWhileCutOff();
    story.story.reunite();
    story.awaitConfirmed(fence);

    story.story.forget(before, Set.of());
    assertThat(Fences.of(operator.map(), SITE)).isEmpty();
    story.story.reunite();

    Topology map = operator.map();
    assertThat(map.directoryEra()).isPositive();
    assertThat(map.site(SITE).orElseThrow().place()).isEqualTo(HOST);
    story.requireKeptAsTold(fence);
    story.requireGapIsKept(fence);
  }

  @Test
  void aDirectoryThatHasForgottenThePromotionLetsNoSessionOfTheNewSideBeEnded() {
    OldCopies before = story.story.copy();
    Fence fence = promoteWhileCutOff();
    forgetOutOfTheHostsReach(before);
    long strays = strays();

    machines.await("many robots stray", 120_000, () -> strays() > strays + 10);

    story.story.reunite();
    story.requireKeptAsTold(fence);
  }

  @Test
  void aDirectoryThatHasForgottenEvenTheStandbyLetsNoSessionOfTheNewSideBeEnded() {
    Fence fence = promoteWhileCutOff();
    forgetOutOfTheHostsReach(withoutStandby);
    assertThat(old).allMatch(it -> Standbys.of(it.running().orElseThrow().map(), SITE).isEmpty());
    long strays = strays();

    machines.await("many robots stray", 120_000, () -> strays() > strays + 10);

    story.story.reunite();
    story.requireKeptAsTold(fence);
    story.requireGapIsKept(fence);
  }

  @Test
  void aDirectoryThatHasForgottenThePromotionDecidesNoSplitThatThisCalledOff() {
    machines.cutOff(old);
    assertThat(operator.move(ZONE, "")).isTrue();
    OldCopies before = story.story.copy();
    story.recover(story.promote(HOST).orElseThrow());
    forgetOutOfTheHostsReach(before);

    machines.await(
        "the old side has done its part",
        60_000,
        () -> split().isDecided() || split().copied().size() == REPLICAS);
    story.story.reunite();

    assertThat(split().stage()).isEqualTo(GroupSplit.Stage.CALLED_OFF);
    story.requireKept(copied);
  }

  @Test
  void aZoneThatHasLeftThePromotedSiteEndsNoSessionOfAnUndoing() {
    assertThat(operator.move(ZONE, HOST)).isTrue();
    machines.await("the child serves", 60_000, () -> operator.map().showsFounded(split().child()));
    int child = split().child();
    Fence fence = promoteWhileCutOff();
    assertThat(fence.group(child)).isPresent();
    story.story.reunite();
    story.awaitConfirmed(fence);
    assertThat(operator.awaitSettled(60_000)).isTrue();
    assertThat(Standbys.groupsOf(operator.map(), SITE)).doesNotContain(child);
    machines.cutOff(story.machinesAt(HOST));
    story.recover(story.promote(SITE).orElseThrow());

    String session = openSession(SITE, child);

    assertThat(claim(HOST, child, session).getFailure().getCode()).isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void aKeeperThatIsSlowToPrepareASplitStillHasTheZoneWhenTheSiteIsLost() {
    List<Node> keepers = story.machinesAt(HOST);
    keepers.forEach(it -> it.delayCopies(10_000));
    old.getLast().delayCopies(3_000);
    assertThat(operator.move(ZONE, "")).isTrue();
    machines.runFor(2_000);
    assertThat(split().isDecided()).isFalse();
    keepers.forEach(it -> it.setCutFromRegistry(true));
    machines.await("the child serves", 60_000, () -> operator.map().showsFounded(split().child()));
    machines.runFor(1_000);
    machines.cutOff(old);
    keepers.forEach(it -> it.setCutFromRegistry(false));

    story.recover(story.promote(HOST).orElseThrow());

    story.requireKept(copied);
  }

  @Test
  void aCopyThatHasMissedAnEraVouchesForNoPosition() {
    Fence first = promoteWhileCutOff();
    story.story.reunite();
    story.awaitConfirmed(first);
    List<Node> keepers = story.machinesAt(HOST);
    Enqueued discarded = story.enqueuedIn(ZONE, it -> it.era() > 0).getFirst();
    keepers.forEach(Node::crash);
    story.recover(story.promote(SITE).orElseThrow());
    story.vouch();
    story.discard();
    story.eras.forgetEnqueues();
    awaitEnqueue();

    machines.cutOff(old);
    keepers.forEach(it -> it.setCutFromRegistry(true));
    keepers.forEach(Node::start);
    Fence last = story.promote(HOST).orElseThrow();
    keepers.forEach(it -> it.setCutFromRegistry(false));
    story.recover(last);

    story.require(discarded, /* isServed= */ true, "it went on from another history");
    story.requireKeptAsTold(last);
    assertThat(story.latest(last).group(group).orElseThrow().keptTo()).isZero();
  }

  @Test
  void entriesThatReachTheCopiesAfterThePromotionIsRecordedCountAsKept() {
    List<Node> keepers = story.machinesAt(HOST);
    Stream.concat(old.stream(), keepers.stream()).forEach(it -> it.setCutFromRegistry(true));
    Fence fence = story.promote(HOST).orElseThrow();
    awaitEnqueue();
    Enqueued late = story.enqueuedIn(ZONE, _ -> true).getLast();
    machines.await("it is copied", 60_000, () -> furthestCopy() >= late.position());
    machines.cutOff(old);
    keepers.forEach(it -> it.setCutFromRegistry(false));

    story.recover(fence);

    assertThat(story.latest(fence).group(group).orElseThrow().keptTo())
        .isGreaterThanOrEqualTo(late.position());
    story.requireKeptAsTold(fence);
  }

  @Test
  void aLaggingCopyDoesNotBeginThePromotedEraAgain() {
    List<Node> keepers = story.machinesAt(HOST);
    keepers.getLast().crash();
    promoteWhileCutOff();
    long promotedEra = operator.map().group(group).assignment().lineup().era();
    machines.await(
        "the new side serves",
        60_000,
        () -> !story.enqueuedIn(ZONE, it -> it.era() == promotedEra).isEmpty());

    keepers.subList(0, 2).forEach(Node::wipe);
    keepers.forEach(Node::start);
    story.eras.forgetEnqueues();
    machines.runFor(20_000);
    assertThat(operator.replicasOf(group)).hasSize(REPLICAS).noneMatch(it -> it.status().serving());

    assertThat(operator.recoverGroup(group)).isTrue();
    machines.await(
        "it serves again", 60_000, () -> !story.enqueuedIn(ZONE, it -> it.era() > 0).isEmpty());
    assertThat(story.enqueuedIn(ZONE, it -> it.era() > 0)).allMatch(it -> it.era() > promotedEra);
    story.requireKept(copied);
  }

  @Test
  void readersAndRobotsThatSleepThroughAPromotionAndItsUndoingAreNotMisled() {
    String session = openSession(SITE, group);
    Fence fence = promoteWhileCutOff();
    String ofOldSide = readEvents(SITE, "now").getEvents().getNext();
    machines.await(
        "the new side serves", 60_000, () -> !story.enqueuedIn(ZONE, it -> it.era() > 0).isEmpty());
    awaitEnqueueOfOldSide();
    String ofNewSide = readEvents(HOST, "now").getEvents().getNext();
    assertThat(readEvents(HOST, ofOldSide).getFailure().getCode())
        .isEqualTo(ErrorCode.EVENTS_EXPIRED);
    story.story.reunite();
    story.awaitConfirmed(fence);

    story.recover(story.promote(SITE).orElseThrow());
    story.resume();

    assertThat(readEvents(SITE, ofOldSide).getEvents().getEncodedEventsCount()).isPositive();
    assertThat(readEvents(SITE, ofNewSide).getFailure().getCode())
        .isEqualTo(ErrorCode.EVENTS_EXPIRED);
    assertThat(claim(SITE, group, session).getFailure().getCode())
        .isEqualTo(ErrorCode.SESSION_EXPIRED);
  }

  private String openSession(String place, int owner) {
    OpenSession.Builder open = OpenSession.newBuilder().setWorker("own").setKey("own");
    return ask(place, owner, Request.newBuilder().setOpenSession(open))
        .getSessionOpened()
        .getSession();
  }

  private Reply claim(String place, int owner, String session) {
    Write.Builder claim =
        Write.newBuilder()
            .setSession(session)
            .setSeq(1)
            .setClaim(Claim.newBuilder().addQueues("jobs"));
    return ask(place, owner, Request.newBuilder().setWrite(claim));
  }

  private Reply readEvents(String place, String after) {
    return ask(
        place, group, Request.newBuilder().setReadEvents(ReadEvents.newBuilder().setAfter(after)));
  }

  private Reply ask(String place, int owner, Request.Builder request) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    RunningNode node = story.machinesAt(place).getFirst().running().orElseThrow();
    ZoneProbes.send(node, owner, request.setZone(ZONE), reply::complete);
    return machines.answer(reply).orElseThrow();
  }

  private long furthestCopy() {
    return machines.running().stream()
        .flatMap(it -> it.host().copies().work().copies().stream())
        .filter(it -> it.group() == group)
        .mapToLong(CopyState::position)
        .max()
        .orElseThrow();
  }

  /** The recovered directory then hears the old side, and nobody who knows of the promotion. */
  private void forgetOutOfTheHostsReach(OldCopies before) {
    story.story.forget(before, Set.of());
    machines.reunite();
    machines.cutOff(story.machinesAt(HOST));
    machines.await(
        "the old side has the recovered map",
        60_000,
        () -> old.stream().allMatch(it -> it.running().orElseThrow().map().directoryEra() > 0));
  }

  private GroupSplit split() {
    return operator.map().splits().getFirst();
  }

  private long strays() {
    return world.trace().reached().getOrDefault("later session at the old side", 0L);
  }

  /** Leaves the old side with an enqueue that the standby lacks. */
  private Fence promoteWhileCutOff() {
    machines.cutOff(old);
    awaitEnqueue();
    Fence fence = story.promote(HOST).orElseThrow();
    story.recover(fence);
    story.requireKept(copied);
    return fence;
  }

  private void awaitEnqueue() {
    int known = story.enqueuedIn(ZONE, _ -> true).size();
    machines.await(
        "a robot enqueues", 60_000, () -> story.enqueuedIn(ZONE, _ -> true).size() > known);
  }

  private void awaitEnqueueOfOldSide() {
    int known = story.enqueuedIn(ZONE, it -> it.era() == 0).size();
    machines.await(
        "the old side serves",
        60_000,
        () -> story.enqueuedIn(ZONE, it -> it.era() == 0).size() > known);
  }

  private Optional<Copy> keptAt(Node machine) {
    return machine
        .running()
        .map(it -> it.host().copies().copy(group))
        .map(it -> it.copy())
        .filter(it -> it.fenced().isPresent());
  }

  private static Host hostOf(Node machine) {
    return machine.running().orElseThrow().host();
  }

  private Set<String> reached() {
    return world.trace().reached().keySet();
  }
}
