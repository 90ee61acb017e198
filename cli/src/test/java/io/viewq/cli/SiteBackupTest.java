package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Json;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.config.Address;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Backups while a site is away. Node 1 has the shared group and the directory. */
@Tag("slow")
@Timeout(180)
class SiteBackupTest extends InProcessClusterScenario {
  private Path backup;

  @BeforeEach
  void serveTwoSites() throws Exception {
    serve(3, "--replicas=1", "--groups=1", "--site-groups=2", "--sites=-,wh01,wh02");
    List.of("office", "wh01-a", "wh02-a").forEach(cluster::enqueue);
    backup = scratch.resolve("backup");
  }

  @Test
  void aSiteThatIsCutOffBacksItselfUp() throws Exception {
    cluster.crash(1, 3);

    assertThat(cluster.viewq("backup --site=wh1 " + backup).err()).contains("has wh01, wh02");
    assertThat(backup).doesNotExist();
    assertThat(succeed(cluster.viewq("backup --site=wh01 " + backup)).out())
        .contains("only the site wh01", "2 groups");
    assertThat(lastBackupAt(2, "{site=\"wh01\"}"))
        .isCloseTo((double) Instant.now().getEpochSecond(), within(120.0));
    await(() -> Files.exists(cluster.data(2).resolve("last-backups")));
    cluster.crash(2);
    cluster.start(2);
    assertThat(lastBackupAt(2, "{site=\"wh01\"}")).as("after a restart").isPositive();

    assertThat(succeed(check()).out()).contains("only the site wh01").doesNotContain("viewq init");
    assertThat(check("--site=wh02").exitCode()).isEqualTo(ExitCode.USAGE.number());
    assertThat(run("restore", backup.toString(), cluster.home(2).toString()).err())
        .contains("only of the site wh01");
  }

  @Test
  void aFullBackupKeepsWhatItReachedAndNeverPassesForWhole() throws Exception {
    cluster.crash(3);
    assertThat(lastBackupAt(1, "")).isZero();

    Outcome taken = cluster.viewq("backup " + backup);

    cluster.start(3);
    assertThat(lastBackupAt(1, "")).isPositive();
    assertThat(lastBackupAt(3, "{site=\"wh02\"}")).isZero();

    assertThat(taken.exitCode()).isEqualTo(ExitCode.UNAVAILABLE.number());
    assertThat(taken.err()).contains("lacks groups 4-5 of wh02", "n3: It cannot be reached");
    assertThat(Json.MAPPER.readTree(backup.resolve("manifest.json")).get("version").asInt())
        .as("a version that 0.4.0 refuses")
        .isGreaterThan(3);
    assertThat(check().exitCode()).isEqualTo(ExitCode.UNAVAILABLE.number());
    assertThat(check("--site=wh02").exitCode()).isEqualTo(ExitCode.UNAVAILABLE.number());
    succeed(check("--site=wh01"));

    String summary = succeed(check("--json", "--without-sites=wh02")).out();
    cluster.close();
    cluster = new InProcessCluster(scratch.resolve("restored"));
    cluster.init(3, Json.MAPPER.readTree(summary).get("init_options").asString().split(" ", -1));
    assertThat(run("restore", backup.toString(), cluster.home(1).toString()).err())
        .contains("not whole", "--without-sites=wh02");
    assertThat(cluster.data(1)).doesNotExist();
    for (int node = 1; node <= 3; node++) {
      String home = cluster.home(node).toString();
      succeed(run("restore", "--without-sites=wh02", backup.toString(), home));
      cluster.start(node);
    }
    assertThat(cluster.readyIn("office", 1)).isOne();
    assertThat(cluster.readyIn("wh01-a", 1)).isOne();
    assertThat(cluster.statusOf(3, "/v1/zones/wh02-a/queues", "")).isEqualTo(503);
    await(() -> cluster.viewq("recover --yes --start-empty").exitCode() == 0);
    assertThat(cluster.readyIn("wh02-a", 1)).isZero();
  }

  @Test
  void aNewClusterTakesEachSiteFromItsOwnNewestBackup() throws Exception {
    String summary = succeed(cluster.viewq("backup --json " + backup)).out();
    cluster.enqueue("wh02-a");
    String later = scratch.resolve("later").toString();
    succeed(cluster.viewq("backup --site=wh02 " + later));
    cluster.close();
    cluster = new InProcessCluster(scratch.resolve("restored"));
    cluster.init(3, Json.MAPPER.readTree(summary).get("init_options").asString().split(" ", -1));

    assertThat(run("restore", "--site=wh02", later, cluster.home(2).toString()).err())
        .contains("nor a first node of wh02");
    succeed(run("restore", backup.toString(), cluster.home(1).toString()));
    succeed(run("restore", backup.toString(), cluster.home(2).toString()));
    succeed(run("restore", "--site=wh02", later, cluster.home(3).toString()));
    cluster.start(1, 2, 3);

    assertThat(cluster.readyIn("wh01-a", 1)).isOne();
    assertThat(cluster.readyIn("wh02-a", 1)).isEqualTo(2);
  }

  private Outcome check(String... options) {
    return run(
        ("backup --check " + backup + " " + String.join(" ", options)).strip().split(" ", -1));
  }

  private double lastBackupAt(int node, String labels) throws Exception {
    String name = "viewq_last_backup_seconds" + labels + " ";
    HttpRequest request =
        cluster.operator().request(Address.parse(cluster.address(node)), "/metrics").build();
    try (HttpClient http = cluster.operator().httpClient()) {
      return http.send(request, BodyHandlers.ofString())
          .body()
          .lines()
          .filter(line -> line.startsWith(name))
          .map(line -> Double.valueOf(line.substring(name.length())))
          .findAny()
          .orElseThrow();
    }
  }
}
