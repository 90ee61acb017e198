package io.viewq.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.client.FakeNode.Received;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.protocol.wire.Site;
import io.viewq.protocol.wire.Write;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Holds the client to the table of moves, which the Python client's tests also read. */
class MovesTest {
  /** Each row waits some seconds for the client's timers, so all run at once. */
  @TestFactory
  Stream<DynamicTest> everyRow() throws IOException {
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try (InputStream table = Objects.requireNonNull(getClass().getResourceAsStream("/moves.csv"))) {
      // All nodes listen before any is killed, or another row's could get a dead one's port.
      Map<String, FakeCluster> clusters = new LinkedHashMap<>();
      new String(table.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .forEach(line -> clusters.put(line, new FakeCluster(MovingSite.HOST)));
      assertThat(clusters).isNotEmpty();
      long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(100);
      List<DynamicTest> rows = new ArrayList<>();
      clusters.forEach(
          (line, cluster) -> {
            Future<Void> run = threads.submit(() -> play(line.split(", ", -1), cluster));
            rows.add(
                DynamicTest.dynamicTest(
                    line, () -> run.get(deadline - System.nanoTime(), TimeUnit.NANOSECONDS)));
          });
      return rows.stream().onClose(threads::shutdownNow);
    }
  }

  private static Void play(String[] row, FakeCluster cluster) throws InterruptedException {
    try (MovingSite site = new MovingSite(cluster, row[2])) {
      site.move(/* isPromotion= */ row[0].equals("promotion"));
      site.loseOldNodes(row[1]);
      site.callUntilTheHostAnswers();
      if (row[1].equals("returning")) {
        site.pauseTheHostBesideTheOldSide();
      }
    }
    return null;
  }

  /** The site {@code dock} has nodes 1 to 3, and its standby is on node 4. */
  private static final class MovingSite implements AutoCloseable {
    private static final int GROUP = 2;
    private static final int HOST = 4;
    private static final List<Integer> HOME = List.of(1, 2, 3);
    private static final Duration SHORT = Duration.ofMillis(500);

    private final FakeCluster cluster;
    private final AtomicInteger callsAtHome = new AtomicInteger();
    private final String caller;
    private final ViewqClient client;
    private final Session session;
    private volatile boolean homeHasMajority = true;

    MovingSite(FakeCluster cluster, String caller) {
      this.cluster = cluster;
      this.caller = caller;
      cluster.identify("c");
      cluster.edit(
          map ->
              map.setGroups(0, GroupPlacement.newBuilder().addReplicas(HOST))
                  .addSites(
                      Site.newBuilder()
                          .setName("dock")
                          .addAllNodes(HOME)
                          .setFirstGroup(GROUP)
                          .addGroups(
                              GroupPlacement.newBuilder()
                                  .addAllReplicas(HOME)
                                  .addStandbyNodes(map.getNodes(HOST - 1)))));
      cluster.answersOpenings = false;
      cluster.script = this::answer;
      List<String> given = HOME.stream().map(it -> cluster.node(it).address()).toList();
      client = cluster.client(given).minHedgeDelay(Duration.ofMillis(200)).build();
      session = client.zone("dock").openSession("robot").run();
    }

    void move(boolean isPromotion) {
      if (isPromotion) {
        HOME.forEach(cluster::cutOff);
      }
      cluster.edit(
          map -> {
            GroupPlacement.Builder atHost = GroupPlacement.newBuilder().addReplicas(HOST);
            map.setVersion(2).setSites(0, map.getSites(0).toBuilder().setGroups(0, atHost));
            return isPromotion ? map.putPromotions(GROUP, 2) : map;
          });
      if (!isPromotion) {
        assertThat(client.describeCluster().run())
            .extracting(ClusterMap::getVersion, ClusterMap::getNode)
            .startsWith(2L)
            .doesNotContain(HOST);
      }
    }

    void loseOldNodes(String how) {
      homeHasMajority = false;
      switch (how) {
        case "silent" -> HOME.forEach(node -> cluster.node(node).silent = true);
        case "refusing" -> HOME.forEach(node -> cluster.node(node).kill());
        case "survivor" -> List.of(2, 3).forEach(node -> cluster.node(node).kill());
        case "returning" -> {}
        default -> throw new IllegalArgumentException(how);
      }
    }

    void callUntilTheHostAnswers() throws InterruptedException {
      while (true) {
        try {
          Reply reply = (caller.equals("reads") ? call().deadline(SHORT) : call()).run();
          if (reply.getEvents().getUnavailableGroupsCount() == 0) {
            assertThat(reply.getPosition()).isEqualTo(HOST);
            return;
          }
        } catch (NoAnswerException e) {
          assertThat(caller).isEqualTo("reads");
        }
        Thread.sleep(SHORT);
      }
    }

    void pauseTheHostBesideTheOldSide() throws InterruptedException {
      homeHasMajority = true;
      callsAtHome.set(0);
      cluster.node(HOST).silent = true;
      assertThatThrownBy(call().deadline(Duration.ofSeconds(5))::run)
          .isInstanceOf(NoAnswerException.class);

      cluster.node(HOST).silent = false;
      cluster.node(HOST).hangUpAll();
      callUntilTheHostAnswers();
      assertThat(callsAtHome).hasValue(0);
    }

    private Call<Reply> call() {
      Enqueue.Builder enqueue =
          Enqueue.newBuilder().setQueue("q").addTasks(NewTask.newBuilder().setId("t"));
      return switch (caller) {
        case "write" -> session.cancel("t").wholeReply();
        case "sessionless" ->
            client.call(
                Request.newBuilder()
                    .setZone("dock")
                    .setWrite(Write.newBuilder().setEnqueue(enqueue))
                    .build());
        case "open" -> session.zone().openSession("robot").wholeReply();
        case "reads" -> session.zone().queues().wholeReply();
        case "feed" ->
            client.events(ReadEvents.newBuilder().setZonePrefix("dock-").build()).wholeReply();
        default -> throw new IllegalArgumentException(caller);
      };
    }

    private void answer(Received copy) {
      Request request = copy.request();
      if (copy.node().silent || request.hasDescribeCluster() || request.hasAbandon()) {
        return;
      }
      Reply.Builder reply = Reply.newBuilder().setPosition(copy.node().number);
      if (copy.node().number == HOST || homeHasMajority) {
        callsAtHome.addAndGet(copy.node().number == HOST ? 0 : 1);
        copy.answer(
            request.hasOpenSession()
                ? reply.setSessionOpened(SessionOpened.newBuilder().setSession("s"))
                : reply);
      } else if (request.hasReadEvents()) {
        copy.answer(reply.setEvents(EventPage.newBuilder().addUnavailableGroups(GROUP)));
      } else {
        copy.refuse(ErrorCode.NO_QUORUM);
      }
    }

    @Override
    public void close() {
      client.close();
      cluster.close();
    }
  }
}
