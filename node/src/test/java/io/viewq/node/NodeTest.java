package io.viewq.node;

import static io.viewq.cluster.TestClusters.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewq.api.RecordingCaller;
import io.viewq.api.backend.Administration;
import io.viewq.api.backend.Backend;
import io.viewq.api.backend.RecoveryOrder;
import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.FirstSites;
import io.viewq.cluster.config.MemoryPlan;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.config.PastGroups;
import io.viewq.cluster.config.Sizing;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.group.detector.Health;
import io.viewq.group.log.Mark;
import io.viewq.node.directory.Founders;
import io.viewq.node.directory.FoundingRecord;
import io.viewq.node.directory.MapSeed;
import io.viewq.node.peer.TestPeers;
import io.viewq.protocol.Replies;
import io.viewq.protocol.Requests;
import io.viewq.protocol.Zones;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.service.Caller;
import io.viewq.state.validation.ValidRequest;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import io.viewq.storage.identity.SyncMark;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole nodes in one process, mostly four. The zone's group is on n1, n2 and n3. */
@Timeout(TestClusters.LIMIT_SECONDS * 2)
class NodeTest {
  private static final String ZONE = "bay";

  /** Well over what founding or moving a few empty groups takes. */
  private static final int AMPLE_MILLIS = 5_000;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final NavigableMap<Integer, Node> nodes = new TreeMap<>();
  private ClusterConfig cluster = TestClusters.cluster(4, 2, 3);

  @TempDir Path disks;

