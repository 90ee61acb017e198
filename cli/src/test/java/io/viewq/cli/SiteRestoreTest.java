package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.group.NodeId;
import io.viewq.node.Removal;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** The site wh01 on node 2 is lost, and goes on from a backup on node 4. */
@Tag("slow")
@Timeout(180)
class SiteRestoreTest extends InProcessClusterScenario {
  private Path backup;

  @BeforeEach
  void serveTwoSites() throws Exception {
    serve(3, "--replicas=1", "--groups=1", "--site-groups=1", "--sites=-,wh01,wh02");
    List.of("wh01-a", "wh01-b", "wh01-c", "wh02-a").forEach(cluster::enqueue);
    backup = scratch.resolve("backup");
  }

  @Test
  void theSiteGoesOnQuarantinedAndTheOthersNoticeNothing() throws Exception {
    String kept = token("kept");
    String stolen = token("stolen");
    String oldSession = open("wh01-a", "robot");
    String beforeBackup = cursorOf("wh01-");
    succeed(cluster.viewq("backup --site=wh01 " + backup));
    cluster.enqueue("wh01-a");
    String afterBackup = cursorOf("wh01-");
    String elsewhere = cursorOf("wh02-");
    succeed(cluster.viewq("revoke --name=stolen"));
    assertThat(replace().exitCode()).as("while it serves").isEqualTo(ExitCode.REFUSED.number());
    cluster.crash(2);
    assertThat(restoreAt(2).err()).contains("replace-site");

    restoreSite();

    assertThat(cluster.readyIn("wh01-a", 4)).isOne();
    assertThat(cluster.get(4, "/v1/zones/wh01-a/queues/pick").get("quarantined").asBoolean())
        .isTrue();
    assertThat(cluster.get(1, "/v1/zones/wh02-a/queues/pick").path("quarantined").asBoolean(false))
        .isFalse();
    assertThat(cluster.statusOf(4, "/v1/zones/wh01-a/queues", kept)).isEqualTo(200);
    assertThat(cluster.statusOf(4, "/v1/zones/wh01-a/queues", stolen)).isEqualTo(401);
    assertThat(cluster.get(4, "/v1/zones/wh01-a/operations/" + oldSession + ":1").toString())
        .contains("session_expired");
    cluster.enqueue("wh02-a");
    assertThat(eventsAfter("wh02-", elsewhere).get("events")).hasSize(1);
    assertThat(eventsAfter("wh01-", beforeBackup).get("events")).isEmpty();
    assertThat(eventsAfter("wh01-", afterBackup).toString()).contains("events_expired");
    assertThat(cluster.viewq("resume wh01").exitCode()).isEqualTo(ExitCode.REFUSED.number());
    succeed(cluster.viewq("resume wh01 --old-nodes-stopped"));
    succeed(cluster.viewq("status"));

    await(() -> cluster.mapAt(1).find(new NodeId(2)).isEmpty());
    cluster.start(2);
    cluster.awaitEnd(Removal.class, 2);
  }

  /** A zone, and how many of its two tasks outlast the loss. One is from after the backup. */
  private record History(String name, String zone, int tasksLeft) {}

  @Test
  void everyZoneOfTheSiteComesFromTheFileThatHasItsTasks() throws Exception {
    List<History> histories =
        List.of(
            new History("never moved", "wh01-a", 1),
            new History("split off since", "wh01-b", 1),
            new History("moved out since", "wh01-c", 2),
            new History("split off before, and moved out since", "wh01-d", 2),
            new History("split off since, from a group that has moved out", "wh01-e", 1),
            new History("split off twice since", "wh01-f", 1),
            new History("split off since, and left by another", "wh01-g", 1),
            new History("moved in since, from a shared group", "office", 1),
            new History("moved in since, from another site", "wh02-a", 1));
    List.of("wh01-d", "wh01-e", "wh01-f", "wh01-g", "office").forEach(cluster::enqueue);
    succeed(cluster.viewq("zone move wh01-d wh01-e"));
    succeed(cluster.viewq("backup " + backup));
    for (String move :
        List.of(
            "wh01-b",
            "wh01-c --site=wh02",
            "wh01-e",
            "wh01-d --site=wh02",
            "wh01-f wh01-g",
            "wh01-f",
            "office wh02-a --site=wh01")) {
      succeed(cluster.viewq("zone move " + move));
    }
    histories.forEach(it -> cluster.enqueue(it.zone()));
    cluster.crash(2);

    restoreSite();

    for (History history : histories) {
      assertThat(cluster.readyIn(history.zone(), 4))
          .as(history.name())
          .isEqualTo(history.tasksLeft());
      JsonNode queue = cluster.get(4, "/v1/zones/%s/queues/pick".formatted(history.zone()));
      assertThat(queue.path("quarantined").asBoolean(false))
          .as(history.name())
          .isEqualTo(history.tasksLeft() < 2);
    }
    assertThat(cluster.get(1, "/v1/queues").get("queues").findValuesAsString("zone"))
        .containsExactlyInAnyOrderElementsOf(histories.stream().map(History::zone).toList());
  }

