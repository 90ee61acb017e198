package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.text.Json;
import io.viewq.cluster.topology.GroupSplit;
import io.viewq.protocol.ZoneTable;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** Backups and restores of clusters whose groups have been split, or are being split. */
@Tag("slow")
@Timeout(300)
class SplitBackupTest extends InProcessClusterScenario {
  private static final String ODD = "b-\"\\'é#";

  @Test
  void aRestoredClusterHasEachMovedZoneOnceAndCanSplitAndBeBackedUpAgain() throws Exception {
    serve(1, "--replicas=1", "--groups=1", "--site-groups=1", "--sites=b");
    List<String> zones =
        List.of("a-kept", "a-moved", "b-1", "b-2", "b-3", ODD, "office", "yard", "a-new");
    zones.subList(0, 8).forEach(cluster::enqueue);
    succeed(cluster.viewq("zone move b-1 b-2 " + ODD));
    succeed(cluster.viewq("zone move a-kept"));
    // This site comes after those children and after b, and a child keeps one of its zones.
    succeed(cluster.viewq("cluster add %s --site=a".formatted(cluster.address(2))));
    cluster.install(2, cluster.files());
    cluster.start(2);
    succeed(cluster.viewq("cluster wait"));
    cluster.enqueue("a-new");
    succeed(cluster.viewq("zone move a-moved b-2 --site=a"));
    succeed(cluster.viewq("cluster split 0"));
    String cursor = cluster.get(1, "/v1/events?after=now").get("next").asString();
    List<Integer> groups = zones.stream().map(cluster.mapAt(1).zones()::groupOf).toList();
    Path first = backUp("first");
    assertThat(cluster.post(1, "/v1/node/backup/0", "{}").has("error")).isTrue();

    restore(first, 2);

    assertEachHasOneTask(zones);
    assertThat(zones).map(cluster.mapAt(1).zones()::groupOf).isEqualTo(groups);
    assertThat(cluster.get(1, "/v1/events?after=" + cursor).required("events")).isEmpty();
    assertThat(cluster.get(1, "/v1/zones/b-2").get("site").asString()).isEqualTo("a");
    succeed(cluster.viewq("zone move b-1 b-3"));
    assertEachHasOneTask(zones);
    restore(backUp("second"), 2);
    assertEachHasOneTask(zones);
  }

  @Test
  void everyBackupThatIsTakenDuringSplitsHasEachZoneOnce() throws Exception {
    serve(1, "--groups=1");
    List<String> zones = IntStream.range(0, 6).mapToObj(number -> "zone" + number).toList();
    zones.forEach(cluster::enqueue);
    CompletableFuture<Void> moves =
        CompletableFuture.runAsync(
            () ->
                Stream.of("zone0 zone1 zone2", "zone1", "zone3")
                    .forEach(names -> succeed(cluster.viewq("zone move " + names))),
            task -> Thread.ofVirtual().start(task));
    // The first backup with each number of groups is the one that came closest to a split.
    Map<Integer, Path> byGroups = new TreeMap<>();
    for (int number = 0; !byGroups.containsKey(4) && !moves.isCompletedExceptionally(); number++) {
      Path backup = backUp("backup" + number);
      byGroups.putIfAbsent(summaryOf(backup).get("groups").asInt(), backup);
    }
    moves.join();

    for (Path backup : byGroups.values()) {
      restore(backup, 1);
      assertEachHasOneTask(zones);
    }
  }

