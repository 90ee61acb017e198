package io.viewq.cli;

import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Json;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.topology.Fences;
import io.viewq.group.NodeId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/**
 * {@code switch}, {@code gap} and {@code discard}. Node 1 has the directory, node 2 is the site
 * wh01, and node 3 is hq, which keeps its standby.
 */
@Tag("slow")
@Timeout(120)
class WayHomeTest extends InProcessClusterScenario {
  @BeforeEach
  void serveTwoSites() throws Exception {
    serve(3, "--replicas=1", "--groups=1", "--site-groups=2", "--sites=-,wh01,hq");
    enqueue("wh01-a", "old1", "old2");
  }

  @Test
  void aSiteSwitchesAwayAndBackWithItsClaims() throws Exception {
    assertFails("standby switch wh01 --to=hq", ExitCode.REFUSED, "has no standby");
    assertFails("standby switch wh99 --to=hq", ExitCode.REFUSED, "there is no site wh99");
    addStandby();
    String token = claim("old1");
    assertThat(viewq("standby switch wh01 --to=wh01")).contains("Nothing was changed");
    assertThat(viewq("standby switch wh01 --to=hq --dry-run")).contains("would move to hq");
    assertThat(cluster.mapAt(1).site("wh01").orElseThrow().place()).isEqualTo("wh01");

    assertThat(viewq("standby switch wh01 --to=hq")).contains("Its standby is at wh01");
    assertThat(viewq("standby switch wh01 --to=hq")).contains("Nothing was changed");
    viewq("cluster rebalance");
    cluster.crash(2);
    enqueue("wh01-a", "away");
    assertFails("standby switch wh01 --to=wh01", ExitCode.REFUSED, "every keeper within 5 s");

    cluster.start(2);
    awaitCopied();
    viewq("standby switch wh01 --to=wh01");
    cluster.crash(3);
    viewq("complete wh01-a old1 " + token);
    assertThat(cluster.readyIn("wh01-a", 2)).isEqualTo(2);
  }

  @Test
  void theGapIsListedAndExportedAndThenTheOldSiteLeadsHome() throws Exception {
    assertFails("standby gap wh01", ExitCode.REFUSED, "has not been promoted");
    assertThat(viewq("standby discard wh01 --yes")).contains("has no old data");
    String token = claim("old1");
    addStandby();
    cluster.crash(3);
    viewq("complete wh01-a old1 " + token);
    viewq("cancel wh01-a old2");
    viewq("enqueue wh01-a pick 1 --id=old2 --reopen-cancelled");
    enqueue("wh01-a", "lost", "resent", "taken");
    enqueue("wh01-b", "moved");
    viewq("zone move wh01-b");
    enqueue("wh01-b", "later");
    claim("taken");
    cluster.crash(2);
    cluster.start(3);
    await(() -> cluster.get(3, "/v1/node/report").path("copies").size() >= 2);
    viewq("standby promote wh01 --yes");
    enqueue("wh01-a", "resent");

    assertFails("standby gap wh01", ExitCode.UNAVAILABLE, "no old disk was read");
    assertFails("standby discard wh01 --yes", ExitCode.REFUSED, "not fenced");
    cluster.start(2);
    await(() -> !Fences.isUnfenced(cluster.mapAt(1), "wh01"));

    Path export = scratch.resolve("gap");
    assertThat(viewq("standby gap wh01 --dry-run --export=" + export))
        .containsPattern("old1 +completed.*now=claimed +conflict=completed");
    assertThat(export).doesNotExist();
    assertThat(conflictsIn(viewq("standby gap wh01 --json --export=" + export)))
        .containsExactlyInAnyOrder(
            "old1 completed",
            "old2 stopped",
            "old2 missing",
            "lost missing",
            "taken missing",
            "taken held",
            "moved missing",
            "later missing");
    viewq("standby gap wh01 --export=" + export);
    assertThat(Files.readString(export.resolve("claimed.jsonl"))).contains("\"taken\"");
    viewq("cancel wh01-a old2");
    viewq("import --reopen-cancelled " + export.resolve("ready.jsonl"));
    assertThat(cluster.readyIn("wh01-b", 3)).isEqualTo(2);
    assertThat(conflictsIn(viewq("standby gap wh01 --json"))).hasSize(3);

    Files.writeString(export.resolve("claimed.jsonl"), "edited\n");
    assertFails("standby gap wh01 --export=" + export, ExitCode.USAGE, "left as it is");
    assertFails("standby switch wh01 --to=wh01", ExitCode.REFUSED, "standby discard");
    assertThat(viewq("standby discard wh01 --dry-run")).contains("Nothing was changed");
    JsonNode holder = Json.MAPPER.readTree(viewq("worker wh01-a robot --json"));
    viewq("complete wh01-a old1 " + holder.at("/held/0/token").asString());
    viewq("resume --site=wh01");
    viewq("standby discard wh01 --yes");
    assertFails("standby gap wh01", ExitCode.REFUSED, "has been discarded");

    awaitCopied();
    viewq("standby switch wh01 --to=wh01");
    cluster.crash(3);
    assertThat(cluster.readyIn("wh01-a", 2)).isEqualTo(3);
    assertThat(cluster.readyIn("wh01-b", 2)).isEqualTo(2);
  }

