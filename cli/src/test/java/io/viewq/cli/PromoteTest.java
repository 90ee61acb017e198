package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.viewq.admin.Directories;
import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Json;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.Standbys;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** Node 1 has the directory, node 2 is the site wh01, and node 3 is hq, which keeps its standby. */
@Tag("slow")
@Timeout(120)
class PromoteTest extends InProcessClusterScenario {
  @BeforeEach
  void serveTwoSites() throws Exception {
    serve(3, "--replicas=1", "--groups=1", "--site-groups=2", "--sites=-,wh01,hq");
    cluster.enqueue("wh01-a");
  }

  @Test
  void aLostSiteGoesOnAtItsHostAndWaitsForAWord() throws Exception {
    assertFails("standby promote wh01 --yes", ExitCode.REFUSED, "has no standby");
    assertFails("standby promote wh99 --yes", ExitCode.REFUSED, "there is no site wh99");
    addStandby();
    assertFails("standby promote wh01 --yes", ExitCode.REFUSED, "wh01 is serving");
    assertFails("standby promote wh01 --to=wh01 --yes", ExitCode.REFUSED, "no promotion");
    String session = cluster.post(2, "/v1/zones/wh01-a/sessions", "{}").get("session").asString();
    long acknowledged = positionAt(2);
    awaitCopied();
    cluster.crash(2);

    assertThat(cluster.viewq("recover --yes").out()).contains("viewq standby promote wh01");
    assertThat(succeed(cluster.viewq("standby promote wh01 --dry-run")).out())
        .contains("n3", "Nothing was changed");
    assertThat(Fences.of(cluster.mapAt(1), "wh01")).isEmpty();
    String table = succeed(cluster.viewq("standby promote wh01 --yes")).out();

    assertThat(table).containsPattern("wh01-a +\\d+ +\\d+ +20\\S+Z +0").contains("NOT fenced");
    assertThat(cluster.readyIn("wh01-a", 3)).isOne();
    assertThat(keptOfZone("standby promote wh01 --json"))
        .isBetween(acknowledged, positionAt(3) - 1);
    assertThat(cluster.get(3, "/v1/zones/wh01-a/operations/" + session + ":1").toString())
        .contains("session_expired");
    assertFails("resume --site=wh01", ExitCode.REFUSED, "--old-nodes-stopped");
    assertThat(resumeOverHttp()).contains("not fenced");
    assertFails("zone move wh01-a", ExitCode.REFUSED, "may still serve");
    assertFails("standby remove wh01 --force", ExitCode.REFUSED, "standby discard");
    assertThat(isQuarantined(3)).isTrue();
    assertThat(cluster.getWith("", 3, "/metrics").body())
        .contains(
            "viewq_quarantined{site=\"hq\"} 0", "viewq_site_place{place=\"hq\",site=\"wh01\"}")
        .containsPattern("viewq_quarantined\\{site=\"wh01\"} [12]");

    succeed(cluster.viewq("resume --site=wh01 --old-nodes-stopped"));
    assertThat(isQuarantined(3)).isFalse();

    String replace = "cluster replace-site wh01 --yes " + cluster.address(4);
    assertThat(succeed(cluster.viewq(replace)).out())
        .contains("n4")
        .doesNotContain("viewq restore");
    assertThat(succeed(cluster.viewq(replace)).out()).as("a repeat").doesNotContain("n5");
    assertThat(succeed(cluster.viewq("cluster remove n2")).out())
        .contains("viewq standby discard wh01")
        .doesNotContain("delete");
    assertThat(cluster.readyIn("wh01-a", 3)).isOne();
  }

  @Test
  void aRevocationIsUnconfirmedUntilTheOldNodesAreFenced() throws Exception {
    addStandby();
    var _ = token("stolen");
    cluster.crash(2);
    succeed(cluster.viewq("standby promote wh01 --yes"));

    assertFails("revoke --name=stolen", ExitCode.UNAVAILABLE, "wh01 are not fenced");

    cluster.start(2);
    awaitFenced();
    succeed(cluster.viewq("revoke --name=stolen"));
    succeed(cluster.viewq("resume --site=wh01"));
    assertThat(cluster.readyIn("wh01-a", 2)).as("passed on by the old node").isOne();
  }

