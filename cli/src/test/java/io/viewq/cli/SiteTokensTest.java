package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.succeed;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.text.Json;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.config.Address;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** With sites, whoever issues a token says where it works. */
@Timeout(120)
class SiteTokensTest extends InProcessClusterScenario {
  @Test
  void noRoleWorksEverywhereByDefault() throws Exception {
    cluster.init(2, "--sites=wh01,wh02", "--replicas=1");

    for (String role : List.of("device", "producer", "supervisor", "admin", "read-only")) {
      assertRefused(token("--role=" + role), "--all-zones");
    }
    assertRefused(token("--role=device --site=wh01 --all-zones"), "only one of");
    assertRefused(token("--role=device --all-zones=false"), "--all-zones");
    assertRefused(token("--role=device --site=wh03"), "only of wh01, wh02");
    assertRefused(
        token("--role=device --site=wh01 --out=" + cluster.files().resolve("ca.pem")), "exists");
    assertThat(cluster.files().resolve("issued.tsv")).doesNotExist();
  }

  @Test
  void aSitesTokenWorksInThatSitesZonesAlone() throws Exception {
    cluster.init(2, "--sites=wh01,wh011", "--replicas=1", "--groups=1", "--site-groups=1");
    cluster.start(1, 2);
    cluster.awaitReady();
    String local = succeed(token("--role=device --site=wh01")).out();
    String global = succeed(token("--role=device --all-zones")).out();

    List<String> zones = List.of("wh01", "wh01-dock", "wh011", "wh011-dock", "office");
    assertThat(zones).map(zone -> statusIn(zone, local)).containsExactly(200, 200, 403, 403, 403);
    assertThat(zones).map(zone -> statusIn(zone, global)).containsOnly(200);
  }

  @Test
  void searchesFeedsAndMetricsCoverTheZoneThatHasTheSitesNameWhereverItIs() throws Exception {
    serve(2, "--sites=wh01,wh011", "--replicas=1", "--groups=1", "--site-groups=1");
    List.of("wh01", "wh01-dock", "wh011", "wh01+").forEach(cluster::enqueue);
    String local = succeed(token("--role=supervisor --site=wh01")).out();

    for (String move : List.of("", "zone move wh01", "zone move wh01 --site=wh011")) {
      if (!move.isEmpty()) {
        succeed(cluster.viewq(move));
      }
      for (String path : List.of("/v1/queues", "/v1/queues?zone_prefix=wh01", "/v1/events")) {
        assertThat(zonesAt(path, local))
            .as("%s after '%s'", path, move)
            .containsOnly("wh01", "wh01-dock");
      }
      assertThat(zonesAt("/v1/queues?zone_prefix=wh01-", local)).containsOnly("wh01-dock");
      assertThat(get(1, "/metrics", local) + get(2, "/metrics", local))
          .contains("zone=\"wh01\"")
          .doesNotContain("zone=\"wh011\"", "zone=\"wh01+");
    }
  }

  @Test
  void aSitesSupervisorResumesThatZoneTooAndNoOtherSites() throws Exception {
    String[] shape = {"--sites=wh01,wh011", "--replicas=1", "--groups=1", "--site-groups=1"};
    serve(2, shape);
    List<String> zones = List.of("wh01", "wh01-dock", "wh011");
    zones.forEach(cluster::enqueue);
    restoreInto(shape);
    Path local = scratch.resolve("local.token");
    succeed(token("--role=supervisor --site=wh01 --out=" + local));

    succeed(cluster.viewq("resume --token-file=" + local));

    assertThat(zones).map(this::isQuarantined).containsExactly(false, false, true);

    JsonNode others = cluster.get(1, "/v1/quarantines?zone_prefix=wh011-").at("/quarantines/0");
    String resume =
        "{\"group\": %s, \"era\": %s}".formatted(others.get("group"), others.get("era"));
    assertThat(cluster.postWith(Files.readString(local).strip(), 1, "/v1/resume", resume).body())
        .contains("no such `group` for those zones");
    assertThat(cluster.get(1, "/v1/quarantines").findValues("resumed_prefixes"))
        .allMatch(JsonNode::isEmpty);
  }

  @Test
  void aWaitingReaderIsWokenByThatZone() throws Exception {
    serve(1, "--sites=wh01", "--replicas=1", "--groups=1", "--site-groups=1");
    String local = succeed(token("--role=supervisor --site=wh01")).out();
    String now =
        Json.MAPPER.readTree(get(1, "/v1/events?after=now", local)).required("next").asString();
    FutureTask<List<String>> read =
        new FutureTask<>(() -> zonesAt("/v1/events?wait_ms=60000&after=" + now, local));
    Thread.startVirtualThread(read);
    assertThatThrownBy(() -> read.get(1, SECONDS)).isInstanceOf(TimeoutException.class);

    cluster.enqueue("wh01");

    assertThat(read.get(20, SECONDS)).containsOnly("wh01");
  }

  private List<String> zonesAt(String path, String token) throws Exception {
    return Json.MAPPER.readTree(get(1, path, token)).findValuesAsString("zone");
  }

