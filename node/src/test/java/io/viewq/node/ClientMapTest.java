package io.viewq.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Standby;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClientMapTest {
  private final ClusterConfig cluster = SiteMaps.cluster("hq", "wh07");
  private Topology map = Topology.of(cluster).withLevel(Standby.LEVEL);
  private final ClientMap clients =
      new ClientMap(new NodeConfig(new NodeId(1), cluster), () -> map, _ -> 0);

  @Test
  void itNamesTheVersionThatLastPromotedASite() {
    int site = map.site("wh07").orElseThrow().firstGroup();
    make(new MapChange.AddStandby("wh07", "hq", 1, 0));
    assertThat(clients.get().getPromotionsMap()).isEmpty();

    for (String to : List.of("hq", "wh07")) {
      make(new MapChange.Promote("wh07", to, 0, List.of(), Map.of()));
      long promotedIn = map.version();
      make(new MapChange.VouchForFence("wh07", promotedIn));

      assertThat(map.version()).isGreaterThan(promotedIn);
      assertThat(clients.get().getPromotionsMap()).isEqualTo(Map.of(site, promotedIn));
    }
  }

  private void make(MapChange change) {
    map = SiteMaps.after(cluster, map, change);
  }
}