  @Test
  void aDestroyedSiteGoesHomeToNewMachines() throws Exception {
    addStandby();
    cluster.crash(2);
    viewq("standby promote wh01 --yes");
    viewq("resume --site=wh01 --old-nodes-stopped");

    for (int run = 0; run < 2; run++) {
      assertThat(viewq("cluster replace-site wh01 --yes " + cluster.address(4)))
          .contains("n4")
          .doesNotContain("restore");
    }
    cluster.install(4, cluster.files());
    cluster.start(4);
    viewq("standby discard wh01 --yes");
    awaitCopied();
    viewq("standby switch wh01 --to=wh01");
    viewq("cluster wait");

    assertThat(cluster.mapAt(1).find(new NodeId(2))).isEmpty();
    cluster.crash(3);
    assertThat(cluster.readyIn("wh01-a", 4)).isEqualTo(2);
  }

  private static List<String> conflictsIn(String lines) {
    return lines
        .lines()
        .map(Json.MAPPER::readTree)
        .filter(it -> it.has("conflict"))
        .map(it -> it.at("/event/task").asString() + " " + it.get("conflict").asString())
        .toList();
  }

  private void enqueue(String zone, String... ids) {
    for (String id : ids) {
      viewq("enqueue %s pick 0 --id=%s".formatted(zone, id));
    }
  }

  private String claim(String task) {
    return Json.MAPPER
        .readTree(viewq("claim wh01-a --task=%s --worker=robot --json".formatted(task)))
        .at("/tasks/0/token")
        .asString();
  }

  private void addStandby() throws Exception {
    viewq("standby add wh01 --at=hq --mbit=8");
    awaitCopied();
  }

  /** Waits until the standby has all that was acknowledged before this call. */
  private void awaitCopied() throws Exception {
    long nanos = System.nanoTime();
    await(
        () -> {
          long sinceMillis = Duration.ofNanos(System.nanoTime() - nanos).toMillis();
          JsonNode standby = cluster.get(1, "/v1/standbys").path("standbys").path(0);
          return standby.path("state").asString("").equals("current")
              && standby.get("lag_ms").asLong() < sinceMillis;
        });
  }

  private String viewq(String line) {
    return succeed(cluster.viewq(line)).out();
  }

  private void assertFails(String line, ExitCode code, String cause) {
    Outcome outcome = cluster.viewq(line);
    assertThat(outcome.exitCode()).as("%s", outcome).isEqualTo(code.number());
    assertThat(outcome.err()).contains(cause);
  }
}
