package io.viewq.api.binary;

import com.google.protobuf.ByteString;
import io.viewq.api.backend.LatestZoneTable;
import io.viewq.protocol.Placements;
import io.viewq.protocol.Zones;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.DescribeCluster;
import io.viewq.protocol.wire.Excerpt;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.Reply;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Cuts the map down to what a client asks for. A large cluster's has tens of kilobytes. */
public final class Descriptions {
  private record Encoded(Reply reply, ByteString fields) {}

  private final LongSupplier version;
  private final Supplier<ClusterMap> map;
  private final LatestZoneTable zones = new LatestZoneTable();

  /** The last answer that the map is unchanged. Clients ping so, thousands of times a second. */
  private volatile Encoded unchanged = new Encoded(Reply.newBuilder().build(), ByteString.EMPTY);

  public Descriptions(LongSupplier version, Supplier<ClusterMap> map) {
    this.version = version;
    this.map = map;
  }

  /** For any thread. */
  Reply answer(DescribeCluster question) {
    long known = question.getKnownVersion();
    if (known == 0 || known != version.getAsLong()) {
      return answer(question, map.get());
    }
    Reply reply = unchanged.reply();
    if (reply.getCluster().getVersion() != known) {
      reply = answer(question, map.get());
      if (reply.getCluster().getVersion() == known) {
        unchanged = new Encoded(reply, reply.toByteString());
      }
    }
    return reply;
  }

  /** Returns the fields of a reply, if it is the very one with which pings are answered. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable ByteString encodingOf(Reply reply) {
    Encoded last = unchanged;
    return last.reply() == reply ? last.fields() : null;
  }

  private Reply answer(DescribeCluster question, ClusterMap map) {
    return Reply.newBuilder().setCluster(partOf(map, question)).build();
  }

  private ClusterMap partOf(ClusterMap map, DescribeCluster question) {
    if (question.getKnownVersion() != 0 && question.getKnownVersion() == map.getVersion()) {
      return heading(map).clearPromotions().build();
    }
    if (question.getOnlyZone().isEmpty()) {
      return map;
    }
    String zone = question.getOnlyZone();
    int group = zones.of(map).groupOf(zone);
    GroupPlacement placement = Placements.of(map, group);
    // A client that knows no sites takes it for the shared group's, and so goes to the right nodes.
    Excerpt.Builder excerpt =
        Excerpt.newBuilder()
            .setGroup(Zones.groupOf(zone, map.getGroupsCount()))
            .setGroupCount(map.getGroupsCount());
    if (map.getSitesCount() > 0 || map.getSplitGroupsCount() > 0) {
      excerpt.setZone(zone).setZoneGroup(group).setSiteKey(Placements.siteKeyOf(map, group));
      List<Integer> shared = map.getGroups(excerpt.getGroup()).getReplicasList();
      map.getNodesList().stream()
          .filter(node -> shared.contains(node.getNumber()))
          .filter(node -> !placement.getReplicasList().contains(node.getNumber()))
          .forEach(excerpt::addOtherNodes);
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
    return map.toBuilder().clearNodes().clearGroups().clearSites().clearSplitGroups();
  }
}
