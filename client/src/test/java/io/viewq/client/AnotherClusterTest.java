package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Only an address that the application gave may lead a client to another cluster. */
class AnotherClusterTest extends ScriptedTest {
  @Test
  void aMapWhoseAddressesLeadToAnotherClusterIsNotFollowed() {
    try (FakeCluster local = new FakeCluster(3)) {
      local.identify("local");
      local.script = copy -> copy.answer(claimed("local"));
      cluster.identify("far");
      cluster.script = copy -> copy.answer(claimed("far"));
      cluster.advertise(IntStream.of(1, 2, 3).mapToObj(n -> local.node(n).httpPort()).toList());

      Session session = open(cluster.client(cluster.node(1)));

      assertThat(session.claim("pick").run().getFirst().getId()).isEqualTo("far");
      assertThat(local.openings).hasValue(0);
    }
  }

  @Test
  void aRestoredClustersMapIsTakenThoughItHasTheSameVersion() {
    cluster.identify("old");
    cluster.script = copy -> copy.answer(cancelled().setPosition(copy.node().number));
    ViewqClient client = cluster.client().minHedgeDelay(Duration.ofMillis(50)).build();
    Session session = client.zone("dock").openSession("robot").run();

    cluster.identify("restored");
    cluster.placeOn(4, 5);
    // Node 1 stays connected, and its answers to pings show no more than the new id.
    cluster.script =
        copy -> {
          if (List.of(4, 5).contains(copy.node().number)) {
            copy.answer(cancelled().setPosition(copy.node().number));
          } else if (copy.node().number != 1) {
            copy.hangUp();
          }
        };

    assertThat(session.cancel("t").wholeReply().run().getPosition()).isIn(4L, 5L);
  }
}
