package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.client.io.BusyHandshakes;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;

/** When a client dials, and what a dial costs it. */
class StandbyTest extends ScriptedTest {
  @Test
  void aSilentConnectionIsReplacedBeforeItIsGivenUp() throws Exception {
    Session session = open(cluster.client().minHedgeDelay(Duration.ofMillis(50)));
    while (standbys() == 0) {
      Thread.sleep(5);
    }
    cluster.node(1).silent = true;
    var cancel = session.cancel("t").start();
    cluster.next(copy -> copy.node().number != 1 && copy.request().hasWrite()).answer(cancelled());
    cancel.get();

    while (standbys() < 2 && cluster.node(1).connections() > 0) {
      Thread.sleep(5);
    }

    assertThat(standbys()).isEqualTo(2);
    assertThat(cluster.node(1).connections()).isEqualTo(1);
  }

  @Test
  void aClientWithoutAStandbyDialsAsSoonAsItsPingIsLate() throws Exception {
    Duration hedge = Duration.ofSeconds(1);
    cluster.identify("c");
    cluster.placeOn(1);
    // The map's other nodes are spare seeds, which no client keeps as its standby.
    Session session = open(cluster.client().minHedgeDelay(hedge));
    cluster.node(1).silent = true;

    // A client with two connections waits for six delays.
    var cancel = session.cancel("t").deadline(hedge.multipliedBy(5)).start();

    cluster.next(copy -> copy.node().number != 1 && copy.request().hasWrite()).answer(cancelled());
    assertThat(cancel.get()).isNotNull();
  }

  @Test
  void aRefusedDialNeedsNoKeys() throws Exception {
    cluster.node(1).kill();
    ViewqClient client = cluster.client().tls(SSLContext.getDefault()).build();
    try (var _ = new BusyHandshakes()) {
      assertThatThrownBy(() -> client.describeCluster().deadline(Duration.ofSeconds(2)).run())
          .isInstanceOf(NoAnswerException.class)
          .hasMessageContaining("refused");
    }
  }

  private int standbys() {
    return cluster.node(2).connections() + cluster.node(3).connections();
  }
}
