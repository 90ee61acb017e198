package io.viewq.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.topology.KnownZones;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.node.SiteMaps;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.state.validation.ValidRequest;
import io.viewq.storage.WholeFile;
import io.viewq.storage.disk.RealDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Robots claim through n1, which is at site a unless a test says otherwise. n2 is at site b. */
class OtherSitesTest {
  private static final String DOCK = "a-dock";

  private final ClusterConfig cluster = SiteMaps.cluster("a", "b");
  private Topology map = Topology.of(cluster);
  private final KnownZones zones = new KnownZones(1, () -> map);
  private final OtherSites sites = new OtherSites(new NodeId(1), () -> map, zones);

  @Test
  void aNodeWithoutASiteReportsToTheSitesOfItsHolders() {
    map = SiteMaps.withFirstNodeAtNoSite(map);

    claimIn("b-dock");

    assertThat(sites.groupsWithHolders()).containsExactly(groupOf("b-dock"));
    assertThat(sites.has(new NodeId(2))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, OtherSites.MAX_ZONES})
  void reportsFollowAHeldTaskThroughASplitAndToAnotherSite(int earlierZones) {
    for (int i = 0; i < earlierZones; i++) {
      claimIn("shared" + i);
    }
    claimIn(DOCK);
    assertThat(sites.groupsWithHolders()).isEmpty();

    moveDockToB();

    assertThat(sites.groupsWithHolders()).containsExactly(groupOf(DOCK));
  }

  @Test
  void aSiteDoesNotWatchANodeWhoseHoldersStayedBehind() {
    claimIn("a-yard");

    moveDockToB();

    assertThat(sites.groupsWithHolders()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, OtherSites.MAX_ZONES})
  void aRestartedNodeStillReportsToTheSitesOfItsHolders(int earlierZones, @TempDir Path data)
      throws IOException {
    WholeFile file = WholeFile.holderZones(new RealDisk(data));
    SavedHolderZones saved = new SavedHolderZones(sites, file);
    IntStream.range(0, earlierZones).forEach(i -> claimIn("shared" + i));
    claimIn("b-dock");
    saved.update();

    OtherSites restarted = new OtherSites(new NodeId(1), () -> map, zones);
    var _ = new SavedHolderZones(restarted, file);

    assertThat(restarted.groupsWithHolders()).contains(groupOf("b-dock"));
  }

  private void moveDockToB() {
    Topology split = SiteMaps.withOwnGroup(cluster, DOCK);
    map = SiteMaps.after(cluster, split, new MapChange.MoveZones(List.of(DOCK), "b"));
  }

  private void claimIn(String zone) {
    Write.Builder claim =
        Write.newBuilder().setSession("s").setSeq(1).setClaim(Claim.newBuilder().addQueues("pick"));
    sites.note(
        groupOf(zone),
        ValidRequest.ofNode(Request.newBuilder().setZone(zone).setWrite(claim).build()));
  }

  private int groupOf(String zone) {
    return zones.get().groupOf(zone);
  }
}