  @Test
  void aRevocationInTheGapHoldsAfterThePromotion() throws Exception {
    addStandby();
    String kept = token("kept");
    String stolen = token("stolen");
    cluster.crash(3);
    assertThat(cluster.viewq("revoke --name=stolen").exitCode())
        .isEqualTo(ExitCode.UNAVAILABLE.number());
    await(() -> cluster.statusOf(2, "/v1/zones/wh01-a/queues", stolen) == 401);
    cluster.crash(2);
    cluster.start(3);

    succeed(cluster.viewq("standby promote wh01 --yes"));

    await(() -> cluster.statusOf(3, "/v1/zones/wh01-a/queues", kept) == 200);
    assertThat(cluster.statusOf(3, "/v1/zones/wh01-a/queues", stolen)).isEqualTo(401);
  }

  @Test
  void aFalseAlarmIsUndoneWithTheSplitAndTheTaskInItsGap() throws Exception {
    addStandby();
    cluster.crash(3);
    succeed(cluster.viewq("zone move wh01-a"));
    cluster.enqueue("wh01-a");
    cluster.crash(2);
    cluster.start(3);
    await(() -> cluster.mapAt(3).splits().equals(cluster.mapAt(1).splits()));
    await(() -> cluster.get(3, "/v1/node/report").path("copies").size() == 2);
    succeed(cluster.viewq("standby promote wh01 --yes"));
    assertThat(cluster.readyIn("wh01-a", 3)).isOne();
    long kept = keptOfZone("standby promote wh01 --json");
    cluster.start(2);
    awaitFenced();
    cluster.crash(2);
    cluster.start(2);
    awaitFenced();
    await(() -> cluster.get(2, "/v1/node/report").path("copies").size() == 3);

    succeed(cluster.viewq("standby promote wh01 --to=wh01 --dry-run"));
    succeed(cluster.viewq("enqueue wh01-a other 0"));
    assertFails("standby promote wh01 --to=wh01 --yes", ExitCode.REFUSED, "promotion (1)");
    succeed(cluster.viewq("resume wh01-a"));
    assertFails("standby promote wh01 --to=wh01 --yes", ExitCode.REFUSED, "have been resumed");
    assertThat(keptOfZone("standby promote wh01 --to=wh01 --yes --force --json")).isEqualTo(kept);

    assertThat(cluster.readyIn("wh01-a", 2)).isEqualTo(2);
    assertThat(isQuarantined(2)).isTrue();
    awaitFenced();
    succeed(cluster.viewq("resume --site=wh01"));
  }

  @Test
  void aGroupWithoutACopyBeginsEmptyOnlyOnRequest() throws Exception {
    cluster.crash(2);
    succeed(cluster.viewq("standby add wh01 --at=hq --mbit=8"));

    assertFails("standby promote wh01 --yes", ExitCode.UNAVAILABLE, "no copy of groups 4-5");
    assertThat(Fences.of(cluster.mapAt(1), "wh01")).isEmpty();

    succeed(cluster.viewq("standby promote wh01 --yes --start-empty"));
    assertThat(cluster.get(3, "/v1/zones/wh01-a/queues").get("queues")).isEmpty();
  }

  @Test
  void aCopyThatIsLostWhileTheOperatorIsAskedIsGivenUpOnlyByAnotherPlan() throws Exception {
    addStandby();
    cluster.crash(2);
    InputStream keyboard = System.in;
    System.setIn(answerAfter(this::replaceKeepersDisk));
    try {
      assertFails("standby promote wh01 --start-empty", ExitCode.UNAVAILABLE, "Start n3");
    } finally {
      System.setIn(keyboard);
    }
    assertThat(cluster.mapAt(1).group(cluster.mapAt(1).zones().groupOf("wh01-a")).owesEra())
        .isTrue();

    Outcome again = succeed(cluster.viewq("standby promote wh01 --yes --start-empty"));

    assertThat(again.out()).contains("Groups 4-5 begin EMPTY").containsPattern("4 +0 +unknown");
  }

