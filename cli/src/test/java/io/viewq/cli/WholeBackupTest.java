package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.admin.backup.BackupWriter;
import io.viewq.admin.connect.ClusterFinder;
import io.viewq.admin.text.Json;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.NodeFile;
import io.viewq.protocol.wire.ClusterMap;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.node.ObjectNode;

/** A backup has its cluster's settings, and every site, whatever map it began with. */
@Tag("slow")
@Timeout(180)
class WholeBackupTest extends InProcessClusterScenario {
  private ClusterMap oldMap;
  private Path backup;

  @BeforeEach
  void planASite() throws Exception {
    serve(1, "--groups=1", "--keep-events=168h", "--retry-window=1h");
    backup = scratch.resolve("backup");
    try (ViewqClient client = cluster.operator().javaClient(List.of(cluster.address(1))).build()) {
      oldMap = ClusterFinder.mapOf(client);
    }
    cluster.enqueue("wh2-kept");
    succeed(cluster.viewq("cluster add --site=wh2 " + cluster.address(2)));
  }

  @Test
  void aBackupThatBeginsWithAnOldMapHasTheNewSite() throws Exception {
    startSite();

    backUpByOldMap();

    restore();
    assertThat(cluster.readyIn("wh2-dock", 1)).isOne();
    assertThat(cluster.readyIn("wh2-kept", 1)).isOne();
  }

  @Test
  void itNamesASiteThatItCannotCopy() throws Exception {
    startSite();
    cluster.crash(2);

    backUpByOldMap();

    Outcome check = run("backup", "--check", backup.toString());
    assertThat(check.exitCode()).isEqualTo(ExitCode.UNAVAILABLE.number());
    assertThat(check.err()).contains("not whole", "lacks the site wh2");
  }

  @Test
  void anEarlierReleasesBackupThatLacksASiteIsRestoredOnlyWithConsent() throws Exception {
    succeed(cluster.viewq("backup " + backup));
    succeed(run("backup", "--check", backup.toString()));
    dropFromManifest("sites_without_groups");

    Outcome check = run("backup", "--check", backup.toString());
    assertThat(check.exitCode()).isEqualTo(ExitCode.FAILED.number());
    assertThat(check.err()).contains("lacks the site wh2", "--without-sites wh2");

    initForRestore(1);
    Outcome refused = run("restore", backup.toString(), cluster.home(1).toString());
    assertThat(refused.err()).contains("lacks the site wh2");
    assertThat(cluster.data(1)).doesNotExist();

    succeed(run("restore", "--without-sites=wh2", backup.toString(), cluster.home(1).toString()));
    cluster.start(1);
    assertThat(cluster.readyIn("wh2-kept", 1)).isOne();
  }

  @Test
  void aRestoreKeepsTheSettingsAndTheLevel() throws Exception {
    succeed(cluster.viewq("backup " + backup));
    assertThat(Json.MAPPER.readTree(backup.resolve("manifest.json")).get("version").asInt())
        .as("a version that 0.3.0 refuses")
        .isGreaterThan(2);
    initForRestore(1);
    ClusterConfig restored = NodeFile.read(cluster.home(1)).cluster();
    assertThat(restored.keepEvents()).hasDays(7);
    assertThat(restored.retryWindow()).hasHours(1);

    Path file = cluster.home(1).resolve("node.toml");
    String settings = Files.readString(file);
    Files.writeString(file, settings.replaceFirst("(?m)^keep_events.*", "keep_events = '24h'"));
    assertThat(run("restore", backup.toString(), cluster.home(1).toString()).err())
        .contains("would delete");

    Files.writeString(file, settings.replaceFirst("(?m)^first_level.*", "first_level = 1"));
    succeed(run("restore", backup.toString(), cluster.home(1).toString()));
    cluster.start(1);
    InProcessCluster.await(() -> cluster.viewq("status").out().contains("level 3"));
  }

  private void startSite() throws Exception {
    cluster.install(2, cluster.files());
    cluster.start(2);
    succeed(cluster.viewq("cluster wait"));
    cluster.enqueue("wh2-dock");
  }

  private void backUpByOldMap() throws Exception {
    new BackupWriter(
            backup,
            "",
            cluster.operator(),
            Instant.now(),
            new PrintWriter(Writer.nullWriter()),
            List.of())
        .write(oldMap);
  }

  private void initForRestore(int nodes) throws IOException {
    String summary =
        succeed(run("backup", "--check", "--json", "--without-sites=wh2", backup.toString())).out();
    cluster.close();
    cluster = new InProcessCluster(scratch.resolve("restored"));
    String options = Json.MAPPER.readTree(summary).get("init_options").asString();
    cluster.init(nodes, options.split(" ", -1));
  }

  private void restore() throws Exception {
    initForRestore(2);
    for (int node = 1; node <= 2; node++) {
      succeed(run("restore", backup.toString(), cluster.home(node).toString()));
      cluster.start(node);
    }
  }

  private void dropFromManifest(String field) throws Exception {
    Path manifest = backup.resolve("manifest.json");
    String before = sumOf(manifest);
    ObjectNode json = (ObjectNode) Json.MAPPER.readTree(manifest);
    assertThat(json.remove(field)).isNotNull();
    Files.writeString(manifest, json.toString());
    Path sums = backup.resolve("SHA256SUMS");
    Files.writeString(sums, Files.readString(sums).replace(before, sumOf(manifest)));
  }

  private static String sumOf(Path file) throws Exception {
    return HexFormat.of()
        .formatHex(MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(file)));
  }
}
