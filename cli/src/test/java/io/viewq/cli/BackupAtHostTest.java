package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.admin.backup.Backup;
import io.viewq.admin.text.Json;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.backup.BackupPoint;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Backups of wh01, on node 2, whose standby is at hq, on node 3. Its groups are 4 and 5. */
@Tag("slow")
@Timeout(180)
class BackupAtHostTest extends InProcessClusterScenario {
  @BeforeEach
  void serveWithAStandby() throws Exception {
    serve(4, "--replicas=1", "--groups=1", "--site-groups=2", "--sites=-,wh01,hq,wh02");
    List.of("wh01-a", "wh01-b").forEach(cluster::enqueue);
    succeed(cluster.viewq("standby add wh01 --at=hq --mbit=50"));
    awaitCurrent();
  }

  @Test
  void aSiteThatServesAtItsHostIsBackedUpUnderItsOwnName() throws Exception {
    succeed(cluster.viewq("backup " + scratch.resolve("at-home")));
    succeed(cluster.viewq("standby switch wh01 --to=hq"));
    assertThat(cluster.getWith("", 3, "/metrics").body())
        .as("the backup from before the switch")
        .containsPattern("viewq_last_backup_seconds\\{site=\"wh01\"} 1");

    assertThat(groupsIn(backUp("site", "--site=wh01"))).containsExactly(4, 5);
    assertThat(groupsIn(backUp("host", "--site=hq"))).containsExactly(2, 3);

    awaitCurrent();
    cluster.crash(3);
    Path full = scratch.resolve("full");
    Outcome taken = cluster.viewq("backup " + full);
    assertThat(taken.exitCode()).isEqualTo(ExitCode.UNAVAILABLE.number());
    assertThat(taken.err()).contains("lacks groups 2-3 of hq.");
    assertThat(groupsIn(full)).as("from the standby").contains(4, 5);
    succeed(run("backup", "--check", full.toString(), "--site=wh01"));
  }

  @Test
  void aZoneThatHasMovedSinceTheStandbysCopyComesFromItsOwnGroup() throws Exception {
    stopKeeperWithWholeCopies();
    succeed(cluster.viewq("zone move wh01-a --site=wh02"));
    succeed(cluster.viewq("zone move wh01-b"));
    List.of("wh01-a", "wh01-b").forEach(cluster::enqueue);
    cluster.crash(2);
    cluster.start(3);
    await(() -> cluster.mapAt(3).decidedSplits().size() == 2);

    Path backup = backUp("full", "--max-age=1h");

    assertThat(Backup.open(backup).manifest().olderSites()).containsOnlyKeys("wh01");
    succeed(run("backup", "--check", backup.toString(), "--site=wh02", "--max-age=1s"));
    String summary = succeed(run("backup", "--check", "--json", backup.toString())).out();
    cluster.close();
    cluster = new InProcessCluster(scratch.resolve("restored"));
    cluster.init(4, Json.MAPPER.readTree(summary).get("init_options").asString().split(" ", -1));
    for (int node = 1; node <= 4; node++) {
      succeed(run("restore", backup.toString(), cluster.home(node).toString()));
      cluster.start(node);
    }
    assertThat(cluster.readyIn("wh01-a", 1)).as("from its own group").isEqualTo(2);
    assertThat(cluster.readyIn("wh01-b", 1)).as("from its parent's standby").isOne();
    awaitFounded();
    assertThat(cluster.get(1, "/v1/queues").get("queues").findValuesAsString("zone"))
        .containsExactlyInAnyOrder("wh01-a", "wh01-b");
  }

  /** A keeper saves that a copy is whole a moment after it says so. Only a restart can tell. */
  private void stopKeeperWithWholeCopies() throws Exception {
    for (boolean isSaved = false; !isSaved; ) {
      awaitCurrent();
      cluster.crash(2, 3);
      cluster.start(3);
      await(() -> cluster.get(3, "/v1/node/report").path("copies").size() == 2);
      isSaved = cluster.get(3, "/v1/standbys").at("/standbys/0/whole_groups").asInt(0) == 2;
      if (isSaved) {
        cluster.crash(3);
      }
      cluster.start(2);
    }
    cluster.awaitReady();
  }

  private Path backUp(String name, String option) {
    succeed(cluster.viewq("backup " + option + " " + scratch.resolve(name)));
    return scratch.resolve(name);
  }

  private static List<Integer> groupsIn(Path backup) throws Exception {
    return Backup.open(backup).groups().stream().map(BackupPoint::group).toList();
  }

  private void awaitCurrent() throws Exception {
    await(
        () ->
            cluster.get(1, "/v1/standbys").at("/standbys/0/state").asString("").equals("current"));
  }
}
