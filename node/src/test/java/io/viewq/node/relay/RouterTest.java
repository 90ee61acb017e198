package io.viewq.node.relay;

import static io.viewq.cluster.TestClusters.await;
import static io.viewq.cluster.TestClusters.next;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.api.RecordingCaller;
import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.FirstSites;
import io.viewq.cluster.config.MemoryPlan;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.config.Protection;
import io.viewq.cluster.topology.Editor;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Assignment;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.group.detector.Waits;
import io.viewq.loop.IoLoop;
import io.viewq.loop.SystemClock;
import io.viewq.node.peer.PeerIdentity;
import io.viewq.node.peer.PeerPort;
import io.viewq.node.peer.SocketRelayLinks;
import io.viewq.protocol.Replies;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.Write;
import io.viewq.service.Caller;
import io.viewq.service.holders.HolderWaits;
import io.viewq.state.tasks.RequeuesDue;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One group, on n1, n2 and n3, whose replicas the test plays. n4 has none. */
class RouterTest {

  private static final Reply RESULT = Reply.newBuilder().setPosition(9).build();
  private static final Reply NO_QUORUM = Replies.failure(ErrorCode.NO_QUORUM, "none");

  private static final Reply SPLIT_OFF = Replies.because(FailureCause.ZONE_SPLIT_OFF, NO_QUORUM);
  private static final int CHILD = 2;

  private record Arrival(int node, int group, ValidRequest request, Caller caller) {}

  private final ClusterConfig cluster = TestClusters.cluster(4, 1, 3);
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
  private final List<FakeNode> nodes = new ArrayList<>();

  private final class FakeNode implements LocalReplicas {
    final int number;
    final AtomicLong pausedMillis = new AtomicLong();
    final AtomicReference<Topology> map;
    final IoLoop loop = new IoLoop("relay", failures::add);
    final Router router;
    final Rerouter rerouter;
    final PeerPort port;
    final Set<NodeId> suspected = ConcurrentHashMap.newKeySet();
    final Set<NodeId> late = ConcurrentHashMap.newKeySet();
    final HolderWaits holders = new HolderWaits(new SystemClock(), () -> ZoneTable.of(1));
    volatile boolean isServing = true;
    volatile boolean isArriving;

    FakeNode(int number) throws IOException {
      this(number, cluster, new MemoryPlan(2L << 30));
    }

    FakeNode(int number, ClusterConfig known, MemoryPlan memory) throws IOException {
      AtomicReference<Topology> present = new AtomicReference<>(Topology.of(known));
      PeerIdentity identity =
          new PeerIdentity(new NodeConfig(new NodeId(number), known), number, null, present::get);
      this.map = present;
      this.number = number;
      Clock clock = Clock.following(() -> new SystemClock().monotonicMillis() + pausedMillis.get());
      SocketRelayLinks links = new SocketRelayLinks(identity, loop);
      router = new Router(identity.config(), present::get, this, memory, clock, loop, links);
      rerouter = new Rerouter(router, clock, loop);
      port = PeerPort.open(identity, _ -> links.acceptor(), failures::add);
      loop.start();
    }

    RecordingCaller ask(Request.Builder request) {
      RecordingCaller caller = new RecordingCaller();
      router.submit(valid(request), caller);
      return caller;
    }

    /** Submits a claim, and has the parent answer that it has split the zone off. */
    RecordingCaller askTooLate(int atNode) throws Exception {
      RecordingCaller caller = new RecordingCaller();
      rerouter.submit(valid(claim(0)), caller);
      arrivalAt(atNode).caller.reply(SPLIT_OFF);
      return caller;
    }

    void learnOfSplit() {
      List<MapChange> steps = new ArrayList<>();
      steps.add(new MapChange.Moved(0, map.get().group(0).assignment().lineup()));
      steps.add(new MapChange.MoveZones(List.of(valid(claim(0)).request().getZone()), ""));
      map.get().replicasOf(0).forEach(node -> steps.add(new MapChange.Copied(CHILD, node)));
      steps.forEach(
          step ->
              map.updateAndGet(
                  old -> Editor.publish(new Editor(cluster).apply(old, Proposal.of(step)))));
    }

