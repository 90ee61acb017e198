package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Json;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.topology.Topology;
import io.viewq.node.Removal;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Node 1 has the shared group and the directory, and node 2 the only site. */
@Tag("slow")
@Timeout(180)
class RemoveSiteTest extends InProcessClusterScenario {
  @BeforeEach
  void serveASite() throws Exception {
    serve(2, "--replicas=1", "--groups=1", "--site-groups=2", "--sites=-,wh01");
    cluster.enqueue("office");
    succeed(cluster.viewq("enqueue wh01-a pick 1 --id=t1"));
  }

  @Test
  void aLivingSiteLeavesOnceItsTasksAreFinishedAndCanComeBack() throws Exception {
    Topology before = cluster.mapAt(1);
    assertRefused(cluster.viewq("cluster remove-site wh01"), "unfinished tasks: 1", "wh01-a");
    assertRefused(cluster.viewq("cluster remove-site wh1"), "there is no site wh1");
    assertThat(cluster.mapAt(1).nodes()).isEqualTo(before.nodes());
    String cursor = cluster.get(1, "/v1/events?after=now").get("next").asString();
    succeed(cluster.viewq("cancel wh01-a t1"));

    cluster.failures.allowRemovalOf(2);
    succeed(cluster.viewq("cluster remove-site wh01"));
    cluster.crash(2);

    succeed(cluster.viewq("cluster remove-site wh01"));
    assertThat(succeed(cluster.viewq("status")).out()).doesNotContain("wh01");
    assertThat(cluster.get(1, "/v1/events?after=" + cursor).get("events")).hasSize(1);
    assertThat(cluster.get(1, "/v1/zones/wh01-a").has("site")).isFalse();
    cluster.enqueue("wh01-a");

    succeed(cluster.viewq("cluster add --site=wh01 " + cluster.address(3)));
    cluster.install(3, cluster.files());
    cluster.start(3);
    succeed(cluster.viewq("cluster wait"));
    assertThat(cluster.get(1, "/v1/zones/wh01-a").get("replicas")).hasToString("[\"n3\"]");
    assertThat(cluster.readyIn("wh01-a", 3)).isOne();
  }

  @Test
  void aDeadSiteNeedsDiscardAndItsNodesStopIfTheyReturn() throws Exception {
    succeed(cluster.viewq("zone move wh01-a"));
    cluster.crash(2);
    assertRefused(cluster.viewq("cluster remove-site wh01"), "do not serve", "--discard");

    assertThat(succeed(cluster.viewq("cluster remove-site wh01 --discard --yes")).out())
        .contains("'viewq resume --site wh01 --old-nodes-stopped'");

    succeed(cluster.viewq("cluster remove-site wh01 --discard --yes"));
    assertThat(cluster.get(1, "/v1/zones/wh01-a/queues").get("queues")).isEmpty();
    assertThat(cluster.viewq("revoke 000000000000000a").err()).contains("wh01 are not fenced");
    assertRefused(
        cluster.viewq("resume --old-nodes-stopped"),
        "'viewq resume --site wh01 --old-nodes-stopped'");
    succeed(cluster.viewq("resume --site=wh01 --old-nodes-stopped"));
    succeed(cluster.viewq("revoke 000000000000000a"));
    cluster.start(2);
    cluster.awaitEnd(Removal.class, 2);
  }

  @Test
  void aClusterWithARemovedSiteIsBackedUpAndRestoredWithoutNodesForIt() throws Exception {
    cluster.failures.allowRemovalOf(2);
    succeed(cluster.viewq("cluster remove-site wh01 --discard --yes"));
    cluster.crash(2);
    List.of("wh01-a", "wh01-a").forEach(cluster::enqueue);
    String backup = scratch.resolve("backup").toString();
    String summary = succeed(cluster.viewq("backup --json " + backup)).out();

    cluster.close();
    cluster = new InProcessCluster(scratch.resolve("restored"));
    cluster.init(1, Json.MAPPER.readTree(summary).get("init_options").asString().split(" ", -1));
    succeed(run("restore", backup, cluster.home(1).toString()));
    cluster.start(1);

    assertThat(cluster.readyIn("wh01-a", 1)).isEqualTo(2);
    assertThat(cluster.readyIn("office", 1)).isOne();
  }

  private static void assertRefused(Outcome outcome, String... words) {
    assertThat(outcome.exitCode()).as("%s", outcome).isEqualTo(ExitCode.REFUSED.number());
    assertThat(outcome.err()).contains(words);
  }
}
