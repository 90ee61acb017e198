package io.viewq.cli;

import static io.viewq.cli.Sample.viewq;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.cli.SampleClient.Question;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** What an operator does and sees while taking a cluster of processes through an upgrade. */
record UpgradeSteps(LocalCluster cluster) {
  /** Returns the one that each node runs. */
  List<String> releases() throws Exception {
    return programs().stream().map(it -> it.get("version").asString()).toList();
  }

  int level() throws Exception {
    return programs().getFirst().get("level").asInt();
  }

  /** Returns what the command said, once every replica has the level. */
  String raiseTo(int level) throws Exception {
    String said = viewq("cluster upgrade --cluster", cluster.directory());
    InProcessCluster.await(
        () ->
            programs().stream()
                .allMatch(
                    it ->
                        it.get("level").asInt() == level
                            && it.get("replicas_behind").asInt() == 0));
    return said;
  }

  /** Sends SIGTERM to the nodes, and waits for their ends. */
  void stop(List<LocalNode> nodes) throws Exception {
    nodes.forEach(LocalNode::terminate);
    for (LocalNode node : nodes) {
      assertThat(node.awaitExit(Duration.ofMinutes(1))).isTrue();
    }
  }

  void restart(LocalNode... nodes) throws Exception {
    stop(List.of(nodes));
    cluster.start();
  }

  private List<JsonNode> programs() throws Exception {
    List<JsonNode> programs = new ArrayList<>();
    for (LocalNode node : cluster.nodes()) {
      try (SampleClient client = new SampleClient(cluster.directory(), node.address())) {
        programs.add(client.ask(Question.get("/v1/node")).body().findParent("highest_level"));
      }
    }
    return programs;
  }
}
