package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.admin.text.Json;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.client.Zone;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.topology.Placement;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.service.Caller;
import io.viewq.state.validation.ValidRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients and local clusters outlive the replacement of their nodes. */
@Timeout(120)
@Tag("slow")
class ChangingClusterTest extends SecureNodesScenario {
  @Test
  void aClientAndItsWaitingClaimOutliveEveryNodeThatItKnew() throws Exception {
    found(3, "--groups=2", "--racks=a,b,c");
    try (ViewqClient client =
        Credentials.ofOperator(site()).javaClient(List.of(address(1))).build()) {
      Zone zone = client.zone("bay");
      Session session = zone.openSession("w").run();
      enqueue(session, "old");
      var waiting = zone.openSession("robot").run().claim(Duration.ofSeconds(60), "new").start();

      assertThat(cluster("remove", "n1").err()).contains("2 nodes would be left");
      assertThat(cluster("add", address(4), "--racks=a", "--dry-run").out())
          .contains("Nothing was changed");
      assertThat(
              Json.MAPPER
                  .readTree(cluster("add", address(4), "--racks=a", "--dry-run", "--json").out())
                  .at("/nodes/3/state")
                  .asString())
          .isEqualTo("joining");
      assertThat(home(4)).doesNotExist();
      nodes.remove(3).close();
      succeed(cluster("add", address(4), address(5), "--racks=a,b"));
      succeed(cluster("replace", "n3", address(3)));
      start(4, 5, 6);
      failures.allowRemovalOf(1, 2);
      succeed(cluster("remove", "n1", "n2"));
      await(
          () ->
              failures.hasStoppedAsRemoved(1)
                  || (nodes.get(1).backend().replicas().join().isEmpty()
                      && !nodes.get(1).backend().isReady()));
      enqueue(session, "new");
      assertThat(waiting.get()).hasSize(1);
      nodes.remove(1).stop();
      nodes.remove(2).stop();

      assertThat(zone.queue("old").run().getReady()).isOne();
      assertThat(cluster("show").out())
          .contains("All replicas are in place", "sequencer")
          .doesNotContain("n1");
      assertThatThrownBy(() -> start(1)).hasMessageContaining("has been removed");
    }
  }