  @AfterEach
  void noNodeFailed() throws IOException {
    nodes.values().forEach(Node::close);
    for (int number = 1; number <= cluster.nodes().size() + 1; number++) {
      MappedWitness.delete(new Owner(cluster.name(), new NodeId(number)));
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void workSurvivesAStopACrashAndAnEmptyDisk() throws Exception {
    assertThat(Zones.groupOf(ZONE, cluster.groups())).isZero();
    for (int number = 1; number <= 4; number++) {
      start(number, "first");
    }
    awaitReady();
    String session = openSession(4);
    Reply first = decide(4, enqueue(session, 1));
    assertThat(first.hasEnqueued()).isTrue();

    nodes.remove(1).stop();
    assertThat(decide(4, enqueue(session, 2)).hasEnqueued()).isTrue();

    start(1, "second");
    awaitReady();
    nodes.remove(2).close();
    assertThat(decide(1, enqueue(session, 1)))
        .isEqualTo(first.toBuilder().setReplayed(true).build());
    assertThat(decide(3, countTasks()).getQueue().getReady()).isEqualTo(2);

    nodes.remove(3).close();
    while (send(4, countTasks()).getFailure().getCode() != ErrorCode.NO_QUORUM) {
      Thread.sleep(20);
    }
    assertThat(nodes.get(1).backend().isReady()).isFalse();

    start(2, "first");
    start(3, "first");
    awaitReady();
    assertThat(decide(2, countTasks()).getQueue().getReady()).isEqualTo(2);
  }

  @Test
  void readersOfAllZonesThatFindNoRoomAreRefusedUntilOthersLeave() throws Exception {
    cluster = TestClusters.cluster(1, 2, 1);
    start(1, "first");
    awaitReady();
    ReadEvents.Builder read = ReadEvents.newBuilder();
    List<RecordingCaller> readers = Stream.generate(RecordingCaller::new).limit(2_000).toList();
    String cursor = decide(1, Request.newBuilder().setReadEvents(read)).getEvents().getNext();
    ValidRequest waiting =
        ValidRequest.of(
            Request.newBuilder().setReadEvents(read.setAfter(cursor).setWaitMs(60_000)).build());

    for (RecordingCaller reader : readers) {
      nodes.get(1).backend().submit(waiting, reader);
    }

    assertThat(readers.getLast().await().getFailure().getCode()).isEqualTo(ErrorCode.OVERLOADED);
    Request brief = Requests.withWait(waiting.request(), 1);
    assertThat(decide(1, Requests.withWait(brief, 0).toBuilder()).hasEvents()).isTrue();
    readers.forEach(RecordingCaller::leave);
    assertThat(decide(1, brief.toBuilder()).hasEvents()).isTrue();
  }

  @Test
  void aRecoveryFromEmptyDisksServesAndRebuildsTheAbsentReplica() throws Exception {
    for (int number = 1; number <= 4; number++) {
      start(number, "first");
    }
    awaitReady();
    String lost = openSession(3);
    for (int seq = 1; seq <= 20; seq++) {
      decide(3, enqueue(lost, seq));
    }
    nodes.remove(3).stop();
    nodes.remove(2).close();
    nodes.remove(1).close();
    start(1, "second");
    start(2, "second");

    await("the operator's word", () -> recover(1, true).contains(0));
    assertThat(decide(1, enqueue(openSession(1), 1)).hasEnqueued()).isTrue();
    start(3, "first");
    awaitReady();
    nodes.remove(3).close();
    start(3, "first");
    awaitReady();

    assertThat(decide(3, countTasks()).getQueue().getReady()).isOne();
    assertThat(decide(3, enqueue(lost, 1)).getFailure().getCode())
        .isEqualTo(ErrorCode.SESSION_EXPIRED);
  }

  @Test
  void whatARecoveryOutranksIsSetAsideAndCanBePutBack() throws Exception {
    cluster = TestClusters.cluster(3, 1, 3);
    restartAllOn("first");
    awaitReady();
    String session = openSession(3);
    for (int seq = 1; seq <= 20; seq++) {
      decide(3, enqueue(session, seq));
    }
    await("the map", () -> Files.exists(disks.resolve("first1/map")));
    Files.copy(
        disks.resolve("first1/map"),
        Files.createDirectory(disks.resolve("second1")).resolve("map"));
    restartAllOn("second");
    nodes.remove(3).close();
    await("the operator's word", () -> recover(1, true).contains(0));
    assertThat(decide(1, countTasks()).getQueue().getReady()).isZero();

    MappedWitness.delete(new Owner(cluster.name(), new NodeId(3)));
    start(3, "first");
    awaitReady();
    assertThat(decide(3, countTasks()).getQueue().getReady()).isZero();

    nodes.values().forEach(Node::close);
    Files.move(disks.resolve("first3/set-aside/1"), disks.resolve("third3"));
    MappedWitness.delete(new Owner(cluster.name(), new NodeId(3)));
    nodes.clear();
    restartAllOn("third");
    await("word of the copy", () -> waitsFor(1, "a copy that may lack some"));
    Set<Integer> recovering = new HashSet<>();
    await(
        "the operator's word, for the directory too",
        () -> {
          recovering.addAll(recover(3, false));
          return recovering.containsAll(List.of(0, cluster.directory()));
        });
    assertThat(decide(1, countTasks()).getQueue().getReady()).isEqualTo(20);
  }

  @Test
  @Tag("slow")
  void aStopEndsThoughAThreadWaitsForADiskForEver() throws Exception {
    cluster = TestClusters.cluster(1, 1, 1);
    // Opening a pipe for writing waits for a reader, as a write would for a disk that has stalled.
    Path pipe = Files.createDirectory(disks.resolve("first-home1")).resolve(SyncMark.FILE);
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    start(1, "first");
    awaitReady();

    Thread stopping = Thread.ofPlatform().start(nodes.remove(1)::stop);
    try {
      assertThat(stopping.join(Duration.ofSeconds(TestClusters.LIMIT_SECONDS))).isTrue();
    } finally {
      try (FileChannel _ = FileChannel.open(pipe, READ, WRITE)) {
        Files.delete(pipe);
      }
      await(
          "its parts to close",
          () ->
              Thread.getAllStackTraces().keySet().stream()
                  .noneMatch(thread -> thread.getName().equals("close")));
    }
  }

  @Test
  void aDrainedNodeDropsItsReplicasAndGetsThemBack() throws Exception {
    for (int number = 1; number <= 4; number++) {
      start(number, "first");
    }
    awaitReady();
    String session = openSession(1);
    decide(1, enqueue(session, 1));

    change(new MapChange.Drain(List.of(new NodeId(1))));
    await("n1 to be empty", () -> nodes.get(1).backend().replicas().join().isEmpty());
    decide(1, enqueue(session, 2));
    change(new MapChange.Undrain(List.of(new NodeId(1))));
    change(new MapChange.Drain(List.of(new NodeId(2))));
    await("n2 to be empty", () -> nodes.get(2).backend().replicas().join().isEmpty());
    awaitReady();

    assertThat(decide(1, countTasks()).getQueue().getReady()).isEqualTo(2);
  }

  @Test
  void foundersThatWereDrainedAndWipedDoNotFoundTheGroupAgain() throws Exception {
    cluster = TestClusters.cluster(6, 1, 3);
    for (int number = 1; number <= 6; number++) {
      start(number, "first");
    }
    awaitReady();
    decide(1, enqueue(openSession(1), 1));
    change(new MapChange.Drain(List.of(new NodeId(1), new NodeId(2), new NodeId(3))));
    await("the moves", () -> map(4).hasMoved() && map(4).isSettled());
    // With the others down, nobody brings the founders the map.
    for (int number = 1; number <= 6; number++) {
      nodes.remove(number).close();
    }
    for (int number = 1; number <= 3; number++) {
      start(number, "second");
    }

    await("n1 to decide", () -> nodes.get(1).backend().isReady() || waitsFor(1, "the directory"));
    assertThat(send(1, countTasks()).getFailure().getCode()).isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(nodes.get(1).backend().isReady()).isFalse();

    for (int number = 4; number <= 6; number++) {
      start(number, "first");
    }
    assertThat(decide(1, countTasks()).getQueue().getReady()).isOne();
  }

  /** Its configuration names nobody else, so no roll call can help it. */
  @Test
  void theOnlyFounderDoesNotFoundTheGroupAgainOnceThatHasMovedAway() throws Exception {
    cluster = TestClusters.cluster(1, 1, 1);
    start(1, "first");
    awaitReady();
    decide(1, enqueue(openSession(1), 1));
    Address address = new Address("127.0.0.9", cluster.nodes().getFirst().port());
    change(new MapChange.Add(List.of(new MapChange.Newcomer(address, ""))));
    NodeConfig added =
        nodes.get(1).backend().administration().map().configAt(address, Founders.of(cluster));
    start(added, "first", "first");
    change(new MapChange.Drain(List.of(new NodeId(1))));
    await("the moves", () -> map(1).groupsOf(new NodeId(1)).isEmpty());
    nodes.remove(1).close();
    nodes.remove(2).close();

    start(new NodeConfig(new NodeId(1), cluster), "first", "second");

    assertThat(send(1, countTasks()).getFailure().getCode()).isEqualTo(ErrorCode.NO_QUORUM);
    start(added, "first", "first");
    assertThat(decide(1, countTasks()).getQueue().getReady()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("slow")
  void firstNodesThatAreInstalledAnewFoundNothingWhileTheClusterRunsElsewhere(boolean isRemoved)
      throws Exception {
    moveAwayFromTheOnlyFounder(isRemoved);

    start(1, "second");

    long endNanos = System.nanoTime() + MILLISECONDS.toNanos(AMPLE_MILLIS);
    while (System.nanoTime() - endNanos < 0) {
      assertThat(send(1, countTasks()))
          .matches(reply -> reply.hasFailure() || reply.getQueue().getReady() == 1);
      Thread.sleep(20);
    }
    assertThat(decide(2, countTasks()).getQueue().getReady()).isOne();
  }

  @Test
  @Tag("slow")
  void aFirstNodeThatWasInstalledAnewRemembersTheClustersCall() throws Exception {
    moveAwayFromTheOnlyFounder(/* isRemoved= */ true);
    start(1, "second");
    await("the call", () -> directoryWaitsFor(1, "not new"));
    Path record = disks.resolve("second-home1").resolve(FoundingRecord.NAME);
    await("the record", () -> contentOf(record).contains("groups = [1]"));
    nodes.remove(2).close();
    nodes.remove(1).close();
    MappedWitness.delete(new Owner(cluster.name(), new NodeId(1)));

    start(1, "second");

    await(
        "n1 to decide", () -> nodes.get(1).backend().isReady() || directoryWaitsFor(1, "not new"));
    assertThat(nodes.get(1).backend().isReady()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("slow")
  void anOutdatedSeedStartsNoGroupEmpty(boolean isWritable) throws Exception {
    drainBehindAnOutdatedSeed();
    if (!isWritable) {
      Files.createDirectory(disks.resolve("first-home1").resolve(FoundingRecord.NAME + ".new"));
    }

    start(new NodeConfig(new NodeId(1), cluster), "first", "empty");
    await("n1 to wait", () -> waitsFor(1, "viewq recover --start-empty"));

    assertThat(recover(1, true)).isEmpty();
    assertThat(recoverAmong(List.of(0, 1, 2, 3, cluster.directory()))).isEmpty();
  }

  @Test
  @Tag("slow")
  void aSeedFromMidMoveStartsNoGroupEmptyThatHasMoved() throws Exception {
    cluster = TestClusters.cluster(1, 8, 1);
    start(1, "first");
    await("all to be founded", () -> map(1).groups().stream().allMatch(Placement::founded));
    Address first = cluster.nodes().getFirst();
    Address address = new Address(first.host(), first.port() + 10);
    change(new MapChange.Add(List.of(new MapChange.Newcomer(address, ""))));
    NodeConfig heir =
        nodes.get(1).backend().administration().map().configAt(address, Founders.of(cluster));
    Topology begun = map(1);
    List<Integer> moving =
        IntStream.range(0, 8).filter(it -> begun.group(it).movesLeft() > 0).boxed().toList();
    assertThat(moving).isNotEmpty();
    start(heir, "first", "first");
    await("the moves", () -> map(2).hasMoved() && map(2).isSettled());
    nodes.remove(1).close();
    nodes.remove(2).close();
    Path home = Files.createDirectories(disks.resolve("second-home1"));
    new MapSeed(home, cluster.name()).write(begun);

    start(1, "second");
    await("n1 to wait", () -> waitsFor(1, "viewq recover --start-empty"));
    assertThat(recover(1, true)).isEmpty();
    assertThat(recoverAmong(moving)).isEmpty();

    start(heir, "first", "first");
    List<Integer> emptied = new ArrayList<>();
    await(
        "the groups that stayed to begin again",
        () -> {
          emptied.addAll(recover(1, true));
          return nodes.get(1).backend().isReady();
        });
    assertThat(emptied).isNotEmpty().doesNotContainAnyElementsOf(moving);
  }

  private List<Integer> recoverAmong(List<Integer> groups) {
    Map<Integer, Mark> ends = groups.stream().collect(toMap(group -> group, _ -> Mark.ORIGIN));
    RecoveryOrder order = new RecoveryOrder(Optional.of(ends), /* mayStartEmpty= */ true);
    return nodes.get(1).backend().recover(order).join().groups();
  }

  /** Leaves both nodes stopped, and n1 with the seed that it had before its groups moved to n2. */
  private void drainBehindAnOutdatedSeed() throws Exception {
    cluster = TestClusters.cluster(2, 4, 1);
    restartAllOn("first");
    await("all to be founded", () -> map(1).groups().stream().allMatch(Placement::founded));
    Topology unmoved = map(1);
    change(new MapChange.Drain(List.of(new NodeId(1))));
    await("the moves", () -> map(2).hasMoved() && map(2).isSettled());
    nodes.remove(1).close();
    nodes.remove(2).close();
    new MapSeed(disks.resolve("first-home1"), cluster.name()).write(unmoved);
  }

  private void moveAwayFromTheOnlyFounder(boolean isRemoved) throws Exception {
    cluster = TestClusters.cluster(1, 1, 1);
    start(1, "first");
    decide(1, enqueue(openSession(1), 1));
    Address first = cluster.nodes().getFirst();
    Address address = new Address(first.host(), first.port() + 10);
    change(new MapChange.Add(List.of(new MapChange.Newcomer(address, ""))));
    start(
        nodes.get(1).backend().administration().map().configAt(address, Founders.of(cluster)),
        "first",
        "first");
    List<NodeId> founder = List.of(new NodeId(1));
    change(isRemoved ? new MapChange.Remove(founder) : new MapChange.Drain(founder));
    await("the moves", () -> map(2).isSettled() && !map(2).ring().contains(new NodeId(1)));
    nodes.remove(1).close();
  }

  @Test
  void aGroupThatLostAllItsDisksWaitsRatherThanStartEmpty() throws Exception {
    cluster = TestClusters.cluster(3, 3, 1);
    for (int number = 1; number <= 3; number++) {
      start(number, "first");
    }
    await("all to be founded", () -> map(1).groups().stream().allMatch(Placement::founded));
    int lost = map(1).directoryReplicas().getFirst().number() % 3 + 1;
    nodes.remove(lost).close();

    start(lost, "second");

    await("it to decide", () -> nodes.get(lost).backend().isReady() || waitsFor(lost, "not new"));
    assertThat(nodes.get(lost).backend().isReady()).isFalse();
  }

  @Test
  void aClusterOnWrongPathsWaitsAndItsRealDisksStillWork() throws Exception {
    restartAllOn("first");
    awaitReady();
    decide(1, enqueue(openSession(1), 1));

    for (int slip = 0; slip < 2; slip++) {
      restartAllOn("wrong");
      await("n1 to decide", () -> nodes.get(1).backend().isReady() || waitsFor(1, "--data"));
      assertThat(send(1, countTasks()).getFailure().getCode()).isEqualTo(ErrorCode.NO_QUORUM);

      restartAllOn("first");
      assertThat(decide(1, countTasks()).getQueue().getReady()).isOne();
    }
    assertThat(disks.resolve("first1/set-aside")).doesNotExist();
    assertThat(disks.resolve("wrong1/set-aside")).doesNotExist();
  }

  @Test
  @Tag("slow")
  void aNodeOnAWrongPathTakesNoGroupsOnlyCopy() throws Exception {
    cluster = TestClusters.cluster(2, 2, 1);
    restartAllOn("first");
    await("all to be founded", () -> map(1).groups().stream().allMatch(Placement::founded));
    NodeId keeper = map(1).directoryReplicas().getFirst();
    NodeConfig other = new NodeConfig(new NodeId(3 - keeper.number()), cluster);
    List<Integer> kept = map(1).groupsOf(keeper);
    nodes.remove(other.self().number()).close();
    change(new MapChange.Drain(List.of(keeper)));

    start(other, "first", "wrong");
    Thread.sleep(AMPLE_MILLIS);
    assertThat(map(keeper.number()).groupsOf(keeper)).isEqualTo(kept);

    nodes.remove(other.self().number()).close();
    start(other, "first", "first");
    await("the moves", () -> map(other.self().number()).groupsOf(keeper).isEmpty());
    awaitReady();
  }

  @ParameterizedTest
  @ValueSource(strings = {"groups", "retry_window", "keep_finished"})
  void aChangedSettingIsAMistakeThatLosesNothing(String setting) throws Exception {
    cluster = TestClusters.cluster(1, 1, 1);
    restartAllOn("first");
    decide(1, enqueue(openSession(1), 1));
    nodes.remove(1).stop();
    Duration other = Duration.ofHours(1);
    ClusterConfig changed =
        new ClusterConfig(
            cluster.id(),
            cluster.nodes(),
            setting.equals("groups") ? 2 : 1,
            1,
            setting.equals("retry_window") ? other : cluster.retryWindow(),
            setting.equals("keep_finished") ? other : cluster.keepFinished(),
            cluster.protection());

    assertThatThrownBy(() -> start(new NodeConfig(new NodeId(1), changed), "first", "first"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(setting);

    restartAllOn("first");
    assertThat(decide(1, countTasks()).getQueue().getReady()).isOne();
  }

  @Test
  @Tag("slow")
  void aStalledNodeReportsNoReplicaReady() throws Exception {
    cluster = TestClusters.cluster(1, 1, 1);
    restartAllOn("first");
    awaitReady();
    Backend backend = nodes.get(1).backend();
    CompletableFuture<Void> thaw = new CompletableFuture<>();
    Caller frozen =
        new Caller() {
          @Override
          public void reply(Reply reply) {
            thaw.join(); // It holds an apply thread up.
          }

          @Override
          public boolean isGone() {
            return false;
          }
        };

    try {
      backend.submit(ValidRequest.of(countTasks().setZone(ZONE).build()), frozen);
      await("the stall to show", () -> !backend.isReady());

      assertThat(waitsFor(1, "stalled")).isTrue();
      assertThat(directoryWaitsFor(1, "stalled")).isTrue();
    } finally {
      thaw.complete(null);
    }
    await("the stall to end", () -> !waitsFor(1, "stalled"));
    assertThat(backend.findTrouble().join()).get().asString().contains("stalled in the last");
  }

  @Test
  void aCheckupMakesAnIdleDiskSync() throws Exception {
    cluster = TestClusters.cluster(4, 1, 1);
    Topology first = Topology.of(cluster);
    NodeId idle =
        cluster.names().stream()
            .filter(node -> first.groupsOf(node).isEmpty())
            .findFirst()
            .orElseThrow();
    start(idle.number(), "first");
    Backend backend = nodes.get(idle.number()).backend();
    long before = syncsAt(idle);

    await("a clean bill", () -> backend.findTrouble().join().isEmpty());

    assertThat(syncsAt(idle)).isGreaterThan(before);
  }

  @Test
  void aNodeNamesTheNeighboursThatItCannotReach() throws Exception {
    cluster = TestClusters.cluster(3, 1, 3);
    restartAllOn("first");
    awaitReady();
    Backend backend = nodes.get(1).backend();
    await("all to be trusted", () -> backend.suspected().isEmpty());

    nodes.remove(3).close();

    await("n3 to be suspected", () -> backend.suspected().equals(List.of(new NodeId(3))));
  }

  private long syncsAt(NodeId node) throws IOException {
    String name = "viewq_log_syncs_total ";
    String line = metrics(node).lines().filter(it -> it.startsWith(name)).findFirst().orElseThrow();
    return (long) Double.parseDouble(line.substring(name.length()));
  }

  @Test
  void theTimerOfDeadlinesHasItsThreadBeforeTheFirstRequest() throws Exception {
    Set<Thread> before = Thread.getAllStackTraces().keySet();

    start(1, "first");

    assertThat(Thread.getAllStackTraces().keySet())
        .anyMatch(thread -> thread.getName().startsWith("deadlines") && !before.contains(thread));
  }

  @Test
  void aMetricShowsDataThatWasSetAside() throws Exception {
    cluster = TestClusters.cluster(1, 1, 1);
    restartAllOn("first");
    assertThat(metrics()).contains("viewq_data_set_aside 0");
    Files.createFile(disks.resolve("first1/damaged"));

    restartAllOn("first");

    assertThat(metrics()).contains("viewq_data_set_aside 1");
  }

  @Test
  void anOperatorCanBeginAgainOnEmptyDisksOnlyWhileSomeDataDirectoryHasTheMap() throws Exception {
    cluster = TestClusters.cluster(2, 1, 1);
    restartAllOn("first");
    decide(1, enqueue(openSession(1), 1));
    await("n2 to save the map", () -> Files.exists(disks.resolve("first2/map")));
    nodes.remove(1).close();
    nodes.remove(2).close();
    start(new NodeConfig(new NodeId(1), cluster), "first", "second");
    await("n1 to wait", () -> waitsFor(1, "viewq recover --start-empty"));
    assertThat(recover(1, true)).isEmpty();

    start(2, "first");
    await("n1 to save the map", () -> Files.exists(disks.resolve("second1/map")));
    assertThat(recover(1, false)).isEmpty();
    await("the operator's word", () -> recover(1, true).contains(0));

    assertThat(decide(1, countTasks()).getQueue().getReady()).isZero();
    await("a map", () -> map(1).groups().stream().allMatch(Placement::founded));
  }

  /** It has neither a witness nor a record, as after an upgrade and a reboot. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClusterOfAnEarlierReleaseFoundsNothingAtAnyStartOnAWrongPath(boolean restored)
      throws Exception {
    cluster = TestClusters.cluster(1, 1, 1);
    restartAllOn("first");
    decide(1, enqueue(openSession(1), 1));
    nodes.remove(1).stop();
    Files.delete(disks.resolve("first-home1").resolve(FoundingRecord.NAME));
    cluster =
        TestClusters.withOrigin(
            cluster,
            new Origin.Founding(
                List.of(),
                FirstSites.NONE,
                restored,
                0,
                /* mayHaveServed= */ true,
                PastGroups.NONE,
                2));

    for (int slip = 0; slip < 2; slip++) {
      MappedWitness.delete(new Owner(cluster.name(), new NodeId(1)));
      restartAllOn("wrong");
      await("n1 to decide", () -> map(1).isPublished() || directoryWaitsFor(1, "--data"));
      assertThat(map(1).isPublished()).isFalse();
      assertThat(send(1, countTasks()).getFailure().getCode()).isEqualTo(ErrorCode.NO_QUORUM);
      nodes.remove(1).close();
    }

    restartAllOn("first");
    assertThat(decide(1, countTasks()).getQueue().getReady()).isOne();
  }

  /** If it did, and its host were then installed anew, it would be founded again, empty. */
  @Test
  void aNewGroupAnswersNobodyUntilTheDirectoryKnowsOfItsFounding() throws Exception {
    cluster = TestClusters.cluster(2, 2, 1);
    int keeper = Topology.of(cluster).directoryReplicas().getFirst().number();
    int other = 3 - keeper;
    // This holds the founding back until the directory has allowed it, and is down.
    Path obstacle =
        Files.createDirectories(disks.resolve("first-home" + other, FoundingRecord.NAME + ".new"));
    start(keeper, "first");
    start(other, "first");
    await("the keeper's group", () -> map(other).dataGroups().anyMatch(map(other)::showsFounded));
    nodes.remove(keeper).close();

    Files.delete(obstacle);
    Thread.sleep(AMPLE_MILLIS);

    assertThat(nodes.get(other).backend().isServing()).isFalse();
    start(keeper, "first");
    awaitReady();
  }

  @Test
  void aNodeThatCannotKeepItsRecordFoundsNothingButServesWhatIsFounded() throws Exception {
    cluster = TestClusters.cluster(1, 1, 1);
    Path record = disks.resolve("first-home1").resolve(FoundingRecord.NAME);
    // Permissions would not stop root, but a directory in the draft's place does.
    Path obstacle = Files.createDirectories(Path.of(record + ".new"));
    restartAllOn("first");
    await("n1 to decide", () -> nodes.get(1).backend().isReady() || waitsFor(1, "writable"));
    assertThat(nodes.get(1).backend().isReady()).isFalse();

    Files.delete(obstacle);
    decide(1, enqueue(openSession(1), 1));
    nodes.remove(1).close();
    Files.delete(record);
    Files.createDirectory(obstacle);
    restartAllOn("first");
    assertThat(decide(1, countTasks()).getQueue().getReady()).isOne();

    Files.delete(obstacle);
    await("the record", () -> Files.exists(record));
    assertThat(record).content().contains("groups = [0, 1]");
  }

  @Test
  void enqueuesAloneAreHeldBackWhileAnotherReplicasLogIsCrowded() throws Exception {
    for (int number = 1; number <= 4; number++) {
      start(number, "first");
    }
    awaitReady();
    String session = openSession(1);
    nodes.remove(3).stop();

    List<NodeId> peers = List.of(new NodeId(1), new NodeId(2));
    try (HollowNode three = new HollowNode(TestPeers.identity(cluster, 3), peers, failures::add)) {
      three.report(new Health(/* stuck= */ false, /* diskLow= */ false, /* logCrowded= */ true));
      int seq = 1;
      while (send(1, enqueue(session, seq)).getFailure().getCode() != ErrorCode.OVERLOADED) {
        seq++;
      }
      assertThat(decide(1, countTasks()).hasQueue()).isTrue();

      three.report(new Health(/* stuck= */ false, /* diskLow= */ false, /* logCrowded= */ false));
      assertThat(decide(1, enqueue(session, seq)).hasEnqueued()).isTrue();
    }
  }

  @Test
  void aNodeThatCannotHaveItsPortSaysSoAndLetsGoOfTheRest() throws Exception {
    NodeConfig config = new NodeConfig(new NodeId(1), cluster);
    try (ServerSocket squatter = new ServerSocket()) {
      squatter.bind(config.local(config.address().port()));
      assertThatThrownBy(() -> start(1, "first"))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("17400");
    }
    start(1, "first");
  }

  @Test
  @Tag("slow")
  void requestsAreAnsweredWhileTheirApplyThreadIsBlocked() throws Exception {
    cluster = TestClusters.cluster(1, 1, 1);
    start(1, "first");
    awaitReady();
    String session = openSession(1);
    Backend backend = nodes.get(1).backend();
    Request.Builder claim = enqueue(session, 1).setZone(ZONE);
    claim.setWrite(
        claim.getWrite().toBuilder()
            .setWaitMs(1_000)
            .setClaim(Claim.newBuilder().addQueues("empty")));
    RecordingCaller waiting = new RecordingCaller();
    CompletableFuture<Void> blocked = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    Caller blocker =
        new Caller() {
          @Override
          public void reply(Reply reply) {
            blocked.complete(null);
            released.join();
          }

          @Override
          public boolean isGone() {
            return false;
          }
        };

    try {
      backend.submit(ValidRequest.of(claim.build()), waiting);
      backend.submit(ValidRequest.of(countTasks().setZone(ZONE).build()), blocker);
      blocked.join();

      assertThat(send(1, enqueue(session, 2)).getFailure().getCode())
          .isEqualTo(ErrorCode.OVERLOADED);
      assertThat(waiting.await().getFailure().getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    } finally {
      released.complete(null);
    }

    assertThat(decide(1, enqueue(session, 3)).hasEnqueued()).isTrue();
    assertThat(decide(1, countTasks()).getQueue().getReady()).isEqualTo(1);
  }

  @Test
  void aStoppedGroupDoesNotTakeTheServingOnesFromBehindALoadBalancer() throws Exception {
    cluster = TestClusters.cluster(4, 4, 3);
    for (int number = 1; number <= 4; number++) {
      start(number, "first");
    }
    awaitReady();

    nodes.remove(3).close();
    nodes.remove(4).close();
    await("a group to stop", () -> statusOf("/ready") == 503);
    await("another to serve", () -> statusOf("/serving") == 200);

    nodes.remove(2).close();
    await("all to stop", () -> statusOf("/serving") == 503);
  }

  @Test
  @Tag("slow")
  void aNodeWithoutASeatServesOnlyWhileItReachesAGroup() throws Exception {
    cluster = TestClusters.cluster(4, 1, 3);
    for (int number = 1; number <= 4; number++) {
      start(number, "first");
    }
    awaitReady();
    change(new MapChange.Drain(List.of(new NodeId(1))));
    await("the moves", () -> map(1).groupsOf(new NodeId(1)).isEmpty());

    nodes.remove(2).close();
    nodes.remove(3).close();
    await("it to leave the balancer", () -> statusOf("/serving") == 503);

    start(2, "first");
    start(3, "first");
    await("it to return", () -> statusOf("/serving") == 200);
  }

  @Test
  @Tag("slow")
  void groupsWithoutAMajorityKeepNoOthersFromANewNode() throws Exception {
    cluster = TestClusters.cluster(5, 15, 3);
    for (int number = 1; number <= 5; number++) {
      start(number, "first");
    }
    awaitReady();
    await("all foundings", () -> map(1).groups().stream().allMatch(Placement::founded));
    Topology before = map(1);
    List<Integer> serving =
        before.groupsOf(new NodeId(5)).stream()
            .filter(group -> !before.replicasOf(group).contains(new NodeId(4)))
            .toList();
    assertThat(serving).isNotEmpty();
    nodes.remove(4).close();
    nodes.remove(5).close();

    Address address = new Address(cluster.nodes().getLast().host(), 18_400);
    change(new MapChange.Replace(new NodeId(5), address));
    NodeConfig heir = MapPage.of(cluster, map(3)).configAt(address, Optional.empty());
    start(heir, "first", "first");

    await(
        "the groups that serve to be rebuilt",
        () -> serving.stream().allMatch(group -> map(1).group(group).hasArrived()));
    start(4, "first");
    await("the others to follow", () -> map(1).isSettled());
  }

  private static String contentOf(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int statusOf(String path) {
    try {
      URI page = URI.create("http://" + cluster.nodes().getFirst() + path);
      return ((HttpURLConnection) page.toURL().openConnection()).getResponseCode();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Another disk is a host that is installed afresh: nothing is left of its directory either. */
  private void start(int number, String disk) throws IOException {
    start(new NodeConfig(new NodeId(number), cluster), disk, disk);
  }

  /** The nodes keep their own directories, and only their data path may change. */
  private void restartAllOn(String disk) throws IOException {
    nodes.values().forEach(Node::close);
    for (int number = 1; number <= cluster.nodes().size(); number++) {
      start(new NodeConfig(new NodeId(number), cluster), "first", disk);
    }
  }

  private void start(NodeConfig config, String home, String disk) throws IOException {
    int number = config.self().number();
    start(config, disks.resolve(home + "-home" + number), disks.resolve(disk + number));
  }

  private void start(NodeConfig config, Path home, Path data) throws IOException {
    nodes.put(
        config.self().number(),
        Node.start(
            config,
            new NodePlaces(home, home, data),
            new Sizing(2, 1, 1, new MemoryPlan(32 << 20)),
            failures::add));
  }

  private List<Integer> recover(int node, boolean mayStartEmpty) {
    RecoveryOrder order = new RecoveryOrder(Optional.empty(), mayStartEmpty);
    return nodes.get(node).backend().recover(order).join().groups();
  }

  private String metrics() throws IOException {
    return metrics(new NodeId(1));
  }

  private String metrics(NodeId node) throws IOException {
    URI page = URI.create("http://" + cluster.addressOf(node) + "/metrics");
    try (InputStream in = page.toURL().openStream()) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private Topology map(int node) {
    return nodes.get(node).backend().administration().map().map();
  }

  private void change(MapChange change) throws InterruptedException {
    Administration administration = nodes.lastEntry().getValue().backend().administration();
    await(
        "the change",
        () ->
            administration.propose(Proposal.of(change)).join() instanceof ProposalResult.Accepted);
  }

  private boolean waitsFor(int node, String what) {
    return nodes.get(node).backend().replicas().join().stream()
        .anyMatch(replica -> replica.status().waitingFor().contains(what));
  }

  private boolean directoryWaitsFor(int node, String what) {
    return nodes.get(node).backend().administration().replica().join().stream()
        .anyMatch(replica -> replica.status().waitingFor().contains(what));
  }

  private void awaitReady() throws InterruptedException {
    await("ready", () -> nodes.values().stream().allMatch(node -> node.backend().isReady()));
  }

  private String openSession(int node) throws Exception {
    OpenSession open = OpenSession.newBuilder().setWorker("w").setKey("k").build();
    return decide(node, Request.newBuilder().setOpenSession(open)).getSessionOpened().getSession();
  }

  /** Repeats a request, as a client would, until it has a final answer. */
  private Reply decide(int node, Request.Builder request) throws Exception {
    Reply reply = send(node, request);
    while (Replies.asksForRetry(reply.getFailure().getCode())) {
      Thread.sleep(20);
      reply = send(node, request);
    }
    return reply;
  }

  private Reply send(int node, Request.Builder request) throws Exception {
    RecordingCaller caller = new RecordingCaller();
    request.setZone(request.hasReadEvents() ? "" : ZONE);
    nodes.get(node).backend().submit(ValidRequest.of(request.build()), caller);
    return caller.await();
  }

  private static Request.Builder enqueue(String session, long seq) {
    NewTask task = NewTask.newBuilder().setPayload(ByteString.copyFromUtf8("1")).build();
    Enqueue enqueue = Enqueue.newBuilder().setQueue("pick").addTasks(task).build();
    return Request.newBuilder()
        .setWrite(Write.newBuilder().setSession(session).setSeq(seq).setEnqueue(enqueue));
  }

  private static Request.Builder countTasks() {
    return Request.newBuilder().setGetQueue(GetQueue.newBuilder().setQueue("pick"));
  }
}
