package io.viewq.server.api.binary;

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
    int group = Zones.groupOf(question.getOnlyZone(), map.getGroupsCount());
    GroupPlacement placement = map.getGroups(group);
    return heading(map)
        .setExcerpt(Excerpt.newBuilder().setGroup(group).setGroupCount(map.getGroupsCount()))
        .addGroups(placement)
        .addAllNodes(
            map.getNodesList().stream()
                .filter(node -> placement.getReplicasList().contains(node.getNumber()))
                .toList())
        .build();
  }

  private static ClusterMap.Builder heading(ClusterMap map) {
    return map.toBuilder().clearNodes().clearGroups();
  }
}