  private String get(int node, String path, String token) throws Exception {
    Credentials bearer = Credentials.of(cluster.files().resolve("ca.pem"), token);
    try (HttpClient http = bearer.httpClient()) {
      HttpRequest request = bearer.request(Address.parse(cluster.address(node)), path).build();
      return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  @Test
  void aSitesTokenEndsAtASiteThatIsAddedWithinIt() throws Exception {
    serve(1, "--sites=wh01", "--replicas=1", "--groups=1", "--site-groups=1");
    List.of("wh01-dock", "wh01-annexe", "wh01-annex-kept").forEach(cluster::enqueue);
    String earlier = succeed(token("--role=supervisor --site=wh01")).out();
    String cursor = Json.MAPPER.readTree(get(1, "/v1/events", earlier)).required("next").asString();

    addAnnex();
    List.of("wh01-annex", "wh01-annex-dock", "wh01-annex-kept", "wh01-dock")
        .forEach(cluster::enqueue);

    assertThat(zonesAt("/v1/events?after=" + cursor, earlier)).containsOnly("wh01-dock");
    for (String local : List.of(earlier, succeed(token("--role=supervisor --site=wh01")).out())) {
      assertThat(List.of("wh01-dock", "wh01-annex", "wh01-annex-dock", "wh01-annex-kept"))
          .map(zone -> statusIn(zone, local))
          .containsExactly(200, 403, 403, 403);
      for (String path : List.of("/v1/queues", "/v1/events")) {
        assertThat(zonesAt(path, local)).as(path).containsOnly("wh01-dock", "wh01-annexe");
        assertThat(zonesAt(path + "?zone_prefix=wh01-a", local)).containsOnly("wh01-annexe");
      }
      assertThat(get(1, "/metrics", local) + get(2, "/metrics", local))
          .contains("zone=\"wh01-dock\"")
          .doesNotContain("zone=\"wh01-annex\"", "zone=\"wh01-annex-");
    }
    String inner = succeed(token("--role=device --site=wh01-annex")).out();
    assertThat(statusIn("wh01-annex-dock", inner)).isEqualTo(200);
  }

  @Test
  void aSitesSupervisorLetsOutNoZoneOfASiteWithinIt() throws Exception {
    serve(1, "--sites=wh01", "--replicas=1", "--groups=1", "--site-groups=1");
    List.of("wh01-dock", "wh01-annex-kept").forEach(cluster::enqueue);
    addAnnex();
    restoreInto("--sites=wh01,wh01-annex", "--replicas=1", "--groups=1", "--site-groups=1");
    Path local = scratch.resolve("local.token");
    succeed(token("--role=supervisor --site=wh01 --out=" + local));

    Outcome wholeSite = cluster.viewq("resume --token-file=" + local);

    assertThat(wholeSite.exitCode()).isEqualTo(ExitCode.DENIED.number());
    assertThat(wholeSite.err()).contains("Resume each zone by its name");
    succeed(cluster.viewq("resume wh01-dock --token-file=" + local));
    assertThat(List.of("wh01-dock", "wh01-annex-kept"))
        .map(this::isQuarantined)
        .containsExactly(false, true);
    succeed(cluster.viewq("resume"));
    assertThat(isQuarantined("wh01-annex-kept")).isFalse();
  }

  private void addAnnex() throws Exception {
    succeed(cluster.viewq("cluster add " + cluster.address(2) + " --site=wh01-annex"));
    cluster.install(2, cluster.files());
    cluster.start(2);
    succeed(cluster.viewq("cluster wait"));
  }

  /** Replaces the cluster by one of two nodes that has its backup. */
  private void restoreInto(String... shape) throws Exception {
    Path backup = scratch.resolve("backup");
    succeed(cluster.viewq("backup " + backup));
    cluster.close();
    cluster = new InProcessCluster(scratch.resolve("restored"));
    cluster.init(
        2, Stream.concat(Stream.of(shape), Stream.of("--for-restore")).toArray(String[]::new));
    for (int node : List.of(1, 2)) {
      succeed(run("restore", backup.toString(), cluster.home(node).toString()));
    }
    cluster.start(1, 2);
    cluster.awaitReady();
  }

  private boolean isQuarantined(String zone) throws Exception {
    return cluster
        .get(1, "/v1/zones/" + zone + "/queues/pick")
        .path("quarantined")
        .asBoolean(false);
  }

  @Test
  void besideEarlierReleasesASiteWithAnotherWithinItHasNoTokenOfItsOwn() throws Exception {
    cluster.init(2, "--sites=wh01,wh01-annex", "--replicas=1");
    for (String node : List.of("n1", "n2")) {
      Path settings = cluster.files().resolve(node).resolve("node.toml");
      Files.writeString(
          settings, Files.readString(settings).replaceAll("first_level = \\d+", "first_level = 3"));
    }

    assertRefused(token("--role=device --site=wh01"), "also work at wh01-annex");
    succeed(token("--role=device --site=wh01-annex"));
  }

  @Test
  void theFirstSiteChangesTheDefaultButNoToken() throws Exception {
    cluster.init(1, "--groups=1");
    cluster.start(1);
    cluster.awaitReady();
    String earlier = succeed(token("--role=device")).out();

    succeed(cluster.viewq("cluster add " + cluster.address(2) + " --site=wh02"));

    assertRefused(token("--role=device"), "such as wh02");
    succeed(token("--role=device --site=wh02"));
    assertThat(statusIn("office", earlier)).isEqualTo(200);
  }

  private int statusIn(String zone, String token) throws Exception {
    return cluster.statusOf(1, "/v1/zones/" + zone + "/queues", token);
  }

  private Outcome token(String options) {
    return run(("token " + cluster.files() + " --name=robot " + options).split(" ", -1));
  }

  private static void assertRefused(Outcome outcome, String cause) {
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.USAGE.number());
    assertThat(outcome.out()).isEmpty();
    assertThat(outcome.err()).contains(cause);
  }
}
