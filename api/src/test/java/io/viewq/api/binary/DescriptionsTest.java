package io.viewq.api.binary;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.Zones;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.DescribeCluster;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.protocol.wire.Site;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DescriptionsTest {
  private static final ClusterMap MAP = mapOf(1_000, 640);

  @Test
  void theAnswerThatNothingHasChangedLastsOnlyAsLongAsItsVersion() {
    ClusterMap.Builder map = MAP.toBuilder().setVersion(1);
    Descriptions descriptions = new Descriptions(map::getVersion, map::build);
    DescribeCluster first = DescribeCluster.newBuilder().setKnownVersion(1).build();
    DescribeCluster second = DescribeCluster.newBuilder().setKnownVersion(2).build();
    assertThat(descriptions.answer(first).getCluster().getGroupsList()).isEmpty();

    map.setVersion(2);

    assertThat(descriptions.answer(first).getCluster()).isEqualTo(map.build());
    assertThat(descriptions.answer(second))
        .isEqualTo(new Descriptions(map::getVersion, map::build).answer(second));
  }

  @Test
  void anExcerptFollowsItsZoneToTheGroupOfANewVersion() {
    ClusterMap.Builder map = MAP.toBuilder();
    Descriptions descriptions = new Descriptions(map::getVersion, map::build);
    DescribeCluster question = DescribeCluster.newBuilder().setOnlyZone("dock").build();
    assertThat(descriptions.answer(question).getCluster().getGroupsList())
        .containsExactly(MAP.getGroups(Zones.groupOf("dock", 640)));

    GroupPlacement placement = GroupPlacement.newBuilder().addReplicas(1).build();
    map.setVersion(4)
        .addSites(Site.newBuilder().setName("dock").setFirstGroup(641).addGroups(placement));

    assertThat(descriptions.answer(question).getCluster().getGroupsList())
        .containsExactly(placement);
  }

  @Test
  void anExcerptHasOneGroupAndItsNodes() {
    int group = Zones.groupOf("dock", 640);
    ClusterMap excerpt = answer(DescribeCluster.newBuilder().setOnlyZone("dock"));

    assertThat(excerpt.getExcerpt().getGroup()).isEqualTo(group);
    assertThat(excerpt.getExcerpt().getGroupCount()).isEqualTo(640);
    assertThat(excerpt.getGroupsList()).containsExactly(MAP.getGroups(group));
    assertThat(excerpt.getNodesList())
        .extracting(NodeAddress::getNumber)
        .isEqualTo(MAP.getGroups(group).getReplicasList());
    assertThat(excerpt.getSerializedSize()).isLessThan(200);
  }

  @Test
  void anExcerptForASitesZoneHasItsPromotionAndNodesThatOutliveTheSite() {
    Site.Builder site =
        Site.newBuilder()
            .setName("dock")
            .setFirstGroup(641)
            .addGroups(GroupPlacement.newBuilder().addReplicas(1_001));
    ClusterMap map = MAP.toBuilder().addSites(site).putPromotions(641, 2).build();
    ClusterMap excerpt =
        new Descriptions(map::getVersion, () -> map)
            .answer(DescribeCluster.newBuilder().setOnlyZone("dock").build())
            .getCluster();

    assertThat(excerpt.getPromotionsMap()).containsEntry(excerpt.getExcerpt().getSiteKey(), 2L);
    assertThat(excerpt.getExcerpt().getOtherNodesList())
        .extracting(NodeAddress::getNumber)
        .containsExactlyInAnyOrderElementsOf(
            MAP.getGroups(Zones.groupOf("dock", 640)).getReplicasList());
  }

  @Test
  void onlyAClientWithAnotherVersionGetsTheMap() {
    assertThat(answer(DescribeCluster.newBuilder().setKnownVersion(2))).isEqualTo(MAP);
    assertThat(answer(DescribeCluster.newBuilder().setKnownVersion(3).setOnlyZone("dock")))
        .isEqualTo(ClusterMap.newBuilder().setVersion(3).build());
  }

  private static ClusterMap answer(DescribeCluster.Builder question) {
    return new Descriptions(MAP::getVersion, () -> MAP).answer(question.build()).getCluster();
  }

  private static ClusterMap mapOf(int nodes, int groups) {
    ClusterMap.Builder map = ClusterMap.newBuilder().setVersion(3);
    for (int node = 1; node <= nodes; node++) {
      map.addNodes(NodeAddress.newBuilder().setNumber(node).setHost("rack" + node).setPort(7400));
    }
    for (int group = 1; group <= groups; group++) {
      map.addGroups(
          GroupPlacement.newBuilder()
              .addAllReplicas(IntStream.range(group, group + 5).boxed().toList()));
    }
    return map.build();
  }
}
