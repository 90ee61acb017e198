package io.viewq.api.survey;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.survey.GroupHealth.State;
import io.viewq.api.survey.GroupHealth.Unready;
import io.viewq.api.survey.SurveyReport.Change;
import io.viewq.group.NodeId;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SurveyTest {
  private final Survey survey = new Survey(this::ask, () -> this.nowMillis);
  private final List<Integer> asked = new ArrayList<>();
  private final Set<Integer> down = new HashSet<>();
  private ClusterMap map = ring(5, 1);
  private String answeringCluster = "c1";
  private boolean replicasAreReady = true;
  private Roles roles = new Roles(List.of(), Map.of());
  private Map<Integer, List<String>> suspected = Map.of();
  private long nowMillis;
  private long requests;

  @Test
  void eachFailureLeavesAGroupOneFewerToTake() {
    assertThat(nextRound().groups().getFirst().canLose()).isEqualTo(2);

    down.add(2);
    GroupHealth group = nextRound().groups().getFirst();
    assertThat(group.canLose()).isEqualTo(1);
    assertThat(group.notReady()).containsExactly(new Unready("n2", "not answering", false));

    down.addAll(Set.of(3, 4));
    replicasAreReady = false;
    group = nextRound().groups().getFirst();
    assertThat(group.state()).isEqualTo(State.WAITING);
    assertThat(group.sequencer()).isNull();
    assertThat(group.notReady()).contains(new Unready("n1", "waiting for a majority", false));
  }

  @Test
  void onlyOneEndOfABrokenLinkCounts() {
    suspected = Map.of(2, List.of("n5"), 3, List.of("n5"));

    GroupHealth group = nextRound().groups().getFirst();

    assertThat(group.state()).isEqualTo(State.SERVING);
    assertThat(group.canLose()).isEqualTo(1);
    assertThat(group.ready()).containsExactly("n1", "n2", "n3", "n4");
    assertThat(group.notReady()).containsExactly(new Unready("n5", "cut off from n2, n3", true));
  }

  @Test
  void aSuspectedNodeThatIsDownCountsOnce() {
    down.add(5);
    suspected = Map.of(1, List.of("n5"), 2, List.of("n5"));

    assertThat(nextRound().groups().getFirst().canLose()).isEqualTo(1);
  }

  @Test
  void anEarlierReleasesReportSuspectsNobody() {
    assertThat(Json.MAPPER.readValue("{\"clock_ms\":1}", SurveyReport.class).suspected()).isEmpty();
  }

  @Test
  void viewersShareARound() {
    nextRound();
    nowMillis += Survey.ROUND_MILLIS - 1;

    survey.overview(map, roles, "").join();

    assertThat(asked).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void aLargeClusterIsAskedInTurnsAndForgottenAfterAPause() {
    map = ring(1_000, 640);
    assertThat(nextRound().groups()).extracting(GroupHealth::state).contains(State.UNKNOWN);
    assertThat(asked).hasSize(Survey.NODES_PER_ROUND);

    Overview tenth = Stream.generate(this::nextRound).limit(9).toList().getLast();
    assertThat(asked).hasSize(1_000).doesNotHaveDuplicates();
    assertThat(tenth.groups()).extracting(GroupHealth::state).containsOnly(State.SERVING);

    nowMillis += Survey.FORGET_MILLIS;
    assertThat(nextRound().nodes())
        .filteredOn(node -> node.vitals() != null)
        .hasSize(Survey.NODES_PER_ROUND);
  }

  @Test
  void ratesComeFromTwoReportsOfOneProcess() {
    requests = 1_000;
    assertThat(nextRound().rates()).isNull();

    requests += 300;
    assertThat(nextRound().rates()).isEqualTo(new Overview.Rates(1_000, 0, 15, 19.9));

    requests = 10;
    assertThat(nextRound().rates()).isNull();
  }

  @Test
  void anotherClustersNodeIsNotTakenForOurs() {
    answeringCluster = "c2";

    assertThat(nextRound().nodes())
        .extracting(Overview.Node::problem)
        .containsOnly("another node has its address");
  }

  @Test
  void viewsWithOneReasonBecomeOneEvent() {
    List<Timeline.Event> events =
        Timeline.of(
            Stream.of(
                new Change(0, 7, 90_000, "failover", "n2 is silent"),
                new Change(0, 7, 1_000, "failover", "n2 is silent"),
                new Change(3, 5, 1_200, "failover", "n2 is silent"),
                new Change(3, 6, 1_300, "removed", "n2 is removed"),
                new Change(3, 9, 60_000, "failover", "n2 is silent")),
            List.of(0, 1, 2, 3));

    assertThat(events)
        .map(event -> event.atMs() + " " + event.cause() + " " + event.groups())
        .containsExactly("60000 failover [3]", "1300 removed [3]", "1000 failover [0, 3]");
  }

  @Test
  void anEventFromBeforeWhatIsRememberedOfAGroupIsPartial() {
    Stream<Change> sightings =
        Stream.of(
            new Change(0, 1, 1_000, "founded", ""),
            new Change(0, 2, 20_000, "failover", "n2 is silent"),
            new Change(0, 3, 40_000, "joined", "n2 is back"),
            new Change(1, 9, 40_100, "joined", "n2 is back"),
            new Change(0, 4, 60_000, "failover", "n3 is silent"));

    assertThat(Timeline.of(sightings, List.of(0, 1)))
        .map(Timeline.Event::partial)
        .containsExactly(false, false, true, true);
  }

  @Test
  void aDrainedNodeIsNotJustReady() {
    roles = new Roles(List.of(), Map.of(new NodeId(2), "drained"));

    assertThat(nextRound().nodes()).map(Overview.Node::state).startsWith("active", "drained");
  }

  @Test
  void oneWrongClockMovesNoEvent() {
    for (long wrongMs : List.of(0L, 900_000L)) {
      Stream<Change> sightings =
          Stream.of(wrongMs, 60_000L, 60_000L)
              .map(atMs -> new Change(0, 7, atMs, "failover", "n2 is silent"));

      assertThat(Timeline.of(sightings, List.of(0)))
          .map(Timeline.Event::atMs)
          .containsExactly(60_000L);
    }
  }

  private Overview nextRound() {
    nowMillis += Survey.ROUND_MILLIS;
    return Json.MAPPER.readValue(survey.overview(map, roles, "").join(), Overview.class);
  }

  private CompletableFuture<SurveyReport> ask(NodeAddress node, String token) {
    int number = node.getNumber();
    asked.add(number);
    if (down.contains(number)) {
      return CompletableFuture.failedFuture(new IOException("not answering"));
    }
    double total = (double) requests;
    return CompletableFuture.completedFuture(
        new SurveyReport(
            answeringCluster,
            "n" + number,
            nowMillis,
            new SurveyReport.Vitals(replicasAreReady, false, false, 0, 0),
            new Traffic(
                total, 0, List.of(new Traffic.Bucket(10, 0), new Traffic.Bucket(20, total))),
            suspected.getOrDefault(number, List.of()),
            IntStream.range(0, map.getGroupsCount())
                .filter(group -> map.getGroups(group).getReplicasList().contains(number))
                .mapToObj(
                    group ->
                        new SurveyReport.Replica(
                            group, replicasAreReady, 1, "n1", "a majority", false, null, null))
                .toList(),
            List.of(),
            /* program= */ null,
            /* copies= */ List.of()));
  }

  private static ClusterMap ring(int nodes, int groups) {
    ClusterMap.Builder map = ClusterMap.newBuilder().setClusterId("c1").setNode(1);
    IntStream.rangeClosed(1, nodes)
        .forEach(
            n -> map.addNodes(NodeAddress.newBuilder().setNumber(n).setHost("host").setPort(7400)));
    for (int group = 0; group < groups; group++) {
      int first = group * nodes / groups;
      List<Integer> roster = IntStream.range(0, 5).mapToObj(i -> (first + i) % nodes + 1).toList();
      map.addGroups(GroupPlacement.newBuilder().addAllReplicas(roster));
    }
    return map.build();
  }
}
