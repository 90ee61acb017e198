package io.viewq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.Reply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FindingTheClusterTest extends CommandTest {
  /** The first node is reached through a tunnel, and its own address leads to another cluster. */
  @Test
  void aCommandDoesNotFollowTheMapIntoAnotherCluster() throws IOException {
    startNodes(2);
    ScriptedNode wanted = nodes.getFirst();
    ScriptedNode other = nodes.getLast();
    ClusterMap.Builder map = wanted.map.toBuilder();
    map.setGroups(0, GroupPlacement.newBuilder().addReplicas(2).setSequencer(2));
    wanted.map = map.build();
    other.map = map.setClusterId("other").setNode(2).build();
    nodes.forEach(
        node -> node.reply = Reply.newBuilder().setEnqueued(Enqueued.getDefaultInstance()).build());

    viewq("enqueue bay q 1 --timeout 2s");

    assertThat(other.lastRequest).isNull();
  }

  @Test
  void oneLiveNodeAmongManySilentOnesIsFound() throws IOException {
    startNodes(1);
    List<ServerSocket> silent = new ArrayList<>();
    try {
      List<String> seeds = new ArrayList<>(List.of("127.0.0.1:" + nodes.getFirst().port));
      while (seeds.size() < 15) {
        silent.add(new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1")));
        seeds.add("127.0.0.1:" + (silent.getLast().getLocalPort() - 1));
      }

      for (int trial = 0; trial < 3; trial++) {
        assertThat(run("status", "--nodes=" + String.join(",", seeds)).out()).contains("Cluster");
      }
    } finally {
      for (ServerSocket socket : silent) {
        socket.close();
      }
    }
  }
}
