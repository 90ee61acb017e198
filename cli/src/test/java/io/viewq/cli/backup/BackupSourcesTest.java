package io.viewq.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.connect.Credentials;
import io.viewq.admin.connect.Reached;
import io.viewq.cluster.config.Address;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BackupSourcesTest {
  @Test
  void behindATunnelOnlyTheReachedNodeIsAskedAndAtTheTunnelsAddress() throws InterruptedException {
    ClusterMap map =
        ClusterMap.newBuilder()
            .setNode(2)
            .addNodes(node(1, "10.0.0.1", 7400))
            .addNodes(node(2, "10.0.0.2", 7400))
            .addGroups(GroupPlacement.newBuilder().addAllReplicas(List.of(1, 2)))
            .build();
    Address tunnel = new Address("127.0.0.1", 17400);

    ClusterMap sources =
        BackupCommand.sourcesIn(new Reached(map, Credentials.NONE, Optional.of(tunnel)));

    assertThat(sources.getNodesList()).containsExactly(node(2, "127.0.0.1", 17400));
  }

  private static NodeAddress node(int number, String host, int port) {
    return NodeAddress.newBuilder().setNumber(number).setHost(host).setPort(port).build();
  }
}