  @Test
  void aMoveIsNeitherMadeAgainNorTakenForASecondOwner() throws Exception {
    String beforeMove = cursorOf("wh01-");
    succeed(cluster.viewq("zone move wh01-c --site=wh02"));
    List.of("wh01-a", "wh01-c").forEach(cluster::enqueue);
    succeed(cluster.viewq("backup --site=wh01 " + backup));
    cluster.crash(2);

    restoreSite();

    assertThat(eventsAfter("wh01-", beforeMove).get("events")).hasSize(2);
    assertThat(cluster.get(4, "/v1/node/set-aside").get("groups")).isEmpty();
    assertThat(cluster.get(4, "/v1/node/set-aside").get("under_way")).isEmpty();

    succeed(cluster.viewq("resume --site=wh01 --old-nodes-stopped"));
    backup = scratch.resolve("second");
    succeed(cluster.viewq("backup --site=wh01 " + backup));
    succeed(cluster.viewq("zone move wh01-b --site=wh02"));
    cluster.crash(4);
    succeed(cluster.viewq("cluster replace-site wh01 --yes " + cluster.address(5)));
    cluster.install(5, cluster.files());
    succeed(restoreAt(5));
    cluster.start(5);
    await(() -> cluster.get(5, "/v1/node").toString().contains("viewq recover"));
    succeed(cluster.viewq("recover --yes"));

    assertThat(cluster.readyIn("wh01-a", 5)).isEqualTo(2);
    assertThat(cluster.administrationAt(5).tasksSetAside().join())
        .as("files for import of a zone that has lost nothing")
        .isEmpty();
  }

  @Test
  void aZoneThatHadMovedInIsRestoredAndALaterOneNeedsConsent() throws Exception {
    List.of("office", "yard").forEach(cluster::enqueue);
    succeed(cluster.viewq("zone move office --site=wh01"));
    succeed(cluster.viewq("backup --site=wh01 " + backup));
    succeed(cluster.viewq("zone move yard --site=wh01"));
    cluster.crash(2);
    succeed(replace());
    cluster.install(4, cluster.files());

    Outcome restored = restoreAt(4);
    assertThat(restored.exitCode()).isEqualTo(ExitCode.UNAVAILABLE.number());
    assertThat(restored.err()).contains("lacks the tasks of groups 5");
    cluster.start(4);

    await(() -> cluster.viewq("recover --yes").err().contains("--start-empty"));
    succeed(cluster.viewq("recover --yes --start-empty"));
    assertThat(cluster.readyIn("office", 4)).isOne();
    assertThat(cluster.readyIn("wh01-a", 4)).isOne();
    assertThat(cluster.get(4, "/v1/zones/yard/queues").get("queues")).isEmpty();
  }

  private void restoreSite() throws Exception {
    succeed(replace());
    assertThat(succeed(replace()).out()).as("a repeat").contains("n4").doesNotContain("n5");
    cluster.install(4, cluster.files());
    succeed(restoreAt(4));
    cluster.start(4);
    await(() -> cluster.get(4, "/v1/node").toString().contains("viewq recover"));
    succeed(cluster.viewq("recover --yes"));
  }

  private Outcome replace() {
    return cluster.viewq("cluster replace-site wh01 --yes " + cluster.address(4));
  }

  private Outcome restoreAt(int node) {
    return run("restore", "--site=wh01", backup.toString(), cluster.home(node).toString());
  }

  private String token(String name) {
    String files = cluster.files().toString();
    return succeed(run("token", files, "--role=supervisor", "--site=wh01", "--name=" + name)).out();
  }

  private String open(String zone, String worker) throws Exception {
    return cluster
        .post(1, "/v1/zones/" + zone + "/sessions", "{\"worker\": \"" + worker + "\"}")
        .get("session")
        .asString();
  }

  private String cursorOf(String prefix) throws Exception {
    return eventsAfter(prefix, "now").get("next").asString();
  }

  private JsonNode eventsAfter(String prefix, String cursor) throws Exception {
    return cluster.get(1, "/v1/events?zone_prefix=" + prefix + "&after=" + cursor);
  }
}
