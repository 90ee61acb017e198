package io.viewq.cluster.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.group.NodeId;
import io.viewq.state.levels.LevelException;
import io.viewq.state.levels.Program;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class UpgradesTest {
  private static final Program OLD = new Program("1.0.0", 1, 1);
  private static final Program NEW = new Program("2.0.0", 1, 2);

  private final ClusterConfig cluster = TestClusters.cluster(4, 1, 3);
  private final Topology first = Topology.of(cluster).withLevel(Program.FIRST_LEVEL);

  @Test
  void theLevelRisesOnceEveryNodeHasItAndNothingElseChanges() {
    Topology raised = upgrade(first, NEW, NEW, new Program("2.0.1", 1, 2), NEW);

    assertThat(raised).isEqualTo(first.withLevel(2)).isNotEqualTo(first);
  }

  @Test
  void theRefusalNamesTheNodesThatAreOlderOrSilent() {
    assertThatThrownBy(() -> upgrade(first, OLD, NEW, OLD))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(
            "until every node runs viewq 2.0.0 (no answer from n4; viewq 1.0.0 runs on n1, n3)");
  }

  @Test
  void aNodeThatWasAddedSinceTheOthersAnsweredCounts() {
    var newcomer = new MapChange.Newcomer(new Address("127.0.0.9", 17_400), "");
    Topology grown = after(first, new MapChange.Add(List.of(newcomer)));

    assertThatThrownBy(() -> upgrade(grown, NEW, NEW, NEW, NEW))
        .hasMessageContaining("no answer from n5");
  }

  @Test
  void neitherARepeatNorAnyOtherChangeLowersTheLevel() {
    Topology raised = first.withLevel(2);

    assertThat(upgrade(first, OLD, OLD)).isEqualTo(first);
    assertThat(upgrade(raised, NEW)).isEqualTo(raised);
    assertThat(upgrade(raised, OLD, OLD, OLD, OLD)).isEqualTo(raised);
    Topology shrunk = Editor.publish(after(raised, new MapChange.Remove(List.of(new NodeId(4)))));
    assertThat(shrunk.level()).isEqualTo(2);
  }

  @Test
  void aRecoveryRaisesTheLevelOnlyAsFarAsItNeeds() {
    var answers =
        List.of(
            new MapChange.NodeProgram(new NodeId(1), new Program("0.5.0", 2, 3)),
            new MapChange.NodeProgram(new NodeId(2), new Program("0.6.0", 2, 4)));
    var forced =
        new Proposal(new MapChange.Upgrade(answers), /* dryRun= */ false, /* force= */ true);

    assertThat(new Editor(cluster).apply(first.withLevel(2), forced).level()).isEqualTo(3);
    assertThat(new Editor(cluster).apply(first.withLevel(4), forced).level()).isEqualTo(4);
  }

  /** The command line of 0.2.0 refuses a map with a field that it does not know. */
  @Test
  void onlyALaterLevelIsWritten() throws IOException {
    Topology raised = first.withLevel(2);

    assertThat(TopologyJson.MAPPER.writeValueAsString(first)).doesNotContain("level");
    assertThat(TopologyJson.unpack(TopologyJson.pack(first), Topology.class).level()).isOne();
    assertThat(TopologyJson.unpack(TopologyJson.pack(raised), Topology.class)).isEqualTo(raised);
  }

  @Test
  void aCommandShowsTheMapOfALaterLevelButDoesNotActOnIt() {
    Topology later = first.withLevel(Program.CURRENT.highestLevel() + 1);
    JsonNode page = TopologyJson.MAPPER.valueToTree(MapPage.of(cluster, later));
    page.withObject("/map").put("novelty", 1);

    assertThat(MapPage.readKnownPart(page).map()).isEqualTo(later);
    assertThatThrownBy(() -> MapPage.read(page)).isInstanceOf(LevelException.class);
  }

  private Topology upgrade(Topology map, Program... ofNodes) {
    return after(
        map,
        new MapChange.Upgrade(
            IntStream.range(0, ofNodes.length)
                .mapToObj(i -> new MapChange.NodeProgram(new NodeId(i + 1), ofNodes[i]))
                .toList()));
  }

  private Topology after(Topology map, MapChange change) {
    return new Editor(cluster).apply(map, Proposal.of(change));
  }
}
