package io.viewq.admin.local;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.FirstSites;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.config.PastGroups;
import io.viewq.cluster.config.Protection;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.state.levels.Program;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;

/** The settings of a cluster with a head office and one other site, which may have a standby. */
public final class TwoSites {
  public static final String HEAD_OFFICE = "head.office";

  private TwoSites() {}

  /** The first half of the nodes are the head office's. The shape's groups are each site's. */
  public static ClusterConfig config(List<Address> nodes, String site, LocalCluster.Shape shape) {
    // Of two sites, one has the directory's majority, and the number of shared groups decides
    // which.
    return IntStream.rangeClosed(1, nodes.size())
        .mapToObj(shared -> config(nodes, site, shape, shared))
        .filter(TwoSites::hasDirectoryAtHeadOffice)
        .findFirst()
        .orElseThrow();
  }

  private static ClusterConfig config(
      List<Address> nodes, String site, LocalCluster.Shape shape, int sharedGroups) {
    int half = nodes.size() / 2;
    FirstSites sites =
        new FirstSites(
            IntStream.range(0, nodes.size())
                .mapToObj(it -> it < half ? HEAD_OFFICE : site)
                .toList());
    return new ClusterConfig(
        new SecureRandom().nextLong(),
        nodes,
        sharedGroups,
        shape.groups(),
        ClusterConfig.defaultReplicas(half),
        shape.retryWindow(),
        LocalCluster.Shape.KEEP_FINISHED,
        ClusterConfig.impliedKeepEvents(LocalCluster.Shape.KEEP_FINISHED),
        shape.secure() ? Protection.SECURE : Protection.LOOPBACK,
        new Origin.Founding(
            List.of(),
            sites,
            /* restored= */ false,
            Instant.now().getEpochSecond(),
            /* mayHaveServed= */ false,
            PastGroups.NONE,
            Program.CURRENT.highestLevel()));
  }

  private static boolean hasDirectoryAtHeadOffice(ClusterConfig config) {
    List<NodeId> seats = Topology.of(config).directoryReplicas();
    return 2 * seats.stream().filter(it -> config.firstSites().of(it).equals(HEAD_OFFICE)).count()
        > seats.size();
  }
}
