package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.admin.backup.Backup;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.topology.Standbys;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** Node 1 has the directory, node 2 is the site wh01, and node 3 is hq, which keeps its standby. */
@Tag("slow")
@Timeout(120)
class StandbyTest extends InProcessClusterScenario {
  private Path backup;

  @BeforeEach
  void serveTwoSites() throws Exception {
    serve(3, "--replicas=1", "--groups=1", "--site-groups=2", "--sites=-,wh01,hq");
    cluster.enqueue("wh01-a");
    backup = scratch.resolve("backup");
  }

  @Test
  void theCommandsRefuseMistakesAndCanBeRehearsedAndRepeated() throws Exception {
    assertRefused("standby add wh99 --at=hq --mbit=8", "there is no site wh99");
    assertRefused("standby add wh01 --at=wh01 --mbit=8", "would be lost with it");
    assertRefused("standby add wh01 --at=hq --mbit=0", "from 1 to 10000 Mbit/s");
    assertRefused("standby add wh01 --at=hq --mbit=8 --replicas=2", "from 1 to 1 replicas");
    assertThat(succeed(cluster.viewq("standby add wh01 --at=hq --mbit=8 --dry-run")).out())
        .contains("would have a standby at hq, on n3", "Nothing was changed");
    String token =
        succeed(
                run(
                    "token",
                    cluster.files().toString(),
                    "--role=supervisor",
                    "--all-zones",
                    "--name=s"))
            .out();
    Path tokenFile = Files.writeString(scratch.resolve("token"), token);
    assertThat(
            cluster.viewq("standby add wh01 --at=hq --mbit=8 --token-file=" + tokenFile).exitCode())
        .isEqualTo(ExitCode.DENIED.number());
    assertThat(Standbys.sitesOf(cluster.mapAt(1))).isEmpty();

    addStandby();
    assertThat(succeed(cluster.viewq("standby add wh01 --at=hq --mbit=8")).out())
        .contains("Nothing was changed");
    assertThat(succeed(cluster.viewq("status")).out())
        .containsPattern("wh01 +hq +current +[0-4]\\.\\ds +2/2 +8 +n3");
    assertRefused("cluster remove-site hq --yes", "standby");

    succeed(cluster.viewq("standby remove wh01"));
    assertThat(succeed(cluster.viewq("standby remove wh01")).out()).contains("has no standby");
    await(() -> !cluster.get(3, "/v1/node/report").has("copies"));
    assertThat(succeed(cluster.viewq("status")).out()).doesNotContain("STANDBY");
  }

  @Test
  void aTokenOfAnotherSiteSeesNothingOfTheStandby() throws Exception {
    addStandby();
    String own = monitorOf("wh01");
    String other = monitorOf("hq");

    assertThat(pageAtKeeper(other, "/v1/overview")).contains("wh01").doesNotContain("standbys");
    await(() -> pageAtKeeper(own, "/v1/overview").contains("\"whole_groups\":2"));
    // That round is still fresh, and must not be shared.
    assertThat(pageAtKeeper(other, "/v1/overview")).doesNotContain("standbys");
    for (String path : List.of("/v1/standbys", "/v1/node/report")) {
      assertThat(pageAtKeeper(other, path)).doesNotContain("wh01");
      assertThat(pageAtKeeper(own, path)).contains("wh01");
    }
    assertThat(pageAtKeeper(other, "/metrics").lines().filter(it -> it.contains("wh01")))
        .map(it -> it.substring(0, it.indexOf('{')))
        .containsExactly("viewq_site_groups", "viewq_site_place");
    assertThat(pageAtKeeper(own, "/metrics"))
        .contains(
            "viewq_site_place{place=\"wh01\",site=\"wh01\"}",
            "viewq_standby_keepers{place=\"hq\",site=\"wh01\"}",
            "viewq_standby_missing_groups{site=\"wh01\"}",
            "viewq_standby_lag_seconds{site=\"wh01\"}",
            "viewq_standby_received_bytes_total{site=\"wh01\"}",
            "viewq_group_ready{")
        .doesNotContain("viewq_group_dead_tasks{");
  }

  private String monitorOf(String site) {
    String files = cluster.files().toString();
    return succeed(run("token", files, "--role=read-only", "--site=" + site, "--name=" + site))
        .out()
        .strip();
  }

