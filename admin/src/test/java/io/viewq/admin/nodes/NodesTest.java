package io.viewq.admin.nodes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.viewq.admin.CommandException;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.connect.Reached;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.Protection;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NodesTest {
  private static final long REMOVED = 0;

  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void theNewestMapOfTheOthersServesOnceTheContactHasBeenRemoved() throws Exception {
    try (Nodes nodes = withMapsOfVersions(REMOVED, 7, 9, REMOVED)) {
      assertThat(nodes.planRecovery().map().version()).isEqualTo(9);
    }
  }

  @Test
  void itFailsIfNoNodeHasAMap() throws Exception {
    try (Nodes nodes = withMapsOfVersions(REMOVED, REMOVED)) {
      assertThatThrownBy(nodes::planRecovery)
          .isInstanceOf(CommandException.class)
          .hasMessageContaining("no node answered /v1/cluster/map");
    }
  }

  /** The first node is the contact. */
  private Nodes withMapsOfVersions(long... versions) throws IOException {
    ClusterMap.Builder map =
        ClusterMap.newBuilder().setNode(1).addGroups(GroupPlacement.newBuilder().addReplicas(1));
    for (long version : versions) {
      int port = serve(version);
      map.addNodes(
          NodeAddress.newBuilder().setNumber(servers.size()).setHost("127.0.0.1").setPort(port));
    }
    return Nodes.of(new Reached(map.build(), Credentials.NONE, Optional.empty()));
  }

  private int serve(long version) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    servers.add(server);
    Address at = new Address("127.0.0.1", server.getAddress().getPort());
    Duration any = Duration.ofMinutes(1);
    ClusterConfig cluster = new ClusterConfig(1, List.of(at), 1, 1, any, any, Protection.LOOPBACK);
    byte[] page =
        TopologyJson.MAPPER.writeValueAsBytes(
            MapPage.of(cluster, Topology.of(cluster).withVersion(version)));
    server.createContext(
        "/",
        call -> {
          try (call) {
            if (version != REMOVED && call.getRequestURI().getPath().equals("/v1/cluster/map")) {
              call.sendResponseHeaders(200, page.length);
              call.getResponseBody().write(page);
            } else {
              call.sendResponseHeaders(503, -1);
            }
          }
        });
    server.start();
    return at.port();
  }
}