    void learn(Assignment assignment) {
      List<Placement> groups = List.of(new Placement(assignment, assignment.nodes(), true));
      map.updateAndGet(
          old ->
              new Topology(
                  old.version() + 1, old.nodes(), old.lastNumber(), old.ring(), groups, List.of()));
    }

    void close() {
      port.close();
      loop.close();
    }

    @Override
    public boolean holds(int group) {
      return number <= 3 || isArriving;
    }

    @Override
    public boolean serves(int group) {
      return holds(group) && isServing;
    }

    @Override
    public int sequencerOf(int group) {
      return 3;
    }

    @Override
    public HolderWaits holderWaits() {
      return holders;
    }

    @Override
    public boolean doubts(NodeId node) {
      return suspects(node) || late.contains(node);
    }

    @Override
    public boolean suspects(NodeId node) {
      return suspected.contains(node);
    }

    @Override
    public void submit(int group, ValidRequest request, Caller caller) {
      arrivals.add(new Arrival(number, group, request, caller));
    }
  }

  @BeforeEach
  void start() throws IOException {
    for (int number = 1; number <= 4; number++) {
      nodes.add(new FakeNode(number));
    }
  }

  @AfterEach
  void nothingElseHappened() {
    nodes.forEach(FakeNode::close);
    assertThat(failures).isEmpty();
    assertThat(arrivals).isEmpty();
  }

