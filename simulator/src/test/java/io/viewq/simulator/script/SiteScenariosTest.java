package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static io.viewq.simulator.script.Scenario.F;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.Tuning;
import io.viewq.group.flush.Consent;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.clients.Settler;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.cluster.Sites;
import io.viewq.simulator.observe.Observation.Multicast;
import io.viewq.simulator.observe.Observation.Owns;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import io.viewq.simulator.observe.Observation.ViewLogged;
import io.viewq.simulator.observe.Observation.Wrote;
import io.viewq.storage.log.LogLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A, B and C have the one shared group. D, E and F become the site "new". */
final class SiteScenariosTest {
  private static final List<NodeId> OLD = List.of(A, B, C);
  private static final List<NodeId> NEW = List.of(D, E, F);

  /** How far the adding of the site has come. */
  enum Step {
    PLANNED,
    CESSION_SENT,
    CESSION_APPLIED,
    OPENED,
    FOUNDING_LOGGED,
    FOUNDED
  }

  private Scenario story = Scenario.founded(Setup.plain(3).with(Sites.FIRST_IS_ADDED));

  static Stream<Arguments> eachVictimAtEachStep() {
    List<NodeId> all = List.of(A, B, C, D, E, F);
    return Stream.of(Step.values())
        .flatMap(
            step ->
                Stream.concat(all.stream().map(List::of), Stream.of(all))
                    .map(victims -> Arguments.of(step, victims)));
  }

  @ParameterizedTest
  @MethodSource("eachVictimAtEachStep")
  void aSiteIsAddedWhoeverLosesPowerAtWhicheverStep(Step step, List<NodeId> victims) {
    settle("new-early");
    int multicasts = story.seen(Multicast.class).size();
    story.sites().addSite();
    story.runUntil(step + " is reached", () -> hasReached(step, multicasts));

    victims.forEach(story::reboot);
    Settler racing = story.clients().settle("new-racing");
    story.runFor(Duration.ofSeconds(1));
    victims.forEach(story::start);
    awaitSite();
    settle("new-late");
    story.finish();

    assertThat(racing.hasEnqueued()).isTrue();
    assertThat(writersOf("new-early")).containsExactly(0);
    assertThat(writersOf("new-late")).hasSize(1).doesNotContain(0);
  }

  @Test
  void theSiteGetsNoGroupWhileAFormerOwnerHasNotLetGo() {
    OLD.forEach(node -> story.node(node).setCutFromRegistry(true));
    story.sites().addSite();
    story.runFor(Duration.ofSeconds(3));
    settle("new-early");
    assertThat(story.sites().isSiteOpen()).isFalse();

    story.finish();

    assertThat(story.sites().map().keptZones()).isEqualTo(Map.of("new-early", 0));
  }

  @Test
  void aZoneWithOnlyASessionIsKept() {
    assertThat(openOnce("new-a", A).hasSessionOpened()).isTrue();

    story.sites().addSite();
    story.finish();

    assertThat(story.sites().map().keptZones()).containsOnlyKeys("new-a");
  }

  @Test
  void zonesAreKeptWhoseSessionsHaveLeftTheCacheBeforeTheDatabaseHasThem() {
    story =
        Scenario.founded(
            new Setup(
                    3,
                    1,
                    Tuning.DEFAULT,
                    LogLimits.TINY,
                    600_000,
                    /* cacheBytes= */ 4 << 10,
                    /* saveMillis= */ 60_000,
                    200,
                    500)
                .with(Sites.FIRST_IS_ADDED));
    List<String> zones = IntStream.range(0, 30).mapToObj(number -> "new-" + number).toList();
    zones.forEach(zone -> assertThat(openOnce(zone, A).hasSessionOpened()).isTrue());

    story.sites().addSite();
    story.finish();

    assertThat(story.sites().map().keptZones()).containsOnlyKeys(zones);
  }

  @Test
  void theSitesPositionsAndTokensBeginAboveThoseOfTheFormerOwner() {
    awaitSite();

    Reply before = claimIn("office", /* tasks= */ 100);

    story.sites().addSite();
    story.runUntil("the site opens", story.sites()::isSiteOpen);
    Reply after = claimIn("new-a", /* tasks= */ 1);

    assertThat(after.getPosition()).isGreaterThan(before.getPosition());
    assertThat(after.getClaims().getTasks(0).getToken())
        .isGreaterThan(before.getClaims().getTasks(0).getToken());
    story.wipe(F);
    story.start(F);
    awaitSite();
    story.runFor(Duration.ofSeconds(5));
  }

  private Reply claimIn(String zone, int tasks) {
    settle(zone);
    Request.Builder request = Request.newBuilder().setZone(zone);
    Reply opened =
        story.await(
            story
                .clients()
                .call(request.setOpenSession(OpenSession.newBuilder().setKey("k")).build(), A));
    String session = opened.getSessionOpened().getSession();
    Enqueue.Builder batch = Enqueue.newBuilder().setQueue(Queues.PICK);
    IntStream.range(0, tasks).forEach(it -> batch.addTasks(Verbs.task("t" + it)));
    Write.Builder enqueue = Write.newBuilder().setEnqueue(batch);
    story.await(
        story.clients().call(request.setWrite(enqueue.setSession(session).setSeq(1)).build(), A));
    request.setWrite(Verbs.claim().setSession(session).setSeq(2));
    return story.await(story.clients().call(request.build(), A));
  }

