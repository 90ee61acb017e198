package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.client.FakeNode.Received;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.FailureCause;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When nodes that turn the client away fail its calls, and when they must not. */
class RejectionTest extends ScriptedTest {
  private static final Duration HEDGE = Duration.ofMillis(20);

  @Test
  void anEarlierRefusalDoesNotFailACallToSlowNodes() {
    cluster.identify("site");
    cluster.placeOn(1, 2, 3, 4, 5);
    cluster.script = copy -> copy.answer(cancelled());
    Call<?> read = open(cluster.client().clusterId("site").minHedgeDelay(HEDGE)).zone().queues();
    cluster.refusesTokens = true;
    assertThatThrownBy(read::run).isInstanceOf(AccessException.class);
    cluster.refusesTokens = false;
    read.run();

    IntStream.rangeClosed(1, 5).forEach(number -> cluster.node(number).silent = true);
    cluster.script = _ -> {};

    assertThatThrownBy(read.deadline(Duration.ofSeconds(1))::run)
        .isInstanceOf(NoAnswerException.class);
  }

  @Test
  void norOneThatBeginsTheMomentAfterIt() throws Exception {
    cluster.script = copy -> copy.answer(cancelled());
    // Each round has a good chance of starting the second call within the refusal's millisecond.
    for (int round = 0; round < 8; round++) {
      Call<?> read = open(cluster.client()).zone().queues();
      cluster.refusesTokens = true;
      var second =
          read.start()
              .thenApply(_ -> "not refused")
              .exceptionallyCompose(
                  _ -> {
                    cluster.refusesTokens = false;
                    return read.start().thenApply(_ -> "served again");
                  });

      assertThat(second).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("served again");
    }
  }

  /** A node answers a waiting read at a revocation, and a group refuses in its own time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateRefusalSaysNothingOfTheWritesBehindIt(boolean isOfWrite) throws Exception {
    ViewqClient client = cluster.client().build();
    Session office = client.zone("dock").openSession("office").run();
    Session robot = client.zone("dock").openSession("robot").run();
    var refused = (isOfWrite ? office.cancel("a") : office.zone().queues()).start();
    Received early = cluster.next();
    var applied = robot.cancel("b").start();
    assertThat(cluster.next().socket()).isSameAs(early.socket());

    cluster.refusesTokens = true;
    early.refuse(ErrorCode.UNAUTHENTICATED);

    assertThatThrownBy(applied::get).hasCauseInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(refused::get).hasCauseInstanceOf(AccessException.class);
  }

  @Test
  void oneNodesWordOnARevocationExplainsAMissedDeadline() {
    cluster.causeOfRefusals = FailureCause.TOKEN_REVOKED;
    cluster.node(1).refusals.set(Integer.MAX_VALUE);
    cluster.node(2).silent = true;
    List<String> nodes = List.of(cluster.node(1).address(), cluster.node(2).address());
    try (ViewqClient client = ViewqClient.builder(nodes).minHedgeDelay(HEDGE).build()) {
      assertThatThrownBy(client.describeCluster().deadline(Duration.ofSeconds(2))::run)
          .isInstanceOf(AccessException.class);
    }
  }

  @Test
  void aSlowNodeBesideOneThatRefusesIsNotDown() {
    cluster.node(1).refusals.set(Integer.MAX_VALUE);
    cluster.node(2).silent = true;
    List<String> nodes = List.of(cluster.node(1).address(), cluster.node(2).address());
    try (ViewqClient client = ViewqClient.builder(nodes).minHedgeDelay(HEDGE).build()) {
      assertThatThrownBy(client.describeCluster().deadline(Duration.ofSeconds(2))::run)
          .isInstanceOf(NoAnswerException.class);
    }
  }

  @Test
  @Tag("slow")
  void nodesThatStaySilentDoNotKeepARefusedCallWaiting() {
    IntStream.rangeClosed(1, 3).forEach(n -> cluster.node(n).refusals.set(Integer.MAX_VALUE));
    IntStream.rangeClosed(4, 5).forEach(n -> cluster.node(n).silent = true);
    var nodes = IntStream.rangeClosed(1, 5).mapToObj(n -> cluster.node(n).address()).toList();
    try (ViewqClient client = ViewqClient.builder(nodes).minHedgeDelay(HEDGE).build()) {
      assertThatThrownBy(client.describeCluster()::run).isInstanceOf(AccessException.class);
    }
  }

  @Test
  void oneAddressIsTriedAgainSinceItMayLeadToOtherNodes() {
    cluster.node(1).refusals.set(3);
    assertThat(open(cluster.client()).id()).isEqualTo("robot");
  }

  @Test
  void aRefusalCountsIfOnlyTheGivenAddressCanBeReached() {
    cluster.identify("site");
    IntStream.rangeClosed(1, 4).mapToObj(cluster::node).forEach(FakeNode::kill);
    Session session = open(cluster.client(cluster.node(5)).clusterId("site"));
    cluster.refusesTokens = true;
    assertThatThrownBy(session.zone().queues()::run).isInstanceOf(AccessException.class);
  }

  @Test
  void tlsAtANodeWithoutItIsRefused() throws Exception {
    ViewqClient client = cluster.client().tls(SSLContext.getDefault()).build();
    assertThatThrownBy(client.describeCluster()::run)
        .isInstanceOf(AccessException.class)
        .hasMessageContaining("does not use TLS");
  }
}