  @Test
  void aCopyThatPassesToItsHeirWhileTheOperatorIsAskedIsNotLost() throws Exception {
    addStandby();
    cluster.failures.allowRemovalOf(3);
    succeed(cluster.viewq("cluster replace n3 " + cluster.address(4)));
    cluster.install(4, cluster.files());
    cluster.crash(2);
    InputStream keyboard = System.in;
    System.setIn(answerAfter(this::startHeirAndAwaitItsCopies));
    try {
      succeed(cluster.viewq("standby promote wh01"));
    } finally {
      System.setIn(keyboard);
    }

    assertThat(cluster.readyIn("wh01-a", 4)).isOne();
  }

  private void startHeirAndAwaitItsCopies() throws IOException {
    cluster.start(4);
    assertThatNoException()
        .isThrownBy(() -> await(() -> Standbys.beingFilled(cluster.mapAt(1)).isEmpty()));
  }

  private void replaceKeepersDisk() throws IOException {
    cluster.crash(3);
    Directories.delete(cluster.data(3));
    cluster.start(3);
  }

  private interface Fault {
    void happen() throws IOException;
  }

  private static InputStream answerAfter(Fault fault) {
    return new FilterInputStream(new ByteArrayInputStream("wh01\n".getBytes(UTF_8))) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        fault.happen();
        return super.read(bytes, offset, length);
      }
    };
  }

  private String token(String name) {
    String files = cluster.files().toString();
    return succeed(run("token", files, "--role=supervisor", "--site=wh01", "--name=" + name)).out();
  }

  private void addStandby() throws Exception {
    succeed(cluster.viewq("standby add wh01 --at=hq --mbit=8"));
    awaitCopied();
  }

  /** Waits until the standby has all that was acknowledged before this call. */
  private void awaitCopied() throws Exception {
    long nanos = System.nanoTime();
    await(
        () -> {
          long sinceMillis = Duration.ofNanos(System.nanoTime() - nanos).toMillis();
          JsonNode standby = cluster.get(1, "/v1/standbys").path("standbys").path(0);
          return standby.path("whole_groups").asInt(0) == 2
              && standby.get("lag_ms").asLong() < sinceMillis;
        });
  }

  private void awaitFenced() throws Exception {
    await(
        () ->
            !Fences.isUnfenced(cluster.mapAt(1), "wh01")
                && !Fences.isUnfenced(cluster.mapAt(2), "wh01")
                && !Fences.isUnfenced(cluster.mapAt(3), "wh01")
                && Fences.keepsOldData(cluster.mapAt(2), "wh01"));
  }

  private long keptOfZone(String line) {
    return Json.MAPPER
        .readTree(succeed(cluster.viewq(line)).out())
        .get("groups")
        .valueStream()
        .filter(it -> it.get("held").has("wh01-a"))
        .findFirst()
        .orElseThrow()
        .get("kept_to_position")
        .asLong();
  }

  private String resumeOverHttp() throws Exception {
    JsonNode quarantine =
        cluster.get(3, "/v1/quarantines?zone_prefix=wh01-").get("quarantines").get(0);
    return cluster
        .post(
            3,
            "/v1/resume",
            "{\"group\": %s, \"era\": %s}"
                .formatted(quarantine.get("group"), quarantine.get("era")))
        .toString();
  }

  private long positionAt(int node) throws Exception {
    return cluster.get(node, "/v1/zones/wh01-a/queues/pick").get("position").asLong();
  }

  private boolean isQuarantined(int node) throws Exception {
    return cluster.get(node, "/v1/zones/wh01-a/queues/pick").path("quarantined").asBoolean(false);
  }

  private void assertFails(String line, ExitCode code, String cause) {
    Outcome outcome = cluster.viewq(line);
    assertThat(outcome.exitCode()).as("%s", outcome).isEqualTo(code.number());
    assertThat(outcome.err()).contains(cause);
  }
}