  @Test
  void aNodeWithAnOldMapGetsNothingIntoTheFormerOwner() {
    story.node(C).setCutFromRegistry(true);
    story.sites().addSite();
    awaitSite();

    assertThat(openOnce("new-a", C).getFailure().getCode()).isEqualTo(ErrorCode.NO_QUORUM);
    story.finish();
  }

  @Test
  void aReplicaThatReplaysItsLogUnderTheNewMapKeepsWhatTheOthersKept() {
    story.crash(C);
    settle("new-early");
    story.sites().addSite();
    story.runUntil("the site opens", story.sites()::isSiteOpen);
    story.wipe(C);
    story.partition(C);
    story.start(C);
    story.runUntil("C has the map", () -> story.node(C).isUpToDateOn(2));

    story.crash(C);
    story.finish();
  }

  @Test
  void aGroupThatIsRecoveredToBeforeItsEntryDoesNotOwnTheZonesAgain() {
    settle("office");
    story.runFor(Duration.ofSeconds(2));
    List<Node.Image> images = OLD.stream().map(node -> story.node(node).image()).toList();
    story.sites().addSite();
    awaitSite();
    settle("new-a");

    story.dismissCheckers();
    OLD.forEach(node -> story.node(node).setCutFromRegistry(true));
    OLD.forEach(node -> story.node(node).rollBack(images.get(node.number() - 1)));
    story.reboot(A, B, C);
    story.start(A, B);
    story.runFor(Duration.ofSeconds(3));
    story.node(A).letGrantsPass();
    assertThat(story.node(A).recover(0, Consent.TO_NEWEST_LOG)).isTrue();
    story.runUntil("the group serves", () -> story.isReady(A));

    assertThat(openOnce("office", A).getFailure().getCode()).isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(openOnce("new-a", A).getFailure().getCode()).isEqualTo(ErrorCode.NO_QUORUM);
    story.node(story.sequencer().orElseThrow()).setCutFromRegistry(false);
    settle("lobby");
    assertThat(openOnce("office", A).hasSessionOpened()).isTrue();
    List.of(A, B).forEach(node -> openOnce("new-a", node));
    assertThat(writersOf("new-a")).hasSize(1).doesNotContain(0);
  }

  @Test
  void emptyDisksDoNotFoundTheSitesGroupsAgain() {
    story.sites().addSite();
    awaitSite();
    settle("new-a");

    NEW.forEach(node -> story.node(node).switchPath());
    story.start(D, E, F);
    story.runFor(Duration.ofSeconds(10));

    assertThat(openOnce("new-a", D).getFailure().getCode()).isEqualTo(ErrorCode.NO_QUORUM);
    NEW.forEach(node -> story.node(node).switchPath());
    story.finish();
  }

  @Test
  void aSiteThatIsCalledOffGivesItsZonesBack() {
    story.crash(F);
    story.sites().addSite();
    story.runUntil("the zones are given up", () -> hasReached(Step.CESSION_APPLIED, 0));

    story.sites().callSiteOff();
    settle("new-a");

    assertThat(writersOf("new-a")).containsExactly(0);
    story.finish();
  }

  @Test
  void aSiteThatIsCutOffRestartsAndFailsOverByItself() {
    story.sites().addSite();
    awaitSite();
    story.partition(D, E, F);
    NEW.forEach(node -> story.node(node).setCutFromRegistry(true));

    story.reboot(D, E, F);
    story.start(D, E, F);
    settle("new-a");
    story.runFor(Duration.ofSeconds(3));
    story.crash(story.cluster().sequencer(story.sites().groupOf("new-b")).orElseThrow().id());
    settle("new-b");
    settle("office");

    story.finish();
  }

  private boolean hasReached(Step step, int multicastsBefore) {
    return switch (step) {
      case PLANNED -> true;
      case CESSION_SENT -> story.seen(Multicast.class).size() > multicastsBefore;
      case CESSION_APPLIED ->
          story.seen(Owns.class).stream().anyMatch(owns -> owns.zones().involvesSites());
      case OPENED -> story.sites().isSiteOpen();
      case FOUNDING_LOGGED ->
          story.seen(ViewLogged.class).stream().anyMatch(view -> view.replica().group() > 0);
      case FOUNDED ->
          story.seen(ViewDelivered.class).stream().anyMatch(view -> view.replica().group() > 0);
    };
  }

  private void awaitSite() {
    story.runUntil("the site serves", story.cluster()::isWhole);
  }

  private void settle(String zone) {
    story.runUntil(zone + " has a task", story.clients().settle(zone)::hasEnqueued);
  }

  private Reply openOnce(String zone, NodeId node) {
    Request.Builder open =
        Request.newBuilder().setZone(zone).setOpenSession(OpenSession.newBuilder().setKey("k"));
    return story.send(story.clients().number(open.build()), node).await();
  }

  private List<Integer> writersOf(String zone) {
    return story.seen(Wrote.class).stream()
        .filter(wrote -> wrote.zone().equals(zone))
        .map(wrote -> wrote.replica().group())
        .distinct()
        .toList();
  }
}
