package io.viewq.cluster.topology;

import static io.viewq.cluster.topology.Rehearsal.nodes;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.FirstSites;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.config.Protection;
import io.viewq.group.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The first node is replaced before the cluster's only group has begun. */
class UnfoundedGroupsTest {
  @Test
  void aNewClustersGroupGetsAnotherFounder() {
    assertThat(foundersAsEditedBy(firstNode(/* restored= */ false)))
        .containsExactlyInAnyOrderElementsOf(nodes(2, 3, 4));
  }

  @Test
  void aRestoredClustersGroupKeepsTheNodesThatGetItsBackup() {
    assertThat(foundersAsEditedBy(firstNode(/* restored= */ true)))
        .containsExactlyInAnyOrderElementsOf(nodes(1, 2, 3));
  }

  @Test
  void anAddedNodeCannotTellThemApartAndSoKeepsThemToo() {
    assertThat(foundersAsEditedBy(config(new Origin.Added(nodes(1, 2, 3), Optional.empty()))))
        .containsExactlyInAnyOrderElementsOf(nodes(1, 2, 3));
  }

  private static List<NodeId> foundersAsEditedBy(ClusterConfig node) {
    Editor editor = new Editor(node);
    Topology map = Editor.publish(Topology.of(firstNode(/* restored= */ false)).withLevel(2));
    map = editor.apply(map, Proposal.of(new MapChange.Replace(new NodeId(1), address(4))));
    return editor.apply(map, Proposal.of(new MapChange.Started(new NodeId(4)))).replicasOf(0);
  }

  private static ClusterConfig firstNode(boolean restored) {
    return config(
        new Origin.Founding(List.of(), FirstSites.NONE, restored, 0, /* mayHaveServed= */ false));
  }

  private static ClusterConfig config(Origin origin) {
    List<Address> nodes = IntStream.of(1, 2, 3).mapToObj(UnfoundedGroupsTest::address).toList();
    Duration window = Duration.ofMinutes(10);
    return new ClusterConfig(1, nodes, 1, 3, window, window, Protection.SECURE, origin);
  }

  private static Address address(int node) {
    return new Address("host" + node, 7400);
  }
}
