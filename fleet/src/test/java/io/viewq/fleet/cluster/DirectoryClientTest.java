package io.viewq.fleet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.viewq.fleet.link.Credentials;
import io.viewq.server.config.Address;
import io.viewq.server.config.ClusterConfig;
import io.viewq.server.config.Protection;
import io.viewq.server.topology.MapPage;
import io.viewq.server.topology.Topology;
import io.viewq.server.topology.TopologyJson;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DirectoryClientTest {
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
