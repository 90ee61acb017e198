package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.protocol.wire.Reply;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An unchecked exception in one connection must spare the thread, and its other clients. */
class ConnectionFailureTest extends ScriptedTest {
  private final IoThreads thread = new IoThreads(1);

  @AfterEach
  void stopThread() {
    thread.close();
  }

  @Test
  void anIpv6AddressOnAJvmWithoutIpv6() throws Exception {
    Process program =
        java(
                "-Djava.net.preferIPv4Stack=true",
                WithoutIpv6.class.getName(),
                "[::1]:" + cluster.node(1).httpPort(),
                cluster.node(1).address())
            .start();
    assertThat(program.inputReader().lines())
        .satisfiesExactly(
            first -> assertThat(first).contains("this JVM has only IPv4"),
            second -> assertThat(second).isEqualTo("5 nodes"));
  }

  @Test
  void aTokenSupplierThatFails() throws Exception {
    Supplier<String> throwing =
        () -> {
          throw new NoClassDefFoundError("vault");
        };
    for (Supplier<String> token : List.of(throwing, () -> null)) {
      ViewqClient client =
          cluster.client().threads(thread).tls(SSLContext.getDefault()).token(token).build();
      assertThatThrownBy(client.zone("dock").openSession("robot")::run)
          .isInstanceOf(AccessException.class)
          .hasMessageContaining("the token supplier failed");
    }
    assertThat(open(cluster.client().threads(thread)).id()).isEqualTo("robot");
  }

  @Test
  void anAddressThatCannotBeLookedUp() {
    ClusterMap.Builder map =
        ClusterMap.newBuilder()
            .addNodes(NodeAddress.newBuilder().setNumber(1).setHost("127.0.0.1").setPort(70_000))
            .addGroups(GroupPlacement.newBuilder().addReplicas(1));
    FakeNode seed =
        new FakeNode(
            9,
            copy -> {
              if (copy.request().hasDescribeCluster()) {
                copy.answer(Reply.newBuilder().setCluster(map));
              }
            });
    try {
      Call<?> read = cluster.client(seed).build().zone("dock").queues();
      assertThat(firstCauseOfFailure(read)).contains("port out of range");
    } finally {
      seed.kill();
    }
  }

  /** Runs a call that gets no answer, until the client knows why. */
  private static String firstCauseOfFailure(Call<?> call) {
    while (true) {
      try {
        call.deadline(Duration.ofMillis(20)).run();
      } catch (NoAnswerException e) {
        if (!e.getMessage().equals("no answer in time")) {
          return e.getMessage();
        }
      }
    }
  }

  /** Asks an IPv6 address until that has failed, and then an IPv4 one on the same thread. */
  static final class WithoutIpv6 {
    private WithoutIpv6() {}

    static void main(String[] nodes) {
      IoThreads thread = new IoThreads(1);
      ViewqClient stranded =
          ViewqClient.builder(List.of(nodes[0]))
              .threads(thread)
              .minHedgeDelay(FakeCluster.NO_HEDGING)
              .build();
      System.out.println(firstCauseOfFailure(stranded.describeCluster()));
      ViewqClient other = ViewqClient.builder(List.of(nodes[1])).threads(thread).build();
      System.out.println(other.describeCluster().run().getNodesCount() + " nodes");
    }
  }
}
