package io.viewq.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.Zones;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.DescribeCluster;
import io.viewq.protocol.wire.Excerpt;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Site;
import java.util.Collections;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KnownMapTest {
  private static final int GROUPS = 640;
  private static final int DOCK = Zones.groupOf("dock", GROUPS);
  private static final GroupPlacement PLACEMENT =
      GroupPlacement.newBuilder().addReplicas(7).build();

  private final KnownMap map = new KnownMap();

  @BeforeEach
  void useOneZone() {
    map.use("dock");
    map.take(excerpt(5));
  }

  @Test
  void oneZoneNeedsOnlyItsOwnGroup() {
    assertThat(map.question().getDescribeCluster())
        .isEqualTo(DescribeCluster.newBuilder().setKnownVersion(5).setOnlyZone("dock").build());
    assertThat(map.placementOf(map.groupOf("dock"))).isEqualTo(PLACEMENT);
    assertThat(map.groupOf("yard")).isEqualTo(KnownMap.UNKNOWN);
    assertThat(map.take(excerpt(4))).isFalse();
  }

  @Test
  void aSecondZoneNeedsTheWholeMapEvenFromANodeThatIsBehind() {
    map.use("yard");
    assertThat(map.question().getDescribeCluster()).isEqualTo(DescribeCluster.getDefaultInstance());

    map.take(
        ClusterMap.newBuilder()
            .setVersion(4)
            .addAllGroups(Collections.nCopies(GROUPS, PLACEMENT))
            .build());
    assertThat(map.take(excerpt(6))).as("a late answer to the earlier question").isFalse();
    assertThat(map.groupOf("yard")).isEqualTo(Zones.groupOf("yard", GROUPS));
  }

  @Test
  void anExcerptOfAClusterWithSitesHoldsForItsOwnZoneAlone() {
    Excerpt one = Excerpt.newBuilder().setGroupCount(1).setZone("dock").setZoneGroup(9).build();

    map.take(excerpt(6).toBuilder().setExcerpt(one).build());

    assertThat(map.groupOf("dock")).isEqualTo(9);
    assertThat(map.groupOf("yard")).isEqualTo(KnownMap.UNKNOWN);
  }

  @Test
  void aSitesZoneIsOnItsNodesAndOnlyTheAnsweringSiteIsNearby() {
    map.use("yard");

    map.take(
        ClusterMap.newBuilder()
            .setVersion(6)
            .setNode(7)
            .addGroups(GroupPlacement.newBuilder().addReplicas(1))
            .addSites(Site.newBuilder().setName("a").addNodes(1).setFirstGroup(2))
            .addSites(
                Site.newBuilder().setName("b").addNodes(7).setFirstGroup(2).addGroups(PLACEMENT))
            .build());

    assertThat(map.placementOf(map.groupOf("b-dock"))).isEqualTo(PLACEMENT);
    assertThat(map.groupOf("yard")).isZero();
    assertThat(map.nearbyNodes()).containsExactly(7);
  }

  @Test
  void theSiteAtWhichItBeganIsNotForgottenWhileAnotherAnswers() {
    map.use("yard");
    ClusterMap.Builder whole =
        ClusterMap.newBuilder()
            .addGroups(PLACEMENT)
            .addSites(Site.newBuilder().setName("hq").addNodes(1).setFirstGroup(2))
            .addSites(Site.newBuilder().setName("b").addNodes(7).setFirstGroup(3));
    map.take(whole.setVersion(6).setNode(7).build());

    whole.setSites(1, whole.getSites(1).toBuilder().setNodes(0, 8));
    map.take(whole.setVersion(7).setNode(1).build());

    assertThat(map.nearbyNodes()).containsExactly(1);
    assertThat(map.homeNodes()).containsExactly(8);
  }

  @Test
  void onlyANodeThatHasMissedTheirSitesPromotionIsKeptFromRequests() {
    map.use("yard");
    ClusterMap.Builder whole =
        ClusterMap.newBuilder()
            .setVersion(9)
            .addGroups(PLACEMENT)
            .addSites(Site.newBuilder().setName("a").setFirstGroup(2).addGroups(PLACEMENT))
            .addSites(Site.newBuilder().setName("b").setFirstGroup(3).addGroups(PLACEMENT));
    map.take(whole.putPromotions(2, 7).build());
    map.take(whole.clearPromotions().setVersion(10).build());

    assertThat(map.hasMissedPromotion(6, readOf("a-dock"))).isTrue();
    assertThat(map.hasMissedPromotion(6, feedOf(""))).isTrue();
    assertThat(map.hasMissedPromotion(7, readOf("a-dock"))).isFalse();
    assertThat(map.hasMissedPromotion(6, readOf("b-dock"))).isFalse();
    assertThat(map.hasMissedPromotion(6, feedOf("b-"))).isFalse();

    map.forget();
    assertThat(map.hasMissedPromotion(1, readOf("a-dock"))).as("after a restore").isFalse();
  }

  @Test
  void anExcerptSaysWhetherThePromotedSiteIsItsOwn() {
    ClusterMap.Builder received = excerpt(9).toBuilder().putPromotions(3, 8);
    received.setExcerpt(received.getExcerpt().toBuilder().setSiteKey(2));
    map.take(received.build());
    assertThat(map.hasMissedPromotion(6, readOf("dock"))).isFalse();

    map.take(received.putPromotions(2, 7).build());
    assertThat(map.hasMissedPromotion(6, readOf("dock"))).isTrue();
  }

  private static Request readOf(String zone) {
    return Request.newBuilder()
        .setZone(zone)
        .setListQueues(ListQueues.getDefaultInstance())
        .build();
  }

  private static Request feedOf(String prefix) {
    return Request.newBuilder()
        .setReadEvents(ReadEvents.newBuilder().setZonePrefix(prefix))
        .build();
  }

  private static ClusterMap excerpt(long version) {
    return ClusterMap.newBuilder()
        .setVersion(version)
        .setExcerpt(Excerpt.newBuilder().setGroup(DOCK).setGroupCount(GROUPS))
        .addGroups(PLACEMENT)
        .build();
  }
}