  @Test
  void aClaimThatNobodyRetriesGoesOnWaitingWhenItsGroupOfOneMoves() throws Exception {
    found(1, "--groups=1");
    try (ViewqClient client =
        Credentials.ofOperator(site()).javaClient(List.of(address(1))).build()) {
      Session session = client.zone("bay").openSession().run();
      Write.Builder claim = Write.newBuilder().setSession(session.id()).setSeq(1_000);
      claim.setWaitMs(60_000).setClaim(Claim.newBuilder().addQueues("new"));
      CompletableFuture<Reply> waiting =
          submitAt(1, Request.newBuilder().setZone("bay").setWrite(claim).build());

      succeed(cluster("add", address(2)));
      start(2);
      succeed(cluster("drain", "n1"));
      await(() -> nodes.get(1).backend().replicas().join().isEmpty());
      enqueue(session, "new");

      assertThat(waiting.get().getClaims().getTasksList()).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void allNodesThatHaveTheMapCanBeReplacedAtOnce(int count) throws Exception {
    found(count, "--groups=2");
    succeed(run("enqueue", "bay", "q", "1", "--id=kept", "--cluster=" + site()));

    for (int number = 1; number <= count; number++) {
      failures.allowRemovalOf(number);
      succeed(cluster("replace", "n" + number, address(count + number)));
    }
    succeed(cluster("replace", "n1", address(count + 1)));
    start(IntStream.rangeClosed(count + 1, 2 * count).toArray());
    succeed(cluster("wait"));

    IntStream.rangeClosed(1, count).forEach(number -> nodes.remove(number).close());
    assertThat(site().resolve("client.toml")).content().doesNotContain(address(1));
    assertThat(run("enqueue", "bay", "q", "1", "--id=kept", "--json", "--cluster=" + site()).out())
        .containsPattern("created.: ?false");
  }

  @Test
  void aLocalClusterStartsWithoutTheNodesThatWereReplaced() throws Exception {
    found(1, "--groups=1");
    failures.allowRemovalOf(1);
    succeed(cluster("replace", "n1", address(2)));
    start(2);
    succeed(cluster("wait"));

    try (LocalCluster local = LocalCluster.lasting(site(), LocalCluster.Shape.DEFAULT, 0)) {
      assertThat(local.nodes()).extracting(LocalNode::name).containsExactly("n2");
    }
  }

  @Test
  void aLocalClusterStartsWithoutANodeWhoseSuccessorHasItsAddress() throws Exception {
    found(3, "--groups=1");
    await(() -> mapAt(1).groups().stream().allMatch(Placement::founded));
    failures.allowRemovalOf(3);
    succeed(cluster("replace", "n3", address(3)));

    try (LocalCluster local = LocalCluster.lasting(site(), LocalCluster.Shape.DEFAULT, 0)) {
      assertThat(local.nodes()).extracting(LocalNode::name).containsExactly("n1", "n2", "n4");
    }
  }

  @Test
  void anAddedNodeWithoutAMapDoesNotCallAFieldOfLevel3Invalid() throws Exception {
    found(3, "--groups=1");
    succeed(cluster("add", address(4)));
    for (int node = 1; node <= 3; node++) {
      nodes.remove(node).close();
    }
    start(4);
    ListTasks wave = ListTasks.newBuilder().setTag("noon").setState(TaskState.READY).build();

    Reply reply = submitAt(4, Request.newBuilder().setZone("bay").setListTasks(wave).build()).get();

    assertThat(reply.getFailure().getCode()).isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void anImportWithAFieldOfLevel3AddsNoRowAtLevel2() throws Exception {
    foundAtLevel2();
    Path file = scratch.resolve("tasks.csv");
    for (String field : List.of("locks", "on_cancelled")) {
      Files.writeString(file, "id,queue,after,%s\na,one,,\nb,two,a,continue\n".formatted(field));

      var outcome = run("import", file.toString(), "--zone=bay", "--cluster=" + site());

      assertThat(outcome.exitCode()).isEqualTo(ExitCode.USAGE.number());
      assertThat(outcome.err())
          .contains("nothing was imported", "Line 3 has `" + field, "level 3", "cluster upgrade");
    }
    assertThat(run("task", "bay", "a", "--cluster=" + site()).exitCode())
        .isEqualTo(ExitCode.REFUSED.number());
  }

  @Test
  void aNodeCallsAFieldOfLevel3InvalidOnlyWhileItCanAskTheDirectory() throws Exception {
    foundAtLevel2();
    ListTasks wave = ListTasks.newBuilder().setTag("noon").setState(TaskState.READY).build();
    Request request = Request.newBuilder().setZone("bay").setListTasks(wave).build();
    await(() -> refusalAt(1, request) == ErrorCode.INVALID_REQUEST);

    nodes.remove(2).close();
    nodes.remove(3).close();

    assertThat(refusalAt(1, request)).isEqualTo(ErrorCode.NO_QUORUM);
  }

  private void foundAtLevel2() throws Exception {
    succeed(
        run(
            "init",
            site().toString(),
            "--secure",
            "--groups=1",
            "--nodes=" + String.join(",", address(1), address(2), address(3))));
    for (int node = 1; node <= 3; node++) {
      Path file = home(node).resolve(NodeFile.NAME);
      Files.writeString(
          file, Files.readString(file).replaceFirst("(?m)^first_level.*", "first_level = 2"));
    }
    start(1, 2, 3);
    await(() -> nodes.values().stream().allMatch(node -> node.backend().isReady()));
  }

  private ErrorCode refusalAt(int node, Request request) {
    try {
      return submitAt(node, request).get().getFailure().getCode();
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }

  private CompletableFuture<Reply> submitAt(int node, Request request) throws Exception {
    CompletableFuture<Reply> answer = new CompletableFuture<>();
    Caller caller =
        new Caller() {
          @Override
          public void reply(Reply reply) {
            answer.complete(reply);
          }

          @Override
          public boolean isGone() {
            return false;
          }
        };
    nodes.get(node).backend().submit(ValidRequest.of(request), caller);
    return answer;
  }
}
