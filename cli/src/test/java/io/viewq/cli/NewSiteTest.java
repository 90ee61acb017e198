package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Json;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.topology.Member;
import io.viewq.node.directory.FoundingRecord;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** A running cluster gains a site. */
@Tag("slow")
@Timeout(180)
class NewSiteTest extends InProcessClusterScenario {
  @ParameterizedTest
  @CsvSource({"1, 4", "3, 4", "3, 4 5", "3, 4 7"})
  void aNodeThatDiesBeforeItsSiteHasServedIsReplaced(int replicas, String replaced)
      throws Exception {
    serve(3, "--groups=1", "--replicas=" + replicas);
    String site = String.join(",", cluster.address(4), cluster.address(5), cluster.address(6));
    succeed(cluster.viewq("cluster add %s --site=west".formatted(site)));
    for (int node = 4; node <= 6; node++) {
      cluster.install(node, cluster.files());
    }
    List<Integer> dead = Stream.of(replaced.split(" ", -1)).map(Integer::valueOf).toList();
    for (int node : List.of(4, 5, 6)) {
      cluster.start(node);
      await(
          () ->
              cluster.mapAt(1).nodes().stream()
                      .filter(it -> it.state() == Member.State.ACTIVE)
                      .count()
                  == node);
      if (dead.contains(node)) {
        cluster.crash(node);
      }
    }
    await(() -> !cluster.mapAt(1).sites().isEmpty());

    int heir = 6;
    for (int node : dead) {
      succeed(cluster.viewq("cluster replace n%d %s".formatted(node, cluster.address(++heir))));
      if (!dead.contains(heir)) {
        cluster.install(heir, cluster.files());
        cluster.start(heir);
      }
    }

    await(() -> cluster.mapAt(1).isSettled());
    cluster.enqueue("west-dock");
    assertThat(cluster.readyIn("west-dock", heir)).isOne();
  }

  @Test
  void theSiteGetsAllItsZonesButThoseInUseAndThenWorksAlone() throws Exception {
    serve(3, "--groups=2");
    cluster.enqueue("wh02-old");
    String stolen =
        succeed(run("token", cluster.files().toString(), "--role=admin", "--name=x", "--all-zones"))
            .out();
    String add =
        "cluster add --site=wh02 %s,%s,%s"
            .formatted(cluster.address(4), cluster.address(5), cluster.address(6));

    assertThat(succeed(cluster.viewq(add)).out()).containsPattern("wh02-old +[01]");
    assertThat(succeed(cluster.viewq(add + " --json")).out()).contains("kept_zones", "wh02-old");
    succeed(cluster.viewq("revoke --name=x"));
    startSite(4, 5, 6);

    assertThat(cluster.get(4, "/v1/zones/wh02-a").get("site").asString()).isEqualTo("wh02");
    assertThat(cluster.get(4, "/v1/zones/wh02-old").has("site")).isFalse();
    cluster.enqueue("wh02-a");
    assertThat(cluster.readyIn("wh02-old", 5)).isOne();
    assertThat(countQueuesOf("/v1/queues?zone_prefix=wh02-")).isEqualTo(2);
    cluster.crash(1, 2, 3, 4, 5, 6);
    cluster.start(4, 5, 6);
    assertThat(cluster.readyIn("wh02-a", 6)).isOne();
    assertThat(cluster.statusOf(6, "/v1/zones/wh02-a/queues", stolen)).isEqualTo(401);
  }

  @Test
  void itIsRefusedWhileAFormerOwnerIsOutOfReach() throws Exception {
    serve(2, "--replicas=1", "--groups=2");
    cluster.crash(2);

    Outcome outcome = cluster.viewq("cluster add --site=wh02 " + cluster.address(3));

    assertThat(outcome.exitCode()).isEqualTo(ExitCode.REFUSED.number());
    assertThat(outcome.err()).contains("group 1 on [n2]");
    assertThat(cluster.mapAt(1).nodes()).hasSize(2);
    assertThat(cluster.files().resolve("n3")).doesNotExist();
  }

  /** The former owner has had more events than the new one, under the same numbers. */
  @Test
  void readersThatBeganAtTheFormerOwnerMissNoEvent() throws Exception {
    serve(1, "--groups=1");
    List.of("office", "office", "office").forEach(cluster::enqueue);
    String ofZone = "/v1/zones/wh02-a/events?after=";
    String ofSite = "/v1/events?zone_prefix=wh02-&after=";
    String zoneCursor = cluster.get(1, ofZone + "now").get("next").asString();
    String siteCursor = cluster.get(1, ofSite + "now").get("next").asString();
    FutureTask<JsonNode> waiting =
        new FutureTask<>(() -> cluster.get(1, ofSite + siteCursor + "&wait_ms=60000"));
    Thread.ofVirtual().start(waiting);

    addSite("wh02", 2);
    cluster.enqueue("wh02-a");

    JsonNode page = cluster.get(1, ofZone + zoneCursor);
    assertThat(page.path("events")).as("%s", page).hasSize(1);
    assertThat(cluster.get(2, ofZone + page.get("next").asString()).get("events")).isEmpty();
    assertThat(waiting.get().path("events")).as("%s", waiting.get()).hasSize(1);
  }

