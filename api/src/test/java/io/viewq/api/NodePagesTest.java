package io.viewq.api;

import static io.viewq.api.HttpSocket.head;
import static io.viewq.api.HttpSocket.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.HttpSocket.Answer;
import io.viewq.api.backend.Backend.ReplicaState;
import io.viewq.api.backend.Backend.SeenView;
import io.viewq.api.backend.LogEnds;
import io.viewq.group.Checkpoint;
import io.viewq.group.Checkpoint.DeliveredView;
import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.Roster;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.group.flush.Consent;
import io.viewq.group.log.Mark;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.state.levels.Program;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NodePagesTest {
  @AutoClose private final TestPorts node = new TestPorts();

  @Test
  void readinessFollowsTheBackend() throws Exception {
    HttpSocket client = node.http();
    assertThat(client.get("/ready").status()).isEqualTo(200);

    node.backend.ready = false;

    Answer answer = client.get("/ready");
    assertThat(answer.error()).isEqualTo("503 not_ready");
    assertThat(answer.headers()).containsKey("Retry-After");
    assertThat(client.get("/live").status()).isEqualTo(200);
  }

  @Test
  void aPollEndsAtADoubtOfItsNodeOrAtTheEndOfItsWait() throws Exception {
    HttpSocket second = node.http().send(head("GET /v1/node/doubt?node=n2&wait_ms=55000"));
    HttpSocket third = node.http().send(head("GET /v1/node/doubt?node=n3&wait_ms=600"));
    HttpSocket client = node.http();
    assertThat(client.get("/v1/node/doubt?node=n2&wait_ms=200").body()).contains("false");

    node.backend.doubt(2);

    assertThat(second.receive().body()).isEqualToIgnoringWhitespace("{\"doubted\":true}");
    assertThat(third.receive().body()).isEqualToIgnoringWhitespace("{\"doubted\":false}");
    assertThat(client.get("/v1/node/doubt?node=n2&wait_ms=55000").body()).contains("true");
    for (String query : List.of("", "node=2", "node=n2&wait_ms=55001", "node=n2&wait=1")) {
      assertThat(client.get("/v1/node/doubt?" + query).error()).isEqualTo("400 invalid_request");
    }
  }

  @Test
  void placementComesFromTheClusterMap() throws Exception {
    HttpSocket client = node.http();

    assertThat(client.get("/v1/zones/a%2Fb").body())
        .isEqualToIgnoringWhitespace(
            """
            {"zone":"a/b","group":0,"replicas":["n2","n1"],"sequencer":"n2",
             "nodes":[{"node":"n1","host":"127.0.0.1","port":7400}]}""");
    assertThat(client.get("/v1/zones/a%0Ab").error()).isEqualTo("400 invalid_request");
    assertThat(client.get("/v1/cluster").body())
        .isEqualToIgnoringWhitespace(
            """
            {"cluster_id":"c1","node":"n1","retry_window_ms":600000,
             "nodes":[{"node":"n1","host":"127.0.0.1","port":7400}],
             "groups":[{"group":0,"replicas":["n2","n1"],"sequencer":"n2"}]}""");
  }

  @Test
  void replicasShowTheirViewsAndWhatTheyWaitFor() throws Exception {
    node.backend.replicas.complete(
        List.of(
            new ReplicaState(0, Status.STARTING, Checkpoint.ORIGIN, Optional.empty(), List.of()),
            follower(4)));
    HttpSocket client = node.http();
    String follower =
        """
        "group":4,"role":"follower","view":{"id":2,"members":["n1","n2"],"sequencer":"n2",
        "cause":"founded"},"delivered":9,"digest":"ffffffffffffffff","ready":true,
        "log_end":"0000000000000002ffffffffffffffff0000000000000009"\
        """;

    assertThat(client.get("/v1/node").body())
        .isEqualToIgnoringWhitespace(
            """
            {"node":"n1","groups":[
              {"group":0,"role":"joining","view":null,"delivered":0,"digest":"0000000000000000",
               "ready":false,"waiting_for":"start-up","awaits":"other"}, {%s}],
             "suspected":[],
             "program":{"version":"%s","highest_level":%3$s,"level":%3$s,"replicas_behind":0},
             "arrival_obstacle":""}"""
                .formatted(follower, Program.CURRENT.version(), Program.CURRENT.highestLevel()));
    assertThat(client.get("/v1/node/groups/4").body())
        .isEqualToIgnoringWhitespace(
            """
            {%s,"views":[{"id":2,"members":["n1","n2"],"sequencer":"n2","cause":"founded",
                          "position":7,"reason":"founded","digest":"00000000000000ab"}]}"""
                .formatted(follower));
    assertThat(client.get("/v1/node/groups/5").error()).isEqualTo("404 not_found");
  }

  @Test
  void replicasThatFailToAnswerAreReported() throws Exception {
    node.backend.replicas.completeExceptionally(new IllegalStateException());

    assertThat(node.http().get("/v1/node").error()).isEqualTo("503 not_ready");
  }

  @Test
  void recoveryTakesAPlainPost() throws Exception {
    HttpSocket client = node.http();

    assertThat(client.get("/v1/node/recover").headers()).containsEntry("Allow", "POST");
    assertThat(client.send(head("POST /v1/node/recover?group=3")).receive().status())
        .isEqualTo(400);
    assertThat(client.send(head("POST /v1/node/recover")).receive().body())
        .isEqualTo(
            "{\"node\":\"n1\",\"groups\":[3,5],\"refusals\":[{\"group\":4,\"reason\":\"why\"}]}\n");
    assertThat(node.backend.lastOrder.consentFor(3)).contains(Consent.TO_NEWEST_LOG);
  }

  @Test
  void recoveryCoversOnlyWhatItsBodyNames() throws Exception {
    Mark end = new Mark(new Epoch(2, -1), 9);
    String body = "{\"groups\":[{\"group\":3,\"log_end\":\"%s\"}],\"start_empty\":true}";

    assertThat(recover(body.formatted(LogEnds.format(end))).status()).isEqualTo(200);
    assertThat(node.backend.lastOrder.consentFor(3)).contains(new Consent(end, true));
    assertThat(node.backend.lastOrder.consentFor(5)).isEmpty();

    assertThat(recover(body.formatted("9")).error()).isEqualTo("400 invalid_request");
    assertThat(recover("{\"groups\":[{\"group\":3},{\"group\":3}]}").status()).isEqualTo(400);
  }

  private Answer recover(String body) throws Exception {
    String head = head("POST /v1/node/recover", "Content-Length: " + body.length());
    return node.http().send(head + body).receive();
  }

  @Test
  void unknownPathsAndMethodsGetErrorsInTheUsualForm() throws Exception {
    HttpSocket client = node.http();

    for (String path : List.of("/x", "*", "/v1/zones", "/v1/zones/z/", "/v1/zones/z/tasks/a/b")) {
      assertThat(client.get(path).error()).as(path).isEqualTo("404 not_found");
    }
    assertThat(client.get("/v1/zones/z/claim").error()).isEqualTo("405 method_not_allowed");
  }

  @Test
  void metricsCountRequestsByInterfaceVerbAndOutcome() throws Exception {
    HttpSocket client = node.http().send(write("cancel", "{\"task\":\"a\"}"));
    node.backend.nextCall().caller().reply(Replies.failure(ErrorCode.TASK_NOT_FOUND, "No."));
    client.receive();
    client.send(write("cancel", "{}")).receive();
    node.greeted().send(NativeSocket.ping(1)).receive();

    String count = "viewq_request_duration_seconds_count";
    assertThat(client.get("/metrics").body())
        .contains(count + "{interface=\"http\",outcome=\"task_not_found\",verb=\"cancel\"} 1")
        .contains(count + "{interface=\"http\",outcome=\"invalid_request\",verb=\"unknown\"} 1")
        .contains(count + "{interface=\"native\",outcome=\"ok\",verb=\"describe_cluster\"} 1")
        .contains("viewq_client_connections 2");
  }

  private static ReplicaState follower(int group) {
    List<NodeId> members = List.of(new NodeId(1), new NodeId(2));
    View view =
        new View(
            2,
            7,
            Epoch.NONE,
            members.getLast(),
            members,
            Roster.vacant(members),
            View.Cause.FOUNDED,
            "founded",
            true,
            0,
            0);
    return new ReplicaState(
        group,
        new Status(Status.Role.FOLLOWER, members.getLast(), true, true, 0, ""),
        new Checkpoint(9, 9, 0, -1, List.of(new DeliveredView(view, 7, 0xab))),
        Optional.of(new Mark(new Epoch(2, -1), 9)),
        List.of(new SeenView(view, 1_000)));
  }
}
