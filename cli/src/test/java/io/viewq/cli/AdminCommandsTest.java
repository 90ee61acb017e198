package io.viewq.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.prometheus.metrics.core.metrics.Gauge;
import io.viewq.api.backend.Backend.SeenView;
import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.Roster;
import io.viewq.group.Status;
import io.viewq.group.Status.Role;
import io.viewq.group.View;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AdminCommandsTest extends CommandTest {
  @BeforeEach
  void start() throws IOException {
    startNodes(3);
    for (ScriptedNode node : nodes) {
      node.status = new Status(Role.JOINING, null, false, false, 0, "more disks");
    }
  }

  @Test
  void statusCountsTheFailuresThatAreLeft() {
    serve();
    assertThat(viewq("status").out()).contains("each can take 1 more failure.");

    nodes.getLast().close();
    Outcome outcome = viewq("status --groups");
    assertThat(outcome.exitCode()).isZero();
    assertThat(outcome.out()).containsPattern("0 +n1 +n1,n2 +0 +n3: unreachable");
    assertThat(viewq("status --json").out()).contains("\"sequencer\":\"n1\"", "\"can_lose\":0");
  }

  @Test
  void statusCountsOnlyOneEndOfABrokenLink() {
    serve();
    nodes.getLast().suspected = List.of(new NodeId(2));

    Outcome outcome = viewq("status --groups");

    assertThat(outcome.exitCode()).isZero();
    assertThat(outcome.out())
        .contains("each can take 0 more failures.")
        .containsPattern("0 +n1 +n1,n3 +0 +n2: cut off from n3");
  }

  @Test
  void statusCallsNoServingGroupWaitingForItsBrokenLinks() {
    serve();
    nodes.getFirst().suspected = List.of(new NodeId(2), new NodeId(3));
    nodes.getLast().suspected = List.of(new NodeId(2));

    assertThat(viewq("status").out()).contains("groups serve, and each can take 0 more");
  }

  @Test
  void aNodeCanStopOnlyIfAMajorityIsLeft() {
    assertThat(viewq("can-stop n1").exitCode()).isEqualTo(3);
    serve();
    assertThat(viewq("can-stop n1").exitCode()).isZero();
    assertThat(viewq("can-stop n1 --spare 1").exitCode()).isEqualTo(3);
    assertThat(viewq("can-stop 127.0.0.1 --json").out())
        .contains("\"safe\":false", "\"nodes\":[\"n1\",\"n2\",\"n3\"]");
    assertThat(viewq("can-stop n4").exitCode()).isEqualTo(2);

    nodes.getLast().close();
    assertThat(viewq("can-stop n3").exitCode()).isZero();
    Outcome refusal = viewq("can-stop n2");
    assertThat(refusal.exitCode()).isEqualTo(3);
    assertThat(refusal.out()).contains("n3: unreachable | n2: stopped");
  }

  @Test
  void aNodeThatAnswersAtAnothersAddressDoesNotCountForIt() {
    serve();
    nodes.getLast().map = nodes.getLast().map.toBuilder().setNode(4).build();

    assertThat(viewq("status").out())
        .containsPattern("directory +serving +0 +n3: n4 answers instead");
    assertThat(viewq("can-stop n2").exitCode()).isEqualTo(3);
  }

  @Test
  void statusNamesTheNodesWhoseDisksAreLow() {
    serve();
    assertThat(viewq("status").out()).doesNotContain("low");

    Gauge.builder().name("viewq_disk_low").register(nodes.getLast().metrics).set(1);
    assertThat(viewq("status").out()).contains("The disk is low on n3,");
  }

  @Test
  void aNodeCannotStopIfTheDirectoryNeedsIt() {
    serve();
    nodes.getLast().isDirectoryBehind = true;
    assertThat(viewq("status").out()).containsPattern("directory +serving +0 +n3: waiting");
    assertThat(viewq("can-stop n3").exitCode()).isZero();
    Outcome refusal = viewq("can-stop n2");
    assertThat(refusal.exitCode()).isEqualTo(3);
    assertThat(refusal.out())
        .containsPattern("directory +waiting +0 +n3: waiting for .* n2: stopped");
  }

  @Test
  void aNewNodeThatKnowsOfNoReplicaDoesNotVouchForAStop() {
    serve();
    ScriptedNode asked = nodes.getFirst();
    asked.map =
        asked.map.toBuilder()
            .setVersion(0)
            .setGroups(0, GroupPlacement.getDefaultInstance())
            .build();

    Outcome refusal = viewq("can-stop n2 n3 --json");
    assertThat(refusal.exitCode()).isEqualTo(3);
    assertThat(refusal.out()).contains("\"endangered\":[{\"group\":0");
  }

  @Test
  void aNodeWithASickDiskMayStopButStandsInForNoOther() {
    serve();
    nodes.getFirst().trouble = Optional.of("its disk did not sync");

    assertThat(viewq("can-stop n1").exitCode()).isZero();
    Outcome refusal = viewq("can-stop n2");
    assertThat(refusal.exitCode()).isEqualTo(3);
    assertThat(refusal.out()).contains("its disk did not sync");
  }

  @Test
  void nodesOfAnEarlierReleaseAreJudgedByTheirVitals() throws IOException {
    serve();
    ScriptedNode old = nodes.getLast();
    HttpServer front = withoutCheckup(old);
    try {
      ClusterMap.Builder map = nodes.getFirst().map.toBuilder();
      map.setNodes(2, map.getNodes(2).toBuilder().setPort(front.getAddress().getPort()));
      nodes.getFirst().map = map.build();
      assertThat(viewq("can-stop n2").exitCode()).isZero();

      Gauge.builder().name("viewq_disk_low").register(old.metrics).set(1);
      assertThat(viewq("can-stop n2").out()).contains("n3: its disk is low on space");
    } finally {
      front.stop(0);
    }
  }

  @Test
  void theOnlyNodeThatJoinsTheOthersCannotStop() {
    serve();
    nodes.getLast().suspected = List.of(new NodeId(2));

    assertThat(viewq("can-stop n2").exitCode()).isZero();
    assertThat(viewq("can-stop n3").exitCode()).isZero();
    Outcome refusal = viewq("can-stop n1");
    assertThat(refusal.exitCode()).isEqualTo(3);
    assertThat(refusal.out()).contains("n2: cut off from n3");
  }

  @Test
  void aReplicaThatTheMapDoesNotKnowYetCounts() {
    serve();
    ScriptedNode asked = nodes.getFirst();
    asked.map =
        asked.map.toBuilder().setGroups(0, GroupPlacement.newBuilder().addReplicas(1)).build();

    assertThat(viewq("can-stop n2 n3 --json").out()).contains("\"endangered\":[{\"group\":0");
  }

  @Test
  void aNodeThatWasRemovedWhileDeadDoesNotSpeakForTheCluster() throws IOException {
    ScriptedNode added = new ScriptedNode();
    nodes.add(added);
    ClusterMap.Builder newer = nodes.getFirst().map.toBuilder().setVersion(2).removeNodes(0);
    newer.addNodes(newer.getNodes(0).toBuilder().setNumber(4).setPort(added.port));
    newer.setGroups(0, GroupPlacement.newBuilder().addAllReplicas(List.of(2, 3, 4)));
    for (int number = 2; number <= 4; number++) {
      nodes.get(number - 1).map = newer.setNode(number).build();
    }

    Outcome outcome = viewq("status");
    assertThat(outcome.err()).contains("n1 is not in the cluster's map");
    assertThat(outcome.out()).contains("n4").doesNotContain("n1");
  }

  @Test
  void aMapThatNoOtherNodeConfirmsIsCalledSo() {
    nodes.getLast().close();
    assertThat(viewq("status").err()).isEmpty();
    nodes.get(1).close();
    assertThat(viewq("status").err()).contains("too few nodes answered");
  }

  @Test
  void viewsWaitsForASlowSurveyButOnlyUntilItsTimeout() {
    nodes.getFirst().recentViews = List.of(failover("n9 went silent"));
    // A real survey waits without a thread. This runs on the common pool, which on two cores has
    // one for the reports of all three nodes, and which adds another for a join but not for a
    // sleep.
    nodes.getFirst().onReadingMap =
        () -> new CompletableFuture<>().completeOnTimeout("", 2_200, MILLISECONDS).join();

    assertThat(viewq("views --timeout 100ms").exitCode()).isEqualTo(4);
    assertThat(viewq("views").out()).contains("n9 went silent");
  }

  @Test
  void viewsHearsFromAClusterOfMoreThanOneRound() {
    ScriptedNode asked = nodes.getFirst();
    ScriptedNode last = nodes.getLast();
    ClusterMap.Builder large = asked.map.toBuilder().removeNodes(2);
    for (int number = 3; number <= 101; number++) {
      large.addNodes(large.getNodes(0).toBuilder().setNumber(number).setPort(last.port));
    }
    asked.map = large.build();
    last.map = large.setNode(101).build();
    last.recentViews = List.of(failover("n100 went silent"));

    Outcome outcome = viewq("views");
    assertThat(outcome.out()).contains("n100 went silent");
    assertThat(outcome.err()).contains("nodes did not report");
  }

  @Test
  void statusSaysWhatAGroupWaitsFor() {
    Outcome outcome = viewq("status");
    assertThat(outcome.exitCode()).isEqualTo(4);
    assertThat(outcome.out()).contains("n1,n2,n3: waiting for more disks");
  }

  /** Serves all of a node's pages but the one that 0.2.0 added. */
  private static HttpServer withoutCheckup(ScriptedNode node) throws IOException {
    HttpServer front =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    front.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String path = exchange.getRequestURI().getPath().replace("checkup", "unknown");
            var page =
                (HttpURLConnection)
                    URI.create("http://127.0.0.1:" + node.port + path).toURL().openConnection();
            exchange.sendResponseHeaders(page.getResponseCode(), 0);
            if (page.getResponseCode() == 200) {
              page.getInputStream().transferTo(exchange.getResponseBody());
            }
          }
        });
    front.start();
    return front;
  }

  private static SeenView failover(String reason) {
    List<NodeId> members = List.of(new NodeId(1));
    Roster roster = Roster.vacant(members);
    return new SeenView(
        new View(
            2,
            7,
            Epoch.NONE,
            members.getFirst(),
            members,
            roster,
            View.Cause.FAILOVER,
            reason,
            true,
            0,
            0),
        1);
  }
}
