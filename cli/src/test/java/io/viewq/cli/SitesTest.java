package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Json;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.group.NodeId;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.OnOverdue;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Clusters with sites. The shared groups and the directory have their majority in wh01. */
@Timeout(180)
class SitesTest extends InProcessClusterScenario {
  private static final List<String> ZONES = List.of("wh01", "wh01-a", "wh02-a", "wh02-b", "office");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          --sites=a,a,a,b,b,bb               | gives b 2 nodes, but each site needs 3
          --sites=a,a,a,b,b,b --replicas=5   | gives a 3 nodes, but each site needs 5
          --sites=a,a,a                      | needs one for each of the 6 nodes
          --sites=a,a,a,,b,b                 | '' cannot name a site
          --sites=a-,a-,a-,b,b,b             | 'a-' cannot name a site
          --site-groups=4                    | --site-groups needs --sites
          --sites=a,a,a,b,b,b --site-groups=0    | must be 1 to 2016
          --sites=a,a,a,b,b,b --site-groups=2000 | can keep up with 1024
          """)
  void initRefusesMistakesAndWritesNothing(String options, String cause) {
    String nodes =
        String.join(",", IntStream.rangeClosed(1, 6).mapToObj(cluster::address).toList());

    Outcome outcome =
        run("init %s --nodes=%s %s".formatted(cluster.files(), nodes, options).split(" ", -1));

    assertThat(outcome.exitCode()).isEqualTo(ExitCode.USAGE.number());
    assertThat(outcome.err()).contains(cause);
    assertThat(cluster.files()).doesNotExist();
  }

  @Test
  @Tag("slow")
  void aSiteRestartsChecksTokensAndFailsOverWithoutTheOthers() throws Exception {
    serve(6, "--sites=wh01,wh01,wh01,wh02,wh02,wh02", "--groups=1", "--site-groups=2");
    ZONES.forEach(cluster::enqueue);
    String stolen =
        succeed(run("token", cluster.files().toString(), "--role=admin", "--name=x", "--all-zones"))
            .out();
    succeed(cluster.viewq("revoke --name=x"));
    assertThat(cluster.get(1, "/v1/zones/wh02-a").get("site").asString()).isEqualTo("wh02");
    assertThat(cluster.get(1, "/v1/zones/office").has("site")).isFalse();
    cluster.enqueue("wh02-busy");
    assertThat(cluster.viewq("zones wh02-busy").out())
        .containsPattern("GROUP +SITE +ZONE-WRITES/S\n.* [45] +wh02 +1\n");

    cluster.crash(1, 2, 3, 4, 5, 6);
    cluster.start(4, 5, 6);
    try (ViewqClient client = cluster.operator().javaClient(List.of(cluster.address(5))).build()) {
      Session a = client.zone("wh02-a").openSession("w").run();
      Session b = client.zone("wh02-b").openSession("w").run();
      cluster.crash(4);
      a.enqueue("pick", "2").run();
      b.enqueue("pick", "2").run();
    }

    assertThat(cluster.readyIn("wh02-a", 6)).isEqualTo(2);
    assertThat(cluster.statusOf(6, "/v1/zones/wh02-a/queues", stolen)).isEqualTo(401);
    assertThat(cluster.statusOf(6, "/serving", "")).isEqualTo(200);
    JsonNode found = cluster.get(6, "/v1/queues?zone_prefix=wh02-");
    assertThat(found.get("unavailable_groups")).isEmpty();
    Outcome status = cluster.viewq("status");
    assertThat(status.exitCode()).isEqualTo(ExitCode.UNAVAILABLE.number());
    assertThat(status.out()).contains("Serving all their zones: wh02.", "by themselves: wh01.");
    assertThat(cluster.viewq("can-stop n5").out()).containsPattern("4-5 +wh02 +waiting");

    cluster.start(1, 2, 3, 4);
    cluster.awaitReady();
    assertThat(cluster.readyIn("wh02-b", 1)).isEqualTo(2);
    succeed(cluster.viewq("status"));
  }

  /** The two share a group, and so exchange heartbeats. */
  @Test
  @Tag("slow")
  void aSiteThatKeepsComingAndGoingHoldsUpNoRequeueAtAnother() throws Exception {
    serve(6, "--sites=wh01,wh01,wh01,wh02,wh02,wh02", "--groups=6", "--site-groups=1");
    try (ViewqClient client = cluster.operator().javaClient(List.of(cluster.address(1))).build()) {
      Session robot = client.zone("wh01").openSession("w").run();
      robot
          .configure(
              Configure.newBuilder()
                  .setQueue("pick")
                  .setOnOverdue(OnOverdue.REQUEUE)
                  .setLeaseMs(100)
                  .build())
          .run();
      robot.enqueue("pick", "1").run();
      cluster.crash(4, 5, 6);
      robot.claim("pick").run();

      // Each new process would hold requeues back for longer than the next takes to start.
      for (int round = 0; round < 30 && cluster.readyIn("wh01", 1) == 0; round++) {
        cluster.start(4, 5, 6);
        cluster.awaitReady();
        cluster.crash(4, 5, 6);
      }

      assertThat(cluster.readyIn("wh01", 1)).isOne();
    }
  }

  /** The recovery may have lost a revocation, which only the directory can supply again. */
  @Test
  @Tag("slow")
  void aSiteIsRecoveredOnlyOnceItReachesTheDirectory() throws Exception {
    serve(6, "--sites=wh01,wh01,wh01,wh02,wh02,wh02", "--groups=1", "--site-groups=1");
    cluster.enqueue("wh02");
    cluster.crash(1, 2, 3, 4, 5, 6);
    cluster.reboot(5, 6);
    cluster.start(5, 6);
    await(() -> cluster.get(5, "/v1/node").toString().contains("intact disks"));

    Outcome recovery = cluster.viewq("recover --yes");

    assertThat(recovery.exitCode()).isEqualTo(4);
    assertThat(recovery.err()).contains("directory's leave", "nothing was changed");
    assertThat(cluster.viewq("status").out()).contains("Not serving some zones: wh02.");
    assertThat(cluster.statusOf(5, "/serving", "")).isEqualTo(503);
    cluster.start(1, 2, 3);
    await(() -> cluster.viewq("recover --yes").exitCode() == 0);
    assertThat(cluster.readyIn("wh02", 5)).isOne();
  }

  @Test
  @Tag("slow")
  void revokeNamesASiteThatIsCutOff() throws Exception {
    serve(2, "--sites=wh01,wh02", "--replicas=1", "--groups=1", "--site-groups=2");
    cluster.crash(2);

    Outcome outcome = cluster.viewq("revoke 000000000000000a");

    assertThat(outcome.exitCode()).isNotZero();
    assertThat(outcome.err()).contains("wh02").doesNotContain("wh01");
  }

  @Test
  @Tag("slow")
  void nodesComeAndGoWithinTheirSite() throws Exception {
    serve(2, "--sites=wh01,wh02", "--replicas=1", "--groups=2", "--site-groups=2");
    ZONES.forEach(cluster::enqueue);
    String newcomer = cluster.address(3);
    assertThat(cluster.viewq("cluster drain n2").err()).contains("left in site wh02");
    assertThat(cluster.viewq("cluster add " + newcomer).err()).contains("wh01, wh02");

    succeed(cluster.viewq("cluster add --site=wh02 " + newcomer));
    cluster.install(3, cluster.files());
    cluster.start(3);
    cluster.failures.allowRemovalOf(2);
    succeed(cluster.viewq("cluster remove n2"));
    cluster.crash(2);

    await(() -> cluster.mapAt(1).find(new NodeId(2)).isEmpty());
    for (String zone : ZONES) {
      assertThat(cluster.readyIn(zone, 3)).as(zone).isOne();
    }
    assertThat(cluster.get(1, "/v1/zones/wh02-a").get("replicas")).hasToString("[\"n3\"]");
    assertThat(succeed(cluster.viewq("cluster show")).out()).containsPattern("n3 +\\S+ +wh02");
  }

  @Test
  @Tag("slow")
  void aBackupIsRestoredOnlyToTheSameSitesHoweverTheirNodesAreListed() throws Exception {
    serve(2, "--sites=wh01,wh02", "--replicas=1", "--groups=2", "--site-groups=3");
    ZONES.forEach(cluster::enqueue);
    String backup = scratch.resolve("backup").toString();
    JsonNode summary =
        Json.MAPPER.readTree(succeed(cluster.viewq("backup --json " + backup)).out());
    assertThat(summary.get("init_options").asString())
        .contains("--groups 2", "--site-groups 3 --sites wh01,wh02");
    assertThat(cluster.post(1, "/v1/node/backup/0", "{}").at("/error/message").asString())
        .as("the request of an earlier release")
        .contains("has sites");
    cluster.close();

    cluster = new InProcessCluster(scratch.resolve("misspelt"));
    cluster.init(
        2, "--for-restore", "--sites=wh01,wh03", "--replicas=1", "--groups=2", "--site-groups=3");
    assertThat(run("restore", backup, cluster.home(1).toString()).err())
        .contains("does not fit", "wh01, wh03");

    cluster = new InProcessCluster(scratch.resolve("restored"));
    cluster.init(
        3,
        "--for-restore",
        "--sites=wh02,wh01,wh02",
        "--replicas=1",
        "--groups=2",
        "--site-groups=3");
    for (int node = 1; node <= 3; node++) {
      succeed(run("restore", backup, cluster.home(node).toString()));
    }
    cluster.start(1, 2, 3);
    cluster.awaitReady();

    assertThat(succeed(cluster.viewq("resume")).out()).contains("resumed: " + ZONES.size());
    for (String zone : ZONES) {
      assertThat(cluster.readyIn(zone, 1)).as(zone).isOne();
    }
  }

  @Test
  @Tag("slow")
  void aSiteThatHasLostEveryDiskBeginsAgainAndTheOthersKeepTheirTasks() throws Exception {
    serve(2, "--sites=wh01,wh02", "--replicas=1", "--groups=1", "--site-groups=2");
    ZONES.forEach(cluster::enqueue);
    cluster.crash(2);
    cluster.install(2, cluster.files());
    cluster.start(2);
    await(() -> cluster.get(2, "/v1/node").toString().contains("not new"));

    assertThat(cluster.viewq("recover --yes").err()).contains("groups 4-5", "--start-empty");
    succeed(cluster.viewq("recover --yes --start-empty"));

    assertThat(cluster.readyIn("wh02-a", 2)).isZero();
    assertThat(cluster.readyIn("wh01-a", 2)).isOne();
  }
}
