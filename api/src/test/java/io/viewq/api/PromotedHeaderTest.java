package io.viewq.api;

import static io.viewq.api.HttpSocket.head;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.Site;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The node has version 5 of the map, with the sites wh07 and wh08, whose groups are 2 and 3. */
class PromotedHeaderTest {
  private static final ClusterMap MAP =
      FakeBackend.MAP.toBuilder()
          .setVersion(5)
          .addSites(site("wh07", 2))
          .addSites(site("wh08", 3))
          .build();

  @AutoClose private final TestPorts node = new TestPorts();

  @BeforeEach
  void giveItSites() {
    node.backend.map = MAP;
  }

  @Test
  void answersNameThePromotionsOfThePresentMap() throws Exception {
    HttpSocket client = node.http();
    assertThat(client.get("/live").headers()).doesNotContainKey("Viewq-Promoted");

    node.backend.map =
        MAP.toBuilder().setVersion(9).putPromotions(2, 6).putPromotions(3, 8).build();
    assertThat(client.get("/live").headers()).containsEntry("Viewq-Promoted", "c1:3=8,2=6");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/zones/wh07/queues",
        "/v1/zones/wh07-dry/events",
        "/v1/events?zone_prefix=wh07-",
        "/v1/events",
        "/v1/queues?zone_prefix=wh"
      })
  void aNodeThatHasMissedAPromotionRefusesWhatConcernsThatSite(String path) throws Exception {
    assertThat(node.http().get(path, "Viewq-Promoted: c1:3=4,2=6").error())
        .isEqualTo("503 no_quorum");
    assertThat(node.backend.calls).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "wh08, c1:2=6", // Another site works on while it is cut off.
    "shared, c1:2=6",
    "wh07, c1:2=5", // So has a node after an undoing, a switch home or the directory's recovery.
    "wh07, c0:2=6" // The cluster has been restored from that one.
  })
  void anyOtherRequestIsServed(String zone, String header) throws Exception {
    node.http().send(head("GET /v1/zones/" + zone + "/queues", "Viewq-Promoted: " + header));

    assertThat(node.backend.nextCall().request().getZone()).isEqualTo(zone);
  }

  @ParameterizedTest
  @ValueSource(strings = {"c1:", "c1:2", "c1:2=6,", "c1:2=-1", "c1:2=99999999999999999999"})
  void aDamagedHeaderIsRefused(String header) throws Exception {
    assertThat(node.http().get("/v1/zones/wh07/queues", "Viewq-Promoted: " + header).error())
        .isEqualTo("400 invalid_request");
  }

  @ParameterizedTest
  @CsvSource({"+promoted, 200", "c1+promoted, 200", "c0+promoted, 421"})
  void theGuardAgainstEarlierReleasesIsNoPartOfTheClustersId(String cluster, int status)
      throws Exception {
    assertThat(node.http().get("/live", "Viewq-Cluster: " + cluster).status()).isEqualTo(status);
  }

  private static Site.Builder site(String name, int group) {
    return Site.newBuilder()
        .setName(name)
        .addNodes(1)
        .setFirstGroup(group)
        .addGroups(GroupPlacement.newBuilder().addReplicas(1));
  }
}