  @Test
  void aRequestFollowsASplitOfWhichOtherMapsKnowNothingUntilTheChildServes() throws Exception {
    node(4).learnOfSplit();
    RecordingCaller caller = node(4).askTooLate(1);

    arrivalAt(1).caller.reply(NO_QUORUM);
    Arrival second = arrivalAt(3);
    second.caller.reply(RESULT);

    assertThat(second.group).isEqualTo(CHILD);
    assertThat(caller.await()).isEqualTo(RESULT);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aRefusalKeepsItsCauseOnALinkAndItsWordsFromLevel3On(int level) throws Exception {
    node(1).map.updateAndGet(map -> map.withLevel(level));
    RecordingCaller caller = node(4).ask(claim(0));
    arrivalAt(1).caller.reply(SPLIT_OFF);

    Failure failure = caller.await().getFailure();
    assertThat(failure.getCause()).isEqualTo(FailureCause.ZONE_SPLIT_OFF);
    assertThat(failure.getMessage().equals("none")).isEqualTo(level == 3);
  }

  @Test
  void aWriteThatFindsNoChildAfterASplitIsNotCalledUnapplied() throws Exception {
    assertThat(node(1).askTooLate(1).await().getFailure().getCode())
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void anOutsiderFindsAServingReplicaAndThenPrefersTheSequencer() throws Exception {
    node(1).isServing = false;
    RecordingCaller caller = node(4).ask(claim(0));
    Arrival arrival = arrivalAt(2);
    assertThat(arrival.request.fingerprint()).isEqualTo(valid(claim(0)).fingerprint());
    arrival.caller.reply(RESULT);
    assertThat(caller.await()).isEqualTo(RESULT);

    node(4).ask(claim(0));
    arrivalAt(3);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "4, 4", "4, 3"})
  void aReplicaHearsOfAPauseAnywhereOnTheWay(int asked, int paused) throws Exception {
    node(4).ask(claim(0));
    arrivalAt(1).caller.reply(RESULT);
    Thread.sleep(500); // Until n4 knows the sequencer, and every router has ticked.

    node(paused).pausedMillis.set(20_000);
    node(asked).ask(claim(0));

    assertThat(arrivalAt(asked == 1 ? 1 : 3).caller.waitedMillis()).isGreaterThanOrEqualTo(20_000);
  }

  @Test
  void anOutsiderThatRefusesAHolderTellsAReplicaThoughItHasPassedNothingOn() throws Exception {
    node(4).holders.refused("wh");
    int key = Waits.keyOf(0, RequeuesDue.hashOf("wh"));

    while (node(1).holders.own().millisOf(key) != Waits.UNBOUNDED_MILLIS) {
      assertThat(node(4).holders.own().millisOf(key)).as("time to tell").isPositive();
      Thread.sleep(5);
    }
    assertThat(node(1).holders.ofClients()).isEqualTo(Waits.NONE);
  }

  @Test
  void aReplicaNoticesThatAnOutsiderHasGoneThoughItPassedNothingOn() throws Exception {
    node(4).holders.refused("other");
    TestClusters.await("its report", () -> !node(2).holders.requeueLag(0).zoneMillis().isEmpty());

    node(4).close();
    Thread.sleep(1_200);

    assertThat(node(2).holders.requeueLag(1).millis()).isGreaterThan(1_300);
  }

  @Test
  void aSitesGroupWatchesANodeOfAnotherSiteThroughWhichAHolderWorks() throws Exception {
    nodes.forEach(FakeNode::close);
    nodes.clear();
    ClusterConfig plain = TestClusters.cluster(6, 1, 3);
    FirstSites sites = new FirstSites(List.of("wh", "wh", "wh", "far", "far", "far"));
    ClusterConfig twoSites =
        new ClusterConfig(
            plain.id(),
            plain.nodes(),
            /* groups= */ 1,
            /* siteGroups= */ 1,
            plain.replicas(),
            plain.retryWindow(),
            plain.keepFinished(),
            plain.keepEvents(),
            plain.protection(),
            new Origin.Founding(List.of(), sites, false, 0, false));
    for (int number = 1; number <= 4; number++) {
      nodes.add(new FakeNode(number, twoSites, new MemoryPlan(2L << 30)));
    }
    RecordingCaller caller = node(4).ask(claim(0));
    TestClusters.next(arrivals).caller.reply(RESULT);
    caller.await();
    IntSupplier relayedMillis =
        () -> nodes.stream().mapToInt(it -> it.holders.own().anyMillis()).max().orElseThrow();
    TestClusters.await("the first report", () -> relayedMillis.getAsInt() > 0);

    node(4).close();
    Thread.sleep(1_200);

    assertThat(relayedMillis.getAsInt()).isGreaterThan(1_000);
  }

  @Test
  void newRequestsAndWaitingClaimsPassTheWritesThatGatheredInAPause() throws Exception {
    int stale = 600;
    node(1).isServing = false;
    CompletableFuture<Void> allAreRead = new CompletableFuture<>();
    node(1).loop.execute(allAreRead::join);
    node(1)
        .router
        .submit(
            valid(claim(60_000).setZone("waits")), DelayedCaller.of(new RecordingCaller(), 2_000));
    for (int i = 0; i < stale; i++) {
      node(1).router.submit(valid(claim(0)), DelayedCaller.of(new RecordingCaller(), 2_000));
    }
    node(1).ask(claim(0).setZone("new"));
    allAreRead.complete(null);

    List<String> zones = new ArrayList<>();
    for (int i = 0; i < stale + 2; i++) {
      zones.add(arrivalAt(2).request.request().getZone());
    }
    assertThat(zones.subList(0, stale / 2)).contains("new", "waits");
  }

  @Test
  void anOpeningsTimeOnTheLinkCountsAsItsAge() throws Exception {
    Caller lastSeenAsItLeaves =
        new Caller() {
          @Override
          public void reply(Reply reply) {}

          @Override
          public boolean isGone() {
            node(1).pausedMillis.addAndGet(200); // Too short to be taken for a pause.
            return false;
          }
        };
    node(4).router.submit(valid(opening()), lastSeenAsItLeaves);

    assertThat(arrivalAt(1).caller.waitedMillis()).isGreaterThanOrEqualTo(200);
  }

  @Test
  void anOpeningThatWasGivenUpOnTheWayReachesNoReplica() throws Exception {
    RecordingCaller gone = new RecordingCaller();
    gone.leave();
    node(4).router.submit(valid(opening()), gone);
    node(4).ask(opening().setZone("later"));

    assertThat(arrivalAt(1).request.request().getZone()).isEqualTo("later");
  }

  @Test
  void aReplicaThatIsArrivingInsistsAtTheSeatedOnesFirst() throws Exception {
    nodes.forEach(node -> node.isServing = false);
    node(4).isArriving = true;

    RecordingCaller caller = node(4).ask(claim(0));

    arrivalAt(1).caller.reply(RESULT);
    assertThat(caller.await()).isEqualTo(RESULT);
  }

  @ParameterizedTest
  @CsvSource({"1, NO_QUORUM", "4, NO_QUORUM", "4, OUTCOME_UNKNOWN"})
  void aRequestFollowsAGroupOfOneToItsNewNode(int asked, ErrorCode parting) throws Exception {
    List<NodeId> newcomer = List.of(new NodeId(2));
    node(asked).learn(Assignment.founding(List.of(new NodeId(1))).wishing(newcomer));
    node(1).isServing = false;
    RecordingCaller caller = node(asked).ask(claim(0));
    Arrival atTheLeaver = arrivalAt(1);

    node(asked).learn(Assignment.founding(newcomer));
    atTheLeaver.caller.reply(Replies.failure(parting, "gone"));

    arrivalAt(2).caller.reply(RESULT);
    assertThat(caller.await()).isEqualTo(RESULT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aGroupOfOneIsFoundAtItsNewNodeThoughNoMapSaysThatItHasArrived(int asked) throws Exception {
    node(asked).learn(Assignment.founding(List.of(new NodeId(1))).wishing(List.of(new NodeId(2))));
    node(1).isServing = false;
    RecordingCaller caller = node(asked).ask(claim(0));

    arrivalAt(1).caller.reply(NO_QUORUM);
    arrivalAt(2).caller.reply(RESULT);

    assertThat(caller.await()).isEqualTo(RESULT);
  }

  @Test
  void aRequestFollowsAGroupOfOneThatMovesWhileItIsOnItsWay() throws Exception {
    node(4).learn(Assignment.founding(List.of(new NodeId(1))));
    RecordingCaller caller = node(4).ask(claim(0));
    Arrival atLeaver = arrivalAt(1);

    node(4).learn(Assignment.founding(List.of(new NodeId(1))).wishing(List.of(new NodeId(2))));
    atLeaver.caller.reply(NO_QUORUM);
    Arrival atNewcomer = arrivals.poll(2, TimeUnit.SECONDS);
    if (atNewcomer != null) {
      atNewcomer.caller.reply(RESULT);
    }

    assertThat(caller.await()).isEqualTo(RESULT);
  }

  @Test
  void aGroupOfOneThatNeverArrivesIsGivenUp() throws Exception {
    node(4).learn(Assignment.founding(List.of(new NodeId(1))).wishing(List.of(new NodeId(2))));
    RecordingCaller caller = node(4).ask(claim(0));

    arrivalAt(1).caller.reply(NO_QUORUM);
    arrivalAt(2).caller.reply(NO_QUORUM);
    arrivalAt(1).caller.reply(NO_QUORUM);

    assertThat(caller.await()).isEqualTo(NO_QUORUM);
  }

  @Test
  void whenNoReplicaServesOneHoldsTheRequest() throws Exception {
    nodes.forEach(node -> node.isServing = false);
    RecordingCaller caller = node(2).ask(claim(0));
    arrivalAt(2).caller.reply(NO_QUORUM);
    assertThat(caller.await()).isEqualTo(NO_QUORUM);

    caller = node(4).ask(claim(0));
    arrivalAt(1).caller.reply(RESULT);
    assertThat(caller.await()).isEqualTo(RESULT);
  }

  @Test
  void anOutsiderRefusesWhileItReachesNoReplica() throws Exception {
    nodes.subList(0, 3).forEach(FakeNode::close);
    assertThat(codeOf(node(4).ask(claim(0)))).isEqualTo(ErrorCode.NO_QUORUM);

    nodes.set(1, new FakeNode(2));
    await(
        "n4 to find n2 again",
        () -> {
          node(4).ask(claim(0));
          return !arrivals.isEmpty();
        });
    node(2).close();
    assertThat(arrivals).allMatch(arrival -> arrival.node == 2);
    arrivals.clear();
  }

  @Test
  void afterALostCopyARefusalDoesNotClaimThatNothingWasApplied() throws Exception {
    RecordingCaller writer = node(4).ask(claim(0));
    RecordingCaller reader =
        node(4).ask(Request.newBuilder().setListQueues(ListQueues.getDefaultInstance()));
    arrivalAt(1);
    arrivalAt(1);
    node(1).close();
    arrivalAt(2).caller.reply(NO_QUORUM);
    arrivalAt(2).caller.reply(NO_QUORUM);
    assertThat(codeOf(writer)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(codeOf(reader)).isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void afterALostCopyAMissingStepIsFinalOnlyForAnOperation() throws Exception {
    NewTask.Builder task =
        NewTask.newBuilder()
            .setId("pack")
            .setPayload(ByteString.copyFromUtf8("0"))
            .addAfter("pick");
    Write.Builder write =
        Write.newBuilder().setEnqueue(Enqueue.newBuilder().setQueue("q").addTasks(task));
    RecordingCaller webhook = node(4).ask(Request.newBuilder().setWrite(write));
    RecordingCaller device =
        node(4).ask(Request.newBuilder().setWrite(write.setSession("s").setSeq(1)));
    arrivalAt(1);
    arrivalAt(1);
    node(1).close();
    Reply missing =
        Replies.failure(ErrorCode.TASK_NOT_FOUND, "none").toBuilder().setPosition(9).build();
    arrivalAt(2).caller.reply(missing);
    arrivalAt(2).caller.reply(missing);

    assertThat(codeOf(webhook)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(codeOf(device)).isEqualTo(ErrorCode.TASK_NOT_FOUND);
  }

  @Test
  void afterALostCopyReachingNoReplicaDoesNotMeanThatNothingWasApplied() throws Exception {
    RecordingCaller writer = node(4).ask(claim(0));
    arrivalAt(1);

    List.of(3, 2, 1).forEach(number -> node(number).close());

    assertThat(codeOf(writer)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void aSessionWithoutAKeyIsNeverOpenedTwice() throws Exception {
    RecordingCaller caller =
        node(4).ask(Request.newBuilder().setOpenSession(OpenSession.getDefaultInstance()));
    arrivalAt(1);
    node(1).close();
    assertThat(codeOf(caller)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void aWaitingClaimLeavesASuspectedNodeWithWhatRemainsOfItsWait() throws Exception {
    RecordingCaller caller = node(4).ask(claim(60_000));
    Arrival first = arrivalAt(1);
    Thread.sleep(50);
    node(4).suspected.add(new NodeId(1));
    Arrival second = arrivalAt(2);
    assertThat(second.request.request().getWrite().getWaitMs()).isLessThan(59_960);
    await("the first copy to stop waiting", first.caller::isGone);
    second.caller.reply(RESULT);
    assertThat(caller.await()).isEqualTo(RESULT);
  }

  @Test
  void aRequestLeavesANodeThatIsOnlyLateAndComesToRestIfAllAre() throws Exception {
    RecordingCaller caller = node(4).ask(claim(60_000));
    for (int number = 1; number <= 3; number++) {
      Arrival copy = arrivalAt(number);
      node(4).late.add(new NodeId(number));
      await("the copy to stop waiting", copy.caller::isGone);
    }

    arrivalAt(1).caller.reply(RESULT);
    assertThat(caller.await()).isEqualTo(RESULT);
  }

  @Test
  void aWaitingClaimWhoseNodeDiesWaitsOnElsewhere() throws Exception {
    RecordingCaller caller = node(4).ask(claim(60_000));
    arrivalAt(1);

    node(1).close();

    Arrival second = arrivalAt(2);
    assertThat(second.request.request().getWrite().getWaitMs()).isPositive();
    second.caller.reply(RESULT);
    assertThat(caller.await()).isEqualTo(RESULT);
  }

  @Test
  void aLinkThatHasRestedStaysOpenWhileAnAnswerIsOwed() throws Exception {
    node(1).isServing = false;
    node(2).isServing = false;
    RecordingCaller first = node(4).ask(claim(0));
    arrivalAt(3).caller.reply(RESULT);
    first.await();
    Thread.sleep(300);

    RecordingCaller second = node(4).ask(claim(0));
    Arrival arrival = arrivalAt(3);
    Thread.sleep(1_300);
    assertThat(arrival.caller.isGone()).isFalse();
    arrival.caller.reply(RESULT);
    assertThat(second.await()).isEqualTo(RESULT);
  }

  @Test
  void aWaitingClaimEndsWhenItsCallerLeaves() throws Exception {
    RecordingCaller caller = node(4).ask(claim(60_000));
    Arrival arrival = arrivalAt(1);
    assertThat(arrival.caller.isGone()).isFalse();
    caller.leave();
    await("the claim to be cancelled", arrival.caller::isGone);
  }

  /** A replica that is leaving passes its waiting claims on several times a second. */
  @Test
  void aWaitingClaimThatKeepsComingBackTakesNoMoreRoom() throws Exception {
    nodes.forEach(node -> node.isServing = false);
    RecordingCaller caller = node(2).ask(claim(60_000));
    Arrival first = arrivalAt(2);

    node(2).router.submit(first.request, first.caller);
    Arrival second = arrivalAt(2);
    assertThat(second.caller).isSameAs(first.caller);

    node(3).isServing = true;
    node(2).router.submit(second.request, second.caller);
    arrivalAt(3).caller.reply(RESULT);
    assertThat(caller.await()).isEqualTo(RESULT);
  }

  @Test
  void largeRepliesWaitForRoomOnTheLinkAndSmallRequestsPassThem() throws Exception {
    Reply large =
        Reply.newBuilder()
            .setTask(TaskInfo.newBuilder().setPayload(ByteString.copyFrom(new byte[8 << 20])))
            .build();
    List<RecordingCaller> callers = Stream.generate(() -> node(4).ask(claim(0))).limit(4).toList();
    List<Arrival> taken = List.of(arrivalAt(1), arrivalAt(1), arrivalAt(1), arrivalAt(1));

    taken.forEach(arrival -> arrival.caller.reply(large));
    RecordingCaller small = node(4).ask(claim(0));

    next(arrivals).caller.reply(RESULT);
    assertThat(small.await()).isEqualTo(RESULT);
    for (RecordingCaller caller : callers) {
      assertThat(caller.await().hasTask()).isTrue();
    }
  }

  @Test
  void afterALostCopyOnlyAResultIsFinal() throws Exception {
    RecordingCaller barred = node(4).ask(claim(0));
    RecordingCaller decided = node(4).ask(claim(0));
    arrivalAt(1);
    arrivalAt(1);
    node(1).close();

    arrivalAt(2).caller.reply(Replies.failure(ErrorCode.SESSION_EXPIRED, "gone"));
    arrivalAt(2)
        .caller
        .reply(Replies.failure(ErrorCode.TASK_NOT_FOUND, "no").toBuilder().setPosition(9).build());

    assertThat(codeOf(barred)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(codeOf(decided)).isEqualTo(ErrorCode.TASK_NOT_FOUND);
  }

  @Test
  void oneZonesWaitingClaimsKeepOutNeitherOtherRequestsNorAnotherZones() throws Exception {
    node(4).close();
    nodes.set(3, new FakeNode(4, cluster, new MemoryPlan(4 << 20)));
    RecordingCaller last = null;
    for (int i = 0; i < 500; i++) {
      last = node(4).ask(claim(60_000));
    }
    assertThat(codeOf(last)).isEqualTo(ErrorCode.OVERLOADED);

    List<RecordingCaller> others =
        List.of(node(4).ask(claim(0)), node(4).ask(claim(60_000).setZone("other")));

    // An answer names the sequencer, to which any request that is not yet on its way would go.
    List<Arrival> arrived = new ArrayList<>();
    do {
      arrived.add(arrivalAt(1));
    } while (!arrived.getLast().request.request().getZone().equals("other"));
    arrived.forEach(arrival -> arrival.caller.reply(RESULT));
    for (RecordingCaller caller : others) {
      assertThat(caller.await()).isEqualTo(RESULT);
    }
  }

  @Test
  void aBatchOfSmallTasksCountsAsWhatItTakesDecoded() throws Exception {
    node(4).close();
    nodes.set(3, new FakeNode(4, cluster, new MemoryPlan(8 << 20)));

    RecordingCaller first = node(4).ask(enqueue(1_000, 1));
    Arrival arrival = arrivalAt(1);

    assertThat(codeOf(node(4).ask(enqueue(1_000, 1)))).isEqualTo(ErrorCode.OVERLOADED);
    arrival.caller.reply(RESULT);
    assertThat(first.await()).isEqualTo(RESULT);
  }

  @Test
  @Tag("slow")
  void aLargeRequestAndItsLargeReplyGetThroughASlowLink() throws Exception {
    Address real = cluster.nodes().getFirst();
    List<Address> known = new ArrayList<>(cluster.nodes());
    known.set(0, new Address(real.host(), real.port() + 10));
    node(4).close();
    ClusterConfig detour =
        new ClusterConfig(
            cluster.id(),
            known,
            1,
            3,
            cluster.retryWindow(),
            cluster.keepFinished(),
            Protection.LOOPBACK);
    nodes.set(3, new FakeNode(4, detour, new MemoryPlan(2L << 30)));
    int seconds = 6;
    ByteString payload = ByteString.copyFrom(new byte[seconds * SlowWire.BYTES_PER_SECOND]);

    try (SlowWire _ = new SlowWire(known.getFirst(), real)) {
      RecordingCaller writer = node(4).ask(enqueue(seconds, SlowWire.BYTES_PER_SECOND));
      RecordingCaller reader = node(4).ask(claim(0));
      arrivalAt(1).caller.reply(RESULT);
      arrivalAt(1)
          .caller
          .reply(RESULT.toBuilder().setTask(TaskInfo.newBuilder().setPayload(payload)).build());

      assertThat(writer.await()).isEqualTo(RESULT);
      assertThat(reader.await().hasTask()).isTrue();
    }
  }

  private static Request.Builder enqueue(int tasks, int payloadBytes) {
    NewTask task =
        NewTask.newBuilder()
            .setPayload(ByteString.copyFromUtf8('"' + "a".repeat(payloadBytes) + '"'))
            .build();
    Enqueue.Builder enqueue =
        Enqueue.newBuilder().setQueue("pick").addAllTasks(Collections.nCopies(tasks, task));
    Request.Builder request = claim(0);
    return request.setWrite(request.getWrite().toBuilder().setEnqueue(enqueue));
  }

  private FakeNode node(int number) {
    return nodes.get(number - 1);
  }

  private Arrival arrivalAt(int node) throws InterruptedException {
    Arrival arrival = next(arrivals);
    assertThat(arrival.node).isEqualTo(node);
    return arrival;
  }

  private static ErrorCode codeOf(RecordingCaller caller) throws InterruptedException {
    return caller.await().getFailure().getCode();
  }

  private static ValidRequest valid(Request.Builder request) {
    try {
      return ValidRequest.of(
          request.setZone(request.getZone().isEmpty() ? "z" : request.getZone()).build());
    } catch (InvalidRequestException e) {
      throw new AssertionError(e);
    }
  }

  private static Request.Builder opening() {
    return Request.newBuilder().setOpenSession(OpenSession.newBuilder().setWorker("robot"));
  }

  private static Request.Builder claim(int waitMillis) {
    Write.Builder write = Write.newBuilder().setSession("s").setSeq(1).setWaitMs(waitMillis);
    return Request.newBuilder().setWrite(write.setClaim(Claim.newBuilder().addQueues("pick")));
  }
}