  @Test
  void aBackupHasTheSitesThatServeAndTheZonesThatWereKept() throws Exception {
    serve(1, "--groups=2");
    cluster.enqueue("west-old");
    addSite("west", 2);
    addSite("east", 3);
    List.of("west-a", "east-a", "east-a").forEach(cluster::enqueue);
    succeed(cluster.viewq("cluster add --site=north " + cluster.address(4)));
    String backup = scratch.resolve("backup").toString();
    String summary = succeed(cluster.viewq("backup --json " + backup)).out();
    cluster.close();

    cluster = new InProcessCluster(scratch.resolve("restored"));
    cluster.init(
        3,
        (Json.MAPPER.readTree(summary).get("init_options").asString() + " --replicas=1")
            .split(" ", -1));
    for (int node = 1; node <= 3; node++) {
      succeed(run("restore", backup, cluster.home(node).toString()));
    }
    cluster.start(1, 2, 3);
    cluster.awaitReady();

    cluster.enqueue("north-a");
    for (String zone : List.of("west-old", "west-a", "north-a")) {
      assertThat(cluster.readyIn(zone, 2)).as(zone).isOne();
    }
    assertThat(cluster.readyIn("east-a", 2)).isEqualTo(2);
  }

  @Test
  void removingItsNodesBeforeTheyStartGivesItsZonesBack() throws Exception {
    serve(1, "--groups=2");
    succeed(cluster.viewq("cluster add --site=wh2 " + cluster.address(2)));
    assertThat(cluster.get(1, "/v1/zones/wh2/queues").toString()).contains("no_quorum", "new site");

    succeed(cluster.viewq("cluster remove n2"));

    cluster.enqueue("wh2");
    assertThat(cluster.readyIn("wh2", 1)).isOne();
  }

  @Test
  void aNewNodeKeepsEventsAsLongAsOthersThoughTheOneThatAnswersHasShortenedThat() throws Exception {
    cluster.init(3, "--groups=1", "--keep-events=168h");
    for (int node : List.of(1, 2)) {
      Path settings = cluster.home(node).resolve("node.toml");
      Files.writeString(
          settings,
          Files.readString(settings).replaceFirst("(?m)^keep_events.*", "keep_events = '1h'"));
    }
    Path client = cluster.files().resolve("client.toml");
    Files.writeString(
        client, Files.readString(client).replace(cluster.address(3), cluster.address(1)));
    cluster.start(1, 2, 3);
    awaitFounded();

    succeed(cluster.viewq("cluster add " + cluster.address(4)));

    assertThat(NodeFile.read(cluster.files().resolve("n4")).cluster().keepEvents()).hasDays(7);
  }

  @Test
  void aFoundingThatTheDirectoryMissedIsMadeAgainWithAReplacedFoundersHeir() throws Exception {
    serve(3, "--groups=1");
    String site = String.join(",", cluster.address(4), cluster.address(5), cluster.address(6));
    succeed(cluster.viewq("cluster add %s --site=west".formatted(site)));
    for (int node = 4; node <= 6; node++) {
      cluster.install(node, cluster.files());
    }
    // This holds the founding back until the directory has allowed it, and is down.
    List<Path> obstacles = new ArrayList<>();
    for (int node = 4; node <= 6; node++) {
      obstacles.add(
          Files.createDirectory(cluster.home(node).resolve(FoundingRecord.NAME + ".new")));
    }
    cluster.start(4, 5, 6);
    for (int node : List.of(4, 5, 6)) {
      await(() -> cluster.get(node, "/v1/node/groups/2").has("role"));
      String nothing = "{\"change\": {\"action\": \"drain\", \"nodes\": []}}";
      await(() -> cluster.post(node, "/v1/cluster/changes", nothing).has("map"));
    }
    cluster.crash(1, 2, 3);
    for (Path obstacle : obstacles) {
      Files.delete(obstacle);
    }
    await(() -> cluster.get(5, "/v1/node/groups/2").hasNonNull("log_end"));
    cluster.crash(4, 5, 6);
    cluster.reboot(5);
    cluster.start(1, 2, 3);
    cluster.awaitReady();

    succeed(cluster.viewq("cluster replace n4 " + cluster.address(7)));
    cluster.install(7, cluster.files());
    cluster.start(5, 6, 7);

    await(() -> cluster.mapAt(1).isSettled());
    cluster.enqueue("west-dock");
    assertThat(cluster.readyIn("west-dock", 7)).isOne();
  }

  /** A page ends after a quarter of a second, however few groups it has asked. */
  private int countQueuesOf(String search) throws Exception {
    JsonNode page = cluster.get(1, search);
    int count = page.get("queues").size();
    while (page.hasNonNull("next")) {
      page =
          cluster.get(
              1, search + "&after=" + URLEncoder.encode(page.get("next").asString(), UTF_8));
      count += page.get("queues").size();
    }
    return count;
  }

  private void addSite(String name, int node) throws Exception {
    succeed(cluster.viewq("cluster add --site=%s %s".formatted(name, cluster.address(node))));
    startSite(node);
  }

  private void startSite(int... nodes) throws Exception {
    for (int node : nodes) {
      cluster.install(node, cluster.files());
    }
    cluster.start(nodes);
    succeed(cluster.viewq("cluster wait"));
    cluster.awaitReady();
  }
}