  @Test
  void aRestoreFinishesASplitThatWasStuckBelowALaterGroup() throws Exception {
    serve(3, "--groups=2");
    ZoneTable table = cluster.mapAt(1).zones();
    List<String> zones = IntStream.range(0, 8).mapToObj(number -> "zone" + number).toList();
    zones.forEach(cluster::enqueue);
    String stuck = zones.stream().filter(it -> table.groupOf(it) == 0).findFirst().orElseThrow();
    String later = zones.stream().filter(it -> table.groupOf(it) == 1).findFirst().orElseThrow();
    cluster.crash(3);
    // Without a repeat, force only lets it begin.
    String move =
        "{\"change\": {\"action\": \"move_zones\", \"zones\": [\"%s\"]}, \"force\": true, \"dry_run\": %b}";
    await(() -> cluster.post(1, "/v1/cluster/changes", move.formatted(stuck, true)).has("map"));
    cluster.post(1, "/v1/cluster/changes", move.formatted(stuck, false));
    succeed(cluster.viewq("zone move --force " + later));
    String cursor = cluster.get(1, "/v1/events?after=now").get("next").asString();
    Path backup = backUp("backup");
    assertThat(cluster.mapAt(1).splits()).map(GroupSplit::isDecided).containsExactly(false, true);

    restore(backup, 1);

    assertEachHasOneTask(zones);
    assertThat(List.of(stuck, later)).map(cluster.mapAt(1).zones()::groupOf).containsExactly(3, 4);
    assertThat(cluster.get(1, "/v1/events?after=" + cursor).required("events")).isEmpty();
    restore(backUp("second"), 1);
    assertEachHasOneTask(zones);
    cluster.enqueue(stuck);
    assertThat(cluster.get(1, "/v1/events?after=" + cursor).required("events")).hasSize(1);
  }

  @Test
  void aClusterWithoutTheSplitsIsRefusedAndANodeThatWasLeftOutCopiesTheChildren() throws Exception {
    serve(1, "--groups=1");
    List<String> zones = List.of("dock", "yard");
    zones.forEach(cluster::enqueue);
    succeed(cluster.viewq("zone move dock"));
    Path backup = backUp("backup");
    assertThat(cluster.post(1, "/v1/node/backup/0", "{}").at("/error/message").asString())
        .as("the request of an earlier release")
        .contains("moved zones");
    replaceCluster("unfit", 1, "--for-restore --groups=1");
    assertThat(run("restore", backup.toString(), cluster.home(1).toString()).err())
        .contains("not the backup's moved zones", "--groups-of " + backup);

    replaceCluster("fit", 3, summaryOf(backup).get("init_options").asString());
    succeed(run("restore", backup.toString(), cluster.home(2).toString()));
    cluster.start(1, 2, 3);
    awaitFounded();
    cluster.crash(2);

    assertEachHasOneTask(zones);
  }

  private Path backUp(String name) {
    succeed(cluster.viewq("backup " + scratch.resolve(name)));
    return scratch.resolve(name);
  }

  private static JsonNode summaryOf(Path backup) {
    return Json.MAPPER.readTree(
        succeed(run("backup", "--check", "--json", backup.toString())).out());
  }

  private void restore(Path backup, int nodes) throws Exception {
    replaceCluster(
        "from-" + backup.getFileName(),
        nodes,
        "--replicas=1 " + summaryOf(backup).get("init_options").asString());
    for (int node = 1; node <= nodes; node++) {
      succeed(run("restore", backup.toString(), cluster.home(node).toString()));
      cluster.start(node);
    }
    awaitFounded();
  }

  private void replaceCluster(String name, int nodes, String options) throws IOException {
    cluster.close();
    cluster = new InProcessCluster(scratch.resolve(name));
    cluster.init(nodes, options.split(" ", -1));
  }

  private void assertEachHasOneTask(List<String> zones) throws Exception {
    for (String zone : zones) {
      assertThat(cluster.readyIn(URLEncoder.encode(zone, UTF_8), 1)).as(zone).isOne();
    }
    assertThat(
            Json.MAPPER
                .readTree(succeed(cluster.viewq("zones --json")).out())
                .findValuesAsString("zone"))
        .containsExactlyInAnyOrderElementsOf(zones);
    List<String> enqueued = new ArrayList<>();
    succeed(cluster.viewq("events --json"))
        .out()
        .lines()
        .forEach(page -> enqueued.addAll(Json.MAPPER.readTree(page).findValuesAsString("zone")));
    assertThat(enqueued).containsExactlyInAnyOrderElementsOf(zones);
  }
}
