package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.viewq.protocol.Framing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes that have all restarted, and are too busy with a fleet's handshakes to answer yet. */
class ReturningNodesTest extends ScriptedTest {
  /** If most of five nodes work, one of these does. */
  private static final int ENOUGH_NODES = 3;

  @Test
  void anyNumberOfSilentSeedsIsDialled() throws Exception {
    List<FakeNode> nodes = IntStream.rangeClosed(1, 4).mapToObj(cluster::node).toList();
    nodes.forEach(node -> node.silent = true);
    List<String> seeds = nodes.stream().map(FakeNode::address).toList();

    try (ViewqClient client =
        ViewqClient.builder(seeds).minHedgeDelay(Duration.ofMillis(5)).build()) {
      var _ = client.describeCluster().start();
      boolean areAllDialled = false;
      for (int look = 0; look < 3_000 && !areAllDialled; look++) {
        Thread.sleep(10);
        areAllDialled = nodes.stream().allMatch(node -> node.connections() > 0);
      }

      assertThat(areAllDialled).isTrue();
    }
  }

  @Test
  void aClientThatHasFoundThemAllDownConnectsToOneAtATime() throws Exception {
    cluster.placeOn(1, 2, 3, 4, 5);
    Session session = open(cluster.client().minHedgeDelay(Duration.ofMillis(20)));
    List<FakeNode> nodes = IntStream.rangeClosed(1, 5).mapToObj(cluster::node).toList();
    nodes.forEach(FakeNode::kill);
    var _ = session.claim("pick").start();
    String problems;
    do {
      problems =
          catchThrowable(session.zone().queues().deadline(Duration.ofSeconds(1))::run).toString();
    } while (problems.split("refused", -1).length <= nodes.size());

    long backNanos = System.nanoTime();
    List<FakeNode> back = new ArrayList<>();
    try {
      for (FakeNode node : nodes) {
        back.add(new FakeNode(node.number, node.httpPort() + Framing.PORT_OFFSET, _ -> {}));
        back.getLast().silent = true;
      }
      while (back.stream().mapToInt(FakeNode::connections).sum() < 2) {
        Thread.sleep(10);
      }

      // A slow machine only makes this longer.
      assertThat(Duration.ofNanos(System.nanoTime() - backNanos))
          .isGreaterThan(Duration.ofSeconds(4));
    } finally {
      back.forEach(FakeNode::kill);
    }
  }

  @Test
  void aClientDialsNoMoreOfThemThanItNeeds() throws Exception {
    cluster.placeOn(1, 2, 3, 4, 5);
    Session session = open(cluster.client().minHedgeDelay(Duration.ofMillis(20)));
    List<FakeNode> nodes = IntStream.rangeClosed(1, 5).mapToObj(cluster::node).toList();
    nodes.forEach(node -> node.silent = true);
    nodes.forEach(FakeNode::hangUpAll);

    var _ = session.claim("pick").start();

    // A node may see a new connection a moment before another sees the end of the one it replaces.
    int looksInExcess = 0;
    for (int look = 0; look < 400; look++) {
      Thread.sleep(100);
      long dialled = nodes.stream().filter(node -> node.connections() > 0).count();
      looksInExcess = dialled > ENOUGH_NODES ? looksInExcess + 1 : 0;
      assertThat(looksInExcess).as("%d nodes are dialled", dialled).isLessThan(5);
    }
  }
}
