package io.viewq.client;

import static io.viewq.client.FakeCluster.NO_HEDGING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.client.FakeNode.Received;
import io.viewq.client.io.BusyHandshakes;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.protocol.wire.TaskState;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class FailoverTest extends ScriptedTest {
  private static final Duration HEDGE = Duration.ofMillis(50);

  @Test
  void aKilledNodesOperationGoesToAnotherReplicaUnderTheSameId() throws Exception {
    var cancel = open(cluster.client()).cancel("t").start();
    Received first = cluster.next();
    assertThat(first.node().number).isEqualTo(1);
    first.node().kill();

    Received second = cluster.next();
    assertThat(second.node().number).isIn(2, 3);
    assertThat(second.write()).isEqualTo(first.write());
    second.answer(cancelled());
    assertThat(cancel.get().getState()).isEqualTo(TaskState.CANCELLED);
  }

  @Test
  void evenTheFirstRequestGoesToAReplicaAndNotThroughAFarSeed() throws Exception {
    var _ = cluster.client(cluster.node(5)).build().zone("dock").openSession().start();
    assertThat(cluster.next().node().number).isIn(1, 2, 3);
  }

  @Test
  void aSeedPassesRequestsOnIfTheMapsAddressesAreOutOfReach() throws Exception {
    IntStream.rangeClosed(1, 3).mapToObj(cluster::node).forEach(FakeNode::kill);
    var _ = cluster.client(cluster.node(5)).build().zone("dock").openSession().start();
    assertThat(cluster.next().node().number).isEqualTo(5);
  }

  @Test
  void theMapsOtherNodesAreAskedOnceAllThatItHasUsedAreGone() {
    Session session = open(cluster.client(cluster.node(1)));
    IntStream.rangeClosed(1, 3).mapToObj(cluster::node).forEach(FakeNode::kill);
    cluster.placeOn(4, 5);
    cluster.script = copy -> copy.answer(cancelled());

    assertThat(session.cancel("t").run().getState()).isEqualTo(TaskState.CANCELLED);
  }

  @Test
  void aCrowdOfSessionsIsDealtOverTheReplicas() throws Exception {
    ViewqClient client = cluster.client().build();
    Set<Integer> used = new HashSet<>();
    for (int sessions = 0; used.size() < 3; sessions++) {
      var _ = client.zone("z").openSession("robot-" + sessions).run().cancel("t").start();
      used.add(cluster.next().node().number);
      assertThat(sessions >= 256 || used.equals(Set.of(1))).isTrue();
      assertThat(sessions).isLessThan(4_000);
    }
  }

  @Test
  void aSilentNodeIsHedgedAndThenAvoided() throws Exception {
    Session session = open(cluster.client().minHedgeDelay(HEDGE));
    cluster.node(1).silent = true;
    cluster.script =
        copy -> {
          if (!copy.node().silent) {
            copy.answer(cancelled().setSequencer(1).setPosition(copy.node().number));
          }
        };
    assertThat(session.cancel("t").wholeReply().run().getPosition()).isIn(2L, 3L);
    assertThat(session.cancel("u").wholeReply().run().getPosition()).isIn(2L, 3L);
  }

  @Test
  void aThirdNodeIsTriedOnlyOnceTheStandbyHasLongBeenSilentToo() throws Exception {
    Session session = open(cluster.client().minHedgeDelay(HEDGE));
    cluster.node(1).silent = true;
    var first = session.cancel("t").start();
    Received hedge = cluster.next(copy -> copy.node().number != 1);
    hedge.answer(cancelled());
    first.get();

    hedge.node().silent = true;
    long startedAt = System.nanoTime();
    var _ = session.cancel("u").start();
    cluster.next(copy -> !copy.node().silent && copy.write().getSeq() > hedge.write().getSeq());
    assertThat(Duration.ofNanos(System.nanoTime() - startedAt))
        .isGreaterThan(HEDGE.multipliedBy(5));
  }

  @Test
  void aNodeThatIsLateButTalksCostsNoHandshakeForLong() throws Exception {
    Session session = open(cluster.client().standby(false).minHedgeDelay(HEDGE));
    long startedAt = System.nanoTime();
    var _ = session.cancel("t").start();
    cluster.next(copy -> copy.node().number != 1);
    assertThat(Duration.ofNanos(System.nanoTime() - startedAt))
        .isGreaterThan(HEDGE.multipliedBy(39));
  }

  @Test
  void aLeavingNodeIsLeftOnceItHasAnsweredAndAnotherIsConnected() throws Exception {
    Session session = open(cluster.client().standby(false));
    var first = session.cancel("t").start();
    Received owed = cluster.next();
    owed.askToMove();
    while (cluster.node(2).connections() + cluster.node(3).connections() == 0) {
      Thread.sleep(5);
    }
    owed.answer(cancelled());
    first.get();
    while (cluster.node(1).connections() > 0) {
      Thread.sleep(5);
    }

    var _ = session.cancel("u").start();
    Received next = cluster.next();
    assertThat(next.write().getSeq()).isGreaterThan(owed.write().getSeq());
    assertThat(next.node().number).isIn(2, 3);
  }

  @Test
  void aNodeThatHasLostItsRoleIsLeftForTheStandby() throws Exception {
    Session session = open(cluster.client());
    while (cluster.node(2).connections() + cluster.node(3).connections() == 0) {
      Thread.sleep(5);
    }
    // As with TLS, where the connection to the new sequencer is put off for seconds.
    FakeNode successor = cluster.node(cluster.node(2).connections() == 0 ? 2 : 3);
    successor.silent = true;
    cluster.script =
        copy ->
            copy.answer(cancelled().setSequencer(successor.number).setPosition(copy.node().number));

    assertThat(
            Stream.generate(() -> session.cancel("t").wholeReply().run().getPosition())
                .limit(2_000)
                .anyMatch(node -> node != 1))
        .isTrue();
  }

  @Test
  @Tag("slow")
  void bothConnectionsAreKeptUntilTheNewSequencerHasAnswered() throws Exception {
    Session session = open(cluster.client());
    while (cluster.node(2).connections() + cluster.node(3).connections() == 0) {
      Thread.sleep(5);
    }
    FakeNode standby = cluster.node(cluster.node(2).connections() == 0 ? 3 : 2);
    FakeNode successor = cluster.node(5 - standby.number);
    successor.silent = true;
    cluster.script = copy -> copy.answer(cancelled().setSequencer(successor.number));
    IntSupplier kept = () -> cluster.node(1).connections() + standby.connections();

    session.cancel("t").run();

    Thread.sleep(Duration.ofSeconds(17)); // Longer than an unwanted connection lasts.
    assertThat(kept.getAsInt()).isEqualTo(2);
    successor.silent = false;
    successor.hangUpAll();
    while (kept.getAsInt() > 1) {
      Thread.sleep(5);
    }
  }

  @Test
  void aStandbyThatIsSilentTooIsPingedAfterOneHedgeDelay() throws Exception {
    Duration hedge = Duration.ofSeconds(2);
    cluster.placeOn(1, 2);
    Session session = open(cluster.client().minHedgeDelay(hedge));
    AtomicInteger pongsLeft = cluster.node(2).pongsLeft;
    while (pongsLeft.get() == Integer.MAX_VALUE) {
      Thread.sleep(5);
    }
    pongsLeft.set(0);

    // It ends before its second hedge is due.
    var read = session.zone().queues().deadline(hedge.multipliedBy(3).minusMillis(50));

    assertThatThrownBy(read::run).isInstanceOf(NoAnswerException.class);
    assertThat(pongsLeft).hasNegativeValue();
  }

  @Test
  void longPollsThatWereGivenUpDoNotSlowTheNextHedge() throws Exception {
    Session session = open(cluster.client().minHedgeDelay(HEDGE));
    int polls = 40;
    for (int i = 0; i < polls; i++) {
      var _ = session.claim(Duration.ofMinutes(1), "q").deadline(Duration.ofSeconds(2)).start();
    }
    for (Set<Long> resolved = new HashSet<>(); resolved.size() < polls; ) {
      Received resolve = cluster.next(copy -> copy.request().hasResolve());
      resolved.add(resolve.request().getResolve().getSeq());
      resolve.answer(Reply.newBuilder().setResolved(Resolved.getDefaultInstance()));
    }

    var _ = session.cancel("t").deadline(Duration.ofMillis(1_900)).start();
    cluster.next(copy -> copy.write().hasCancel());

    // With a hedge delay as long as those polls, the deadline would come before a second copy.
    Received next =
        cluster.next(
            copy -> copy.write().hasCancel() || copy.request().getResolve().getSeq() > polls);
    assertThat(next.write().hasCancel()).isTrue();
  }

  @Test
  void aNodeThatHasBeenAwayIsLeftToCatchUp() throws Exception {
    Session session = open(cluster.client().minHedgeDelay(HEDGE));
    cluster.node(1).silent = true;
    var first = session.cancel("t").start();
    Received stale = cluster.next(copy -> copy.node().number == 1);
    cluster.next(copy -> copy.node().number != 1).answer(cancelled());
    first.get();

    Thread.sleep(2_200); // Longer than a node is avoided for one late answer.
    cluster.node(1).silent = false;
    stale.answer(cancelled());
    Thread.sleep(HEDGE.toMillis());

    var _ = session.cancel("u").start();
    Received next = cluster.next(copy -> copy.write().getSeq() > stale.write().getSeq());
    assertThat(next.node().number).isIn(2, 3);
  }

  @Test
  void aSilentNodesCopyIsCalledOffOnceAnotherNodeHasAnswered() throws Exception {
    Session session = open(cluster.client().minHedgeDelay(HEDGE));
    cluster.node(1).silent = true;
    var _ = session.cancel("t").start();
    Received stale = cluster.next(copy -> copy.node().number == 1);

    cluster.next(copy -> copy.node().number != 1).answer(cancelled());

    Received next = cluster.next(copy -> copy.node().number == 1);
    assertThat(next.request().getAbandon().getId()).isEqualTo(stale.request().getId());
  }

  @Test
  void afterASlowSpellTheStandbyIsAskedForWordOfALateNode() throws Exception {
    Session session = open(cluster.client().minHedgeDelay(HEDGE));
    CompletableFuture<Integer> watched = new CompletableFuture<>();
    Executor slowly =
        CompletableFuture.delayedExecutor(2 * HEDGE.toMillis(), TimeUnit.MILLISECONDS);
    cluster.script =
        copy -> {
          if (copy.request().hasWrite()) {
            slowly.execute(() -> copy.answer(cancelled()));
          } else if (copy.request().getDescribeCluster().getWatchedNode() == 1) {
            watched.complete(copy.node().number);
          }
        };

    for (int i = 0; i < 20 && !watched.isDone(); i++) {
      session.cancel("t").run();
    }

    assertThat(watched.getNow(0)).isIn(2, 3);
  }

  @Test
  void aLateAnswerToAnEarlierCopyCounts() throws Exception {
    var cancel = open(cluster.client().minHedgeDelay(HEDGE)).cancel("t").start();
    Received first = cluster.next();
    cluster.next(copy -> !copy.node().equals(first.node()));
    first.answer(cancelled());
    assertThat(cancel.get().getState()).isEqualTo(TaskState.CANCELLED);
  }

  @Test
  void aNodeWithoutAQuorumIsPassedOverDespiteRetryAfter() throws Exception {
    var _ = open(cluster.client()).cancel("t").start();
    cluster.next().answer(refusal(ErrorCode.NO_QUORUM, Duration.ofHours(1)));
    assertThat(cluster.next().node().number).isIn(2, 3);
  }

  @Test
  void soIsOneWhoseDiskIsFull() throws Exception {
    var _ = open(cluster.client()).cancel("t").start();
    cluster.next().refuse(ErrorCode.DISK_FULL);
    assertThat(cluster.next().node().number).isIn(2, 3);
  }

  @Test
  void theThirdFullDiskCostsThePausesOfAllThree() throws Exception {
    var _ = open(cluster.client()).cancel("t").start();
    Reply.Builder full = refusal(ErrorCode.DISK_FULL, Duration.ofMillis(200));
    cluster.next().answer(full);
    cluster.next().answer(full);
    Received third = cluster.next();
    long refusedAt = System.nanoTime();
    third.answer(full);
    cluster.next();
    assertThat(Duration.ofNanos(System.nanoTime() - refusedAt).toMillis()).isGreaterThan(598);
  }

  @Test
  void anOverloadedNodeIsGivenItsRetryAfter() throws Exception {
    var _ = open(cluster.client()).cancel("t").start();
    Received first = cluster.next();
    long refusedAt = System.nanoTime();
    first.answer(refusal(ErrorCode.OVERLOADED, Duration.ofMillis(200)));
    assertThat(cluster.next().write()).isEqualTo(first.write());
    assertThat(Duration.ofNanos(System.nanoTime() - refusedAt).toMillis()).isGreaterThan(198);
  }

  @Test
  void oneThatStaysOverloadedIsLeft() {
    cluster.script =
        copy -> {
          if (copy.node().number == 1) {
            copy.refuse(ErrorCode.OVERLOADED);
          } else {
            copy.answer(cancelled());
          }
        };
    var cancel = open(cluster.client().minHedgeDelay(HEDGE)).cancel("t").start();

    assertThat(cancel).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void requestsFollowTheSequencer() {
    cluster.script =
        copy -> copy.answer(cancelled().setSequencer(3).setPosition(copy.node().number));
    Session session = open(cluster.client());
    while (session.cancel("t").wholeReply().run().getPosition() != 3) {
      Thread.onSpinWait();
    }
    for (int i = 0; i < 20; i++) {
      assertThat(session.cancel("t").wholeReply().run().getPosition()).isEqualTo(3);
    }
  }

  @Test
  void eachDeviceConnectsToTheSequencerAndOneStandby() throws Exception {
    int devices = 100;
    cluster.script = copy -> copy.answer(cancelled());
    for (int i = 0; i < devices; i++) {
      open(cluster.client()).cancel("t").run();
    }
    while (cluster.node(2).connections() + cluster.node(3).connections() < devices) {
      Thread.sleep(5);
    }
    assertThat(cluster.node(1).connections()).isEqualTo(devices);
    assertThat(IntStream.rangeClosed(1, 5).map(n -> cluster.node(n).connections()).sum())
        .isEqualTo(2 * devices);
  }

  @Test
  void standbysAreSpreadEvenlyAndNotOnTheSuccessor() throws Exception {
    int devices = 900;
    for (int i = 0; i < devices; i++) {
      open(cluster.client());
    }
    while (cluster.node(2).connections() + cluster.node(3).connections() < devices) {
      Thread.sleep(5);
    }
    // Five standard deviations either way.
    assertThat(cluster.node(2).connections()).isBetween(375, 525);
  }

  @Test
  void anOverloadedNodeThatIsThenLateCostsNoHandshakeForLong() throws Exception {
    Session session = open(cluster.client().standby(false).minHedgeDelay(HEDGE));
    long startedAt = System.nanoTime();
    var _ = session.cancel("t").start();
    cluster.next().refuse(ErrorCode.OVERLOADED);
    cluster.next(copy -> copy.node().number != 1);
    assertThat(Duration.ofNanos(System.nanoTime() - startedAt))
        .isGreaterThan(HEDGE.multipliedBy(39));
  }

  @Test
  void aClientGoesBackToTheStandbyThatItDrew() throws Exception {
    int devices = 40;
    // In the old map no client can draw node 3, as if it had been down.
    cluster.placeOn(1, 2);
    List<ViewqClient> clients = Stream.generate(cluster.client()::build).limit(devices).toList();
    clients.forEach(client -> client.zone("dock").openSession("robot").run());
    while (cluster.node(2).connections() < devices) {
      Thread.sleep(5);
    }

    cluster.placeOn(1, 2, 3);
    for (ViewqClient client : clients) {
      client.describeCluster().run();
      client.zone("dock").openSession("robot").run();
    }
    while (cluster.node(3).connections() == 0) {
      Thread.sleep(5);
    }
    assertThat(cluster.node(2).connections()).as("kept meanwhile").isEqualTo(devices);
  }

  @Test
  void aWaitForThisProcessIsNotHeldAgainstANode() throws Exception {
    ViewqClient client =
        cluster.client().tls(SSLContext.getDefault()).minHedgeDelay(Duration.ofMillis(5)).build();
    try (var _ = new BusyHandshakes()) {
      assertThatThrownBy(() -> client.describeCluster().deadline(Duration.ofMillis(500)).run())
          .isInstanceOf(NoAnswerException.class)
          .hasMessageNotContaining("silent");
    }
  }

  @Test
  void openingIsRepeatedWithTheSameKey() throws Exception {
    var session = cluster.client().build().zone("dock").openSession().start();
    Received first = cluster.next();
    first.hangUp();
    Received second = cluster.next();
    assertThat(second.request().getOpenSession().getKey())
        .isNotEmpty()
        .isEqualTo(first.request().getOpenSession().getKey());
    second.answer(Reply.newBuilder().setSessionOpened(SessionOpened.newBuilder().setSession("s")));
    assertThat(session.get().id()).isEqualTo("s");
  }

  @Test
  void aLargeAnswerThatKeepsArrivingIsNotAskedForAgain() throws Exception {
    Session session = open(cluster.client().minHedgeDelay(Duration.ofMillis(500)));
    var claim = session.claim("pick").start();
    Received first = cluster.next();

    first.trickle(claimed("t".repeat(100_000)), 60, Duration.ofMillis(50));
    // It took so long that a small read checks it.
    Received check = cluster.next();
    assertThat(check.request().hasGetOperation()).isTrue();
    check.answer(Reply.newBuilder().setResolved(Resolved.newBuilder().setOriginal(claimed("t"))));
    claim.get();

    var _ = session.zone().queues().start();
    assertThat(cluster.next().request().hasListQueues()).isTrue();
  }

  @Test
  void aWaitingClaimWhoseNodeDiesWaitsOnElsewhere() throws Exception {
    var claim = open(cluster.client()).claim(Duration.ofMinutes(1), "pick").start();
    Received parked = cluster.next();
    parked.node().kill();

    Received resumed = cluster.next();
    assertThat(resumed.node()).isNotEqualTo(parked.node());
    assertThat(resumed.write().getSeq()).isEqualTo(parked.write().getSeq());
    assertThat(resumed.write().getWaitMs()).isPositive();
    resumed.answer(claimed("t"));
    assertThat(claim.get()).extracting(ClaimedTask::getId).containsExactly("t");
  }

  @Test
  void aWaitingReaderLeavesASilentNodeWithItsCursorAndWhatRemainsOfItsWait() throws Exception {
    Zone zone = open(cluster.client().minHedgeDelay(HEDGE).pingInterval(HEDGE)).zone();
    var _ = zone.events(ReadEvents.newBuilder().setAfter("c").setWaitMs(60_000).build()).start();
    Received parked = cluster.next();
    parked.node().silent = true;

    Received resumed = cluster.next(copy -> copy.request().hasReadEvents());
    assertThat(resumed.node()).isNotEqualTo(parked.node());
    assertThat(resumed.request().getReadEvents().getAfter()).isEqualTo("c");
    assertThat(resumed.request().getReadEvents().getWaitMs()).isBetween(1, 59_999);
  }

  @Test
  void aReaderOfAllZonesTurnsFromANodeThatReachesNoGroup() throws Exception {
    List<String> seeds = List.of(cluster.node(1).address(), cluster.node(2).address());
    try (ViewqClient client = cluster.client(seeds).build()) {
      Set<FakeNode> asked = new HashSet<>();
      for (int pages = 0; pages < 200 && asked.size() < 2; pages++) {
        var page = client.events(ReadEvents.getDefaultInstance()).start();
        Received read = cluster.next();
        asked.add(read.node());
        read.answer(Reply.newBuilder().setEvents(EventPage.newBuilder().addUnavailableGroups(0)));
        page.get();
        Thread.sleep(10); // Another connection takes a moment.
      }

      assertThat(asked).hasSize(2);
    }
  }

  @Test
  void aWaitingClaimLeavesASilentNodeWithWhatRemainsOfItsWait() throws Exception {
    Session session = open(cluster.client().minHedgeDelay(HEDGE).pingInterval(HEDGE));
    var claim = session.claim(Duration.ofMinutes(1), "pick").start();
    Received parked = cluster.next();
    parked.node().silent = true;

    Received resumed = cluster.next(copy -> copy.request().hasWrite());
    assertThat(resumed.node()).isNotEqualTo(parked.node());
    assertThat(resumed.write().getSeq()).isEqualTo(parked.write().getSeq());
    assertThat(resumed.write().getWaitMs()).isBetween(1, 59_999);
    resumed.answer(claimed("t"));
    assertThat(claim.get()).extracting(ClaimedTask::getId).containsExactly("t");
    Received abandon = cluster.next(next -> next.socket().equals(parked.socket()));
    assertThat(abandon.request().getAbandon().getId()).isEqualTo(parked.request().getId());
  }

  @Test
  void aClaimThatIsSentToASilentNodeMovesWithoutWaitingForAPing() throws Exception {
    Session session = open(cluster.client().minHedgeDelay(HEDGE).pingInterval(NO_HEDGING));
    cluster.node(1).silent = true;
    cluster.script =
        copy -> {
          if (!copy.node().silent) {
            copy.answer(claimed("t"));
          }
        };

    var claim = session.claim(Duration.ofMinutes(1), "pick").start();

    // Any connection is pinged after 20 s of quiet.
    assertThat(claim).succeedsWithin(Duration.ofSeconds(15));
  }

  @Test
  void aClaimWhoseNodeFailsJustAfterTakingItMovesWithoutWaitingForAPing() throws Exception {
    Duration hedge = Duration.ofSeconds(1);
    Session session = open(cluster.client().minHedgeDelay(hedge).pingInterval(NO_HEDGING));
    cluster.node(1).pongsLeft.set(1);
    cluster.script =
        copy -> {
          if (copy.node().number != 1) {
            copy.answer(claimed("t"));
          }
        };

    var claim = session.claim(Duration.ofMinutes(1), "pick").start();

    // Any connection is pinged after 20 s of quiet.
    assertThat(claim).succeedsWithin(Duration.ofSeconds(15));
  }

  @Test
  void aParkedClaimMovesAtItsStandbysWord() throws Exception {
    Duration hedge = Duration.ofMillis(500);
    Session session = open(cluster.client().minHedgeDelay(hedge).pingInterval(NO_HEDGING));
    var claim = session.claim(Duration.ofMinutes(1), "pick").start();
    Received watch = cluster.next(copy -> copy.request().hasDescribeCluster());
    assertThat(watch.request().getDescribeCluster().getWatchedNode()).isEqualTo(1);
    assertThat(watch.node().number).isIn(2, 3);
    Thread.sleep(hedge.multipliedBy(4)); // The claim's one early ping is answered.
    cluster.node(1).silent = true;
    cluster.script =
        copy -> {
          if (copy.request().hasWrite() && !copy.node().silent) {
            copy.answer(claimed("t"));
          }
        };

    watch.sendUnasked(Reply.newBuilder().setDoubted(1));

    // Any connection is pinged after 20 s of quiet.
    assertThat(claim).succeedsWithin(Duration.ofSeconds(15));
  }

  @Test
  void aHedgedClaimGoesOnWaitingAtItsFirstNodeUntilItIsAnswered() throws Exception {
    Session session = open(cluster.client().minHedgeDelay(Duration.ofMillis(500)));
    cluster.node(1).silent = true;
    var claim = session.claim(Duration.ofMinutes(1), "pick").start();
    Received first = cluster.next();
    Received second = cluster.next();
    assertThat(second.request().hasWrite()).isTrue();

    first.answer(claimed("t"));

    assertThat(claim.get()).hasSize(1);
    Received abandon = cluster.next();
    assertThat(abandon.socket()).isEqualTo(second.socket());
    assertThat(abandon.request().getAbandon().getId()).isEqualTo(second.request().getId());
  }

  @Test
  void aClientThatHasLostItsStandbySendsItsHedgeToTheNodeThatItDials() throws Exception {
    Session session = open(cluster.client().minHedgeDelay(HEDGE));
    while (cluster.node(2).connections() + cluster.node(3).connections() == 0) {
      Thread.sleep(5);
    }
    cluster.node(2).hangUpAll();
    cluster.node(3).hangUpAll();
    cluster.node(1).silent = true;
    var _ = session.cancel("t").start();
    cluster.next();

    assertThat(cluster.next().node().number).isIn(2, 3);
  }

  private static Reply.Builder refusal(ErrorCode code, Duration retryAfter) {
    return Reply.newBuilder()
        .setFailure(
            Failure.newBuilder().setCode(code).setRetryAfterMs((int) retryAfter.toMillis()));
  }
}