  private String pageAtKeeper(String token, String path) throws Exception {
    HttpResponse<String> page = cluster.getWith(token, 3, path);
    assertThat(page.statusCode()).isEqualTo(200);
    return page.body();
  }

  @Test
  void aBackupFromACurrentStandbyHasAllThatWasAcknowledged() throws Exception {
    addStandby();
    int group = cluster.mapAt(1).zones().groupOf("wh01-a");
    for (int round = 0; round < 5; round++) {
      cluster.enqueue("wh01-a");
      long acknowledged = cluster.get(2, "/v1/zones/wh01-a/queues/pick").get("position").asLong();

      JsonNode frozen =
          cluster.post(3, "/v1/node/backup/" + group, "{\"sites\": true, \"copy\": true}");

      assertThat(frozen.get("position").asLong()).isGreaterThanOrEqualTo(acknowledged);
      assertThat(frozen.get("age_ms").asLong()).isZero();
    }
    assertThat(succeed(cluster.viewq("backup " + backup)).out()).doesNotContain("BUT");
    succeed(cluster.viewq("backup --check " + backup));
  }

  @Test
  void aLostSiteGoesOnFromABackupOfItsStandby() throws Exception {
    addStandby();
    succeed(cluster.viewq("zone move wh01-a"));
    List.of("wh01-a", "wh01-b").forEach(cluster::enqueue);
    long acknowledgedNanos = System.nanoTime();
    await(() -> isCompleteSince(acknowledgedNanos));
    cluster.crash(2);
    await(() -> standby().get("state").asString().equals("behind"));
    assertRefused("standby remove wh01", "may have their last copy");

    Outcome old = cluster.viewq("backup --site=wh01 --max-age=2s " + backup);
    assertThat(old.exitCode()).isEqualTo(ExitCode.UNAVAILABLE.number());
    assertThat(old.err()).contains("the backup is written, but has wh01 as of");
    assertThat(succeed(cluster.viewq("backup --check " + backup)).out()).contains("BUT wh01 as of");
    assertThat(cluster.viewq("backup --check --max-age=2s " + backup).exitCode())
        .isEqualTo(ExitCode.UNAVAILABLE.number());
    // A restore must rank it below a backup that the site has taken of itself since the cut.
    Backup written = Backup.open(backup);
    assertThat(written.dateOf(cluster.mapAt(1).zones().groupOf("wh01-b")))
        .isBefore(written.manifest().takenAt().minusSeconds(2));

    succeed(cluster.viewq("cluster replace-site wh01 --yes " + cluster.address(4)));
    cluster.install(4, cluster.files());
    succeed(run("restore", "--site=wh01", backup.toString(), cluster.home(4).toString()));
    cluster.start(4);
    await(() -> cluster.viewq("recover --yes").exitCode() == 0);
    assertThat(cluster.readyIn("wh01-a", 4)).isEqualTo(2);
    assertThat(cluster.readyIn("wh01-b", 4)).isOne();
    awaitCurrent();
  }

  @Test
  void theDirectoryJudgesTheTokenOfABackupFromACopy() throws Exception {
    addStandby();
    int group = cluster.mapAt(1).zones().groupOf("wh01-a");
    String begin = "{\"sites\": true, \"copy\": true, \"stale\": true}";
    cluster.crash(2);
    String cursor = cluster.post(3, "/v1/node/backup/" + group, begin).get("next").asString();

    cluster.crash(1);

    assertThat(cluster.post(3, "/v1/node/chunks/" + cursor, "{}").has("error")).isTrue();
  }

  private void addStandby() throws Exception {
    succeed(cluster.viewq("standby add wh01 --at=hq --mbit=8"));
    awaitCurrent();
  }

  private void awaitCurrent() throws Exception {
    await(() -> standby().path("state").asString("").equals("current"));
  }

  private boolean isCompleteSince(long nanos) throws Exception {
    long sinceMillis = Duration.ofNanos(System.nanoTime() - nanos).toMillis();
    JsonNode standby = standby();
    return standby.get("whole_groups").asInt() == 3 && standby.get("lag_ms").asLong() < sinceMillis;
  }

  private JsonNode standby() throws Exception {
    return cluster.get(1, "/v1/standbys").path("standbys").path(0);
  }

  private void assertRefused(String line, String cause) {
    Outcome outcome = cluster.viewq(line);
    assertThat(outcome.exitCode()).as("%s", outcome).isEqualTo(ExitCode.REFUSED.number());
    assertThat(outcome.err()).contains(cause);
  }
}
