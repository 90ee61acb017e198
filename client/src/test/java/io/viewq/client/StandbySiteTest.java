package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.viewq.client.FakeNode.Received;
import io.viewq.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The site has nodes 1 to 3, and its standby 4 and 5. */
class StandbySiteTest extends ScriptedTest {
  private static final Duration HEDGE = Duration.ofMillis(50);

  @BeforeEach
  void giveTheSiteAStandby() {
    cluster.identify("c");
    cluster.keepStandbyOn(4, 5);
  }

  @Test
  void aCallFindsThePromotedSiteThroughTheMap() throws Exception {
    Session session = open(cluster.client().minHedgeDelay(HEDGE));
    assertThat(cluster.node(4).connections() + cluster.node(5).connections()).isZero();

    List.of(1, 2, 3).forEach(node -> cluster.node(node).silent = true);
    cluster.node(5).kill();
    cluster.promoteAt(4);
    var cancel = session.cancel("t").start();

    cluster.next(copy -> copy.node().number == 4 && isWrite(copy)).answer(cancelled());
    assertThat(cancel.get()).isNotNull();
  }

  @Test
  void aSurvivorWithoutAMajorityDoesNotKeepTheClientFromIt() {
    Session session = open(cluster.client().minHedgeDelay(HEDGE));
    cluster.script =
        copy -> {
          if (copy.node().number == 4 && isWrite(copy)) {
            copy.answer(cancelled());
          } else if (isWrite(copy)) {
            copy.refuse(ErrorCode.NO_QUORUM);
          }
        };
    List.of(2, 3, 5).forEach(node -> cluster.node(node).kill());
    cluster.cutOff(1);
    cluster.promoteAt(4);

    assertThat(session.cancel("t").run()).isNotNull();
  }

  @Test
  void aTokenThatTheStandbyRefusesIsWhyACallMissesItsDeadline() {
    Call<?> read = open(cluster.client().clusterId("c").minHedgeDelay(HEDGE)).zone().queues();
    List.of(1, 2, 3).forEach(node -> cluster.node(node).kill());
    cluster.promoteAt(4);
    cluster.refusesTokens = true;

    // Like a worker, it asks again and again. The standby is asked within ten seconds.
    Throwable failure;
    int tries = 0;
    do {
      failure = catchThrowable(read.deadline(Duration.ofSeconds(2))::run);
    } while (failure instanceof NoAnswerException && ++tries < 25);

    assertThat(failure).isInstanceOf(AccessException.class);
  }

  @Test
  void itAlsoEndsACallWithoutADeadlineSuchAsAWorkers() {
    Call<?> read = open(cluster.client().clusterId("c").minHedgeDelay(HEDGE)).zone().queues();
    List.of(1, 2, 3).forEach(node -> cluster.node(node).kill());
    cluster.promoteAt(4);
    cluster.refusesTokens = true;

    assertThat(catchThrowable(read::run)).isInstanceOf(AccessException.class);
  }

  @Test
  void aNewClientFindsItThroughTheNodesThatItWasGiven() {
    List.of(1, 2, 3).forEach(node -> cluster.node(node).kill());
    cluster.promoteAt(4);

    Session session =
        open(
            cluster.client().minHedgeDelay(HEDGE).standbyNodes(List.of(cluster.node(5).address())));

    assertThat(session.worker()).isEqualTo("robot");
  }

  @Test
  void aConnectionThatIsNeverQuietStillBringsNewsOfTheMap() throws Exception {
    cluster.script = copy -> copy.answer(cancelled());
    Session session = open(cluster.client().standby(false));
    int pongsLeft = cluster.node(1).pongsLeft.get();

    while (cluster.node(1).pongsLeft.get() == pongsLeft) {
      session.cancel("t").run();
      Thread.sleep(100);
    }
  }

  private static boolean isWrite(Received copy) {
    return copy.request().hasWrite();
  }
}
