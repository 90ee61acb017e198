package io.viewq.admin.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.viewq.admin.ClusterException;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.Protection;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectoryClientTest {
  @Test
  void aTokenThatIsRefusedAfterAnUnansweredTryLeavesTheChangeInDoubt() throws Exception {
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    AtomicInteger status = new AtomicInteger(504);
    node.createContext(
        "/",
        call -> {
          try (call) {
            call.sendResponseHeaders(status.getAndSet(401), 0);
            call.getResponseBody().write("{\"error\":{\"message\":\"no\"}}".getBytes(UTF_8));
          }
        });
    node.start();
    Address at = new Address("127.0.0.1", node.getAddress().getPort());
    Proposal change = Proposal.of(new MapChange.Rebalance());

    try (DirectoryClient client =
        new DirectoryClient(List.of(at), Credentials.NONE, Duration.ofMinutes(1))) {
      assertThatThrownBy(() -> client.propose(change)).isInstanceOf(ClusterException.class);
      assertThatThrownBy(() -> client.propose(change)).isInstanceOf(DirectoryClient.Refusal.class);
    } finally {
      node.stop(0);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "401, , true, true",
    "401, Via, false, true",
    "403, Server, false, true",
    "403, , true, false"
  })
  void soDoesARefusalThatMayBeOfAProxysSecondTry(
      int status, String proxysHeader, boolean wasTaken, boolean isInDoubt) throws Exception {
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    node.createContext(
        "/",
        call -> {
          try (call) {
            if (proxysHeader != null) {
              call.getResponseHeaders().add(proxysHeader, "a proxy");
            }
            call.sendResponseHeaders(call.getRequestMethod().equals("GET") ? 200 : status, 0);
            call.getResponseBody().write("{}".getBytes(UTF_8));
          }
        });
    node.start();
    Address at = new Address("127.0.0.1", node.getAddress().getPort());

    try (DirectoryClient client =
        new DirectoryClient(List.of(at), Credentials.NONE, Duration.ofMinutes(1))) {
      if (wasTaken) {
        assertThat(client.arrivalObstacleAt(at)).isEmpty();
      }
      assertThatThrownBy(() -> client.propose(Proposal.of(new MapChange.Rebalance())))
          .isInstanceOf(isInDoubt ? ClusterException.class : DirectoryClient.Refusal.class);
    } finally {
      node.stop(0);
    }
  }

  @Test
  @Tag("slow")
  void anUnconfirmedRevocationDoesNotWaitForEachNodeOfASilentSite() throws Exception {
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    HttpServer live = HttpServer.create(new InetSocketAddress(loopback, 0), 0);
    AtomicInteger tries = new AtomicInteger();
    live.createContext(
        "/",
        call -> {
          try (call) {
            tries.incrementAndGet();
            call.sendResponseHeaders(503, 0);
            call.getResponseBody()
                .write("{\"error\":{\"message\":\"revocation_unconfirmed\"}}".getBytes(UTF_8));
          }
        });
    live.start();
    try (ServerSocket silent = new ServerSocket(0, 1, loopback);
        DirectoryClient client =
            new DirectoryClient(
                List.of(
                    new Address("127.0.0.1", live.getAddress().getPort()),
                    new Address("127.0.0.1", silent.getLocalPort())),
                Credentials.NONE,
                Duration.ofSeconds(4))) {
      assertThatThrownBy(() -> client.propose(Proposal.of(new MapChange.Revoke(List.of()))))
          .isInstanceOf(DirectoryClient.Unconfirmed.class);
      assertThat(tries).hasValue(1);
    } finally {
      live.stop(0);
    }
  }

  @Test
  void aRequestThatNoNodeKnowsIsNotBlamedOnTheDirectory() throws Exception {
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    AtomicInteger status = new AtomicInteger(404);
    node.createContext(
        "/",
        call -> {
          try (call) {
            call.sendResponseHeaders(status.get(), -1);
          }
        });
    node.start();
    Address at = new Address("127.0.0.1", node.getAddress().getPort());

    try (DirectoryClient client =
        new DirectoryClient(List.of(at), Credentials.NONE, Duration.ZERO)) {
      assertThatThrownBy(client::founder).hasMessageContaining("an earlier release");
      status.set(503);
      assertThatThrownBy(client::founder).hasMessageContaining("gave no answer");
    } finally {
      node.stop(0);
    }
  }

  @Test
  @Tag("slow")
  @Timeout(60)
  void aSilentNodeUsesUpNoPatienceAndIsThenPassedOver() throws Exception {
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    HttpServer live = HttpServer.create(new InetSocketAddress(loopback, 0), 0);
    Address at = new Address("127.0.0.1", live.getAddress().getPort());
    Duration any = Duration.ofMinutes(1);
    ClusterConfig cluster = new ClusterConfig(1, List.of(at), 1, 1, any, any, Protection.LOOPBACK);
    MapPage page = MapPage.of(cluster, Topology.of(cluster));
    live.createContext(
        "/",
        call -> {
          try (call) {
            call.sendResponseHeaders(200, 0);
            call.getResponseBody().write(TopologyJson.MAPPER.writeValueAsBytes(page));
          }
        });
    live.start();

    try (ServerSocket silent = new ServerSocket(0, 1, loopback);
        DirectoryClient client =
            new DirectoryClient(
                List.of(new Address("127.0.0.1", silent.getLocalPort()), at),
                Credentials.NONE,
                Duration.ofSeconds(2))) {
      // With a wait at each poll, these would outlast the test's limit.
      for (int poll = 0; poll < 20; poll++) {
        assertThat(client.map(0)).isEqualTo(page);
      }
    } finally {
      live.stop(0);
    }
  }
}
