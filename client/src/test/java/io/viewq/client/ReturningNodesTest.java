package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes that have all restarted, and are too busy with a fleet's handshakes to answer yet. */
class ReturningNodesTest extends ScriptedTest {
  /** If most of five nodes work, one of these does. */
  private static final int ENOUGH_NODES = 3;

  @Test
  @ExpectedToFail(
      value = "A busy node looks like a frozen one, so the client dials on",
      withExceptions = AssertionError.class)
  void aClientDialsNoMoreOfThemThanItNeeds() throws Exception {
    cluster.placeOn(1, 2, 3, 4, 5);
    Session session = open(cluster.client().minHedgeDelay(Duration.ofMillis(20)));
    List<FakeNode> nodes = IntStream.rangeClosed(1, 5).mapToObj(cluster::node).toList();
    nodes.forEach(node -> node.silent = true);
    nodes.forEach(FakeNode::hangUpAll);

    var _ = session.claim("pick").start();

    for (int look = 0; look < 400; look++) {
      Thread.sleep(100);
      assertThat(nodes)
          .filteredOn(node -> node.connections() > 0)
          .hasSizeLessThanOrEqualTo(ENOUGH_NODES);
    }
  }
}
