package io.viewq.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.topology.Editor;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.group.detector.Waits;
import io.viewq.node.SiteMaps;
import io.viewq.service.holders.HolderWaits;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RequeueLagTest {
  private static final int CHILD = 2;
  private static final int WAIT_MILLIS = 2_000;

  private ClusterConfig cluster = TestClusters.cluster(1, 1, 1);
  private Topology map = Topology.of(cluster);
  private long nowMillis;

  @Test
  void aHolderWhoseNodeCountsItUnderTheParentKeepsItsTaskInANewChild() {
    Clock clock = Clock.following(() -> nowMillis);
    NodeId node = new NodeId(1);
    Waits atParent = new Waits(0, Map.of(0, WAIT_MILLIS));
    HolderWaits holders = new HolderWaits(clock, () -> map.zones());
    found(0);
    make(new MapChange.Halve(0, 0, 0));
    make(new MapChange.Copied(CHILD, node));
    RequeueLag lag = new RequeueLag(CHILD, holders, () -> map, clock);
    found(CHILD);

    holders.heard(node, 0, atParent);
    assertThat(lag.get().millis()).isGreaterThan(WAIT_MILLIS);

    for (; nowMillis < 2 * HolderWaits.SILENCE_MILLIS; nowMillis += 100) {
      holders.heard(node, 0, atParent);
    }
    assertThat(lag.get().millis()).isLessThan(WAIT_MILLIS);
  }

  @Test
  void soDoesOneThatIsCountedUnderTheGrandparent() {
    Clock clock = Clock.following(() -> nowMillis);
    NodeId node = new NodeId(1);
    HolderWaits holders = new HolderWaits(clock, () -> map.zones());
    found(0);
    make(new MapChange.Halve(0, 0, 0));
    make(new MapChange.Copied(CHILD, node));
    found(CHILD);
    make(new MapChange.Halve(CHILD, 0, 0));
    make(new MapChange.Copied(CHILD + 1, node));
    RequeueLag lag = new RequeueLag(CHILD + 1, holders, () -> map, clock);

    holders.heard(node, 0, new Waits(0, Map.of(0, WAIT_MILLIS)));

    assertThat(lag.get().millis()).isGreaterThan(WAIT_MILLIS);
  }

  @Test
  void aNodeThatFellSilentAsAGroupLeftItsSiteStillCountsAtTheNewSite() {
    cluster = SiteMaps.cluster("a", "b");
    map = SiteMaps.withOwnGroup(cluster, "a-dock");
    int group = map.zones().groupOf("a-dock");
    Clock clock = Clock.following(() -> nowMillis);
    HolderWaits holders = new HolderWaits(clock, () -> map.zones());
    make(new MapChange.MoveZones(List.of("a-dock"), "b"));
    RequeueLag lag = new RequeueLag(group, holders, () -> map, clock);
    holders.heardOfAll(HolderWaits.Scope.CLUSTER, new Waits(WAIT_MILLIS, Map.of()));

    map = SiteMaps.withGroupOn(map, group, new NodeId(2));
    assertThat(lag.get().millis()).isGreaterThan(WAIT_MILLIS);

    nowMillis += HolderWaits.SILENCE_MILLIS;
    assertThat(lag.get().millis()).isLessThan(WAIT_MILLIS);
  }

  private void found(int group) {
    make(new MapChange.Moved(group, map.group(group).assignment().lineup()));
  }

  private void make(MapChange change) {
    map = Editor.publish(new Editor(cluster).apply(map, Proposal.of(change)));
  }
}
