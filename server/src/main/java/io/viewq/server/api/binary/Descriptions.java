package io.viewq.server.api.binary;

import io.viewq.protocol.Placements;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.Zones;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.DescribeCluster;
import io.viewq.protocol.wire.Excerpt;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.Reply;

/** Cuts the map down to what a client asks for. A large cluster's has tens of kilobytes. */
final class Descriptions {
  private Descriptions() {}

  static Reply answer(DescribeCluster question, ClusterMap map) {
    return Reply.newBuilder().setCluster(partOf(map, question)).build();
  }

  private static ClusterMap partOf(ClusterMap map, DescribeCluster question) {
    if (question.getKnownVersion() != 0 && question.getKnownVersion() == map.getVersion()) {
      return heading(map).build();
    }
    if (question.getOnlyZone().isEmpty()) {
      return map;
    }
    String zone = question.getOnlyZone();
    int group = ZoneTable.of(map).groupOf(zone);
    GroupPlacement placement = Placements.of(map, group);
    // A client that knows no sites takes it for the shared group's, and so goes to the right nodes.
    Excerpt.Builder excerpt =
        Excerpt.newBuilder()
            .setGroup(Zones.groupOf(zone, map.getGroupsCount()))
            .setGroupCount(map.getGroupsCount());
    if (map.getSitesCount() > 0) {
      excerpt.setZone(zone).setZoneGroup(group);
    }
    return heading(map)
        .setExcerpt(excerpt)
        .addGroups(placement)
        .addAllNodes(
            map.getNodesList().stream()
                .filter(node -> placement.getReplicasList().contains(node.getNumber()))
                .toList())
        .build();
  }

  private static ClusterMap.Builder heading(ClusterMap map) {
    return map.toBuilder().clearNodes().clearGroups().clearSites();
  }
}
