package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.client.io.DeafPort;
import io.viewq.protocol.Framing;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.Reply;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A client whose whole network is gone, and whose old connections stay dead when it is back. */
class LostNetworkTest extends ScriptedTest {
  private static final Duration HEDGE = Duration.ofMillis(30);

  /** A connection is closed for its silence after 10 s, and the kernel dials about seven times. */
  private static final Duration SOONER = Duration.ofSeconds(9);

  private static final int MANY_ATTEMPTS = 12;

  @Test
  void theOnlyConnectionMakesWayForANewOne() throws Exception {
    cluster.placeOn(1);
    cluster.advertise(List.of(1, 1, 1, 1, 1)); // As behind a balancer.
    Session session = open(cluster.client().minHedgeDelay(HEDGE));
    cluster.node(1).forgetConnections();
    cluster.script = copy -> copy.answer(cancelled());

    assertThat(session.cancel("t").start()).succeedsWithin(SOONER);
  }

  @Test
  void attemptsToConnectKeepComingAndFewAreOpenAtOnce() throws Exception {
    try (DeafPort deaf = new DeafPort(InetAddress.getLoopbackAddress(), 0)) {
      var _ = clientOf(deaf).describeCluster().start();

      Set<String> attempts = new HashSet<>();
      for (long end = System.nanoTime() + SOONER.toNanos();
          attempts.size() < MANY_ATTEMPTS && System.nanoTime() < end;
          Thread.sleep(10)) {
        List<String> open = socketsDialling(deaf.port());
        assertThat(open).hasSizeLessThan(MANY_ATTEMPTS / 2);
        attempts.addAll(open);
      }
      assertThat(attempts).hasSizeGreaterThanOrEqualTo(MANY_ATTEMPTS);
    }
  }

  @Test
  void theFirstAttemptThatGetsThroughCarriesTheCallsAndEndsTheOthers() throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (DeafPort stillGone = new DeafPort(loopback, 0)) {
      DeafPort returning = new DeafPort(loopback, 0);
      var map = clientOf(stillGone, returning).describeCluster().start();
      while (socketsDialling(returning.port()).size() < 3) {
        Thread.sleep(10);
      }

      returning.close();
      Reply.Builder answer = Reply.newBuilder().setCluster(ClusterMap.getDefaultInstance());
      FakeNode node = new FakeNode(1, returning.port(), copy -> copy.answer(answer.clone()));
      try {
        map.get();
        assertThat(socketsDialling(returning.port())).isEmpty();
        assertThat(socketsDialling(stillGone.port())).isEmpty();
      } finally {
        node.kill();
      }
    }
  }

  private ViewqClient clientOf(DeafPort... ports) {
    List<String> nodes =
        Stream.of(ports).map(it -> "127.0.0.1:" + (it.port() - Framing.PORT_OFFSET)).toList();
    return cluster.client(nodes).minHedgeDelay(HEDGE).build();
  }

  /** Returns the local ends of the sockets that have sent that port a SYN, and await its answer. */
  private static List<String> socketsDialling(int port) throws IOException {
    String table =
        Files.readString(Path.of("/proc/net/tcp")) + Files.readString(Path.of("/proc/net/tcp6"));
    return table
        .lines()
        .map(line -> line.strip().split(" +", -1))
        .filter(row -> row[2].endsWith(":%04X".formatted(port)) && row[3].equals("02"))
        .map(row -> row[1])
        .toList();
  }
}
