package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.cli.CommandTest.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/**
 * Disks are lost, and their tasks are in a place where the usual command does not look. Node 2 is
 * hq, and keeps the standby of wh01, which has the later nodes.
 */
@Tag("slow")
@Timeout(180)
class LostHostTest extends InProcessClusterScenario {
  @Test
  void aHostAndItsGuestAreRestoredEachFromItsOwnBackup() throws Exception {
    promote();
    for (String site : List.of("hq", "wh01")) {
      succeed(cluster.viewq("backup --site=" + site + " " + scratch.resolve(site)));
    }
    cluster.crash(2);
    succeed(cluster.viewq("standby remove wh01 --force"));
    succeed(cluster.viewq("cluster replace-site hq --yes " + cluster.address(4)));

    for (String alone : List.of("hq", "wh01")) {
      Outcome partial = restore(alone);
      assertThat(partial.exitCode()).as("%s", partial).isEqualTo(ExitCode.UNAVAILABLE.number());
      assertThat(partial.err()).contains("--also");
    }
    succeed(restore("hq", "--also=" + scratch.resolve("wh01")));
    startAndAwaitItsPlea(4);
    succeed(cluster.viewq("recover --yes"));

    assertThat(cluster.readyIn("hq-a", 4)).isOne();
    assertThat(cluster.readyIn("wh01-a", 4)).isOne();
  }

  @Test
  void aPromotedGroupDoesNotStartEmptyWhileItsOldNodeMayHaveItsTasks() throws Exception {
    promote();
    cluster.crash(2);
    cluster.install(2, cluster.files());
    startAndAwaitItsPlea(2);

    Outcome emptying = cluster.viewq("recover --yes --start-empty");

    assertThat(emptying.exitCode()).as("%s", emptying).isEqualTo(ExitCode.REFUSED.number());
    assertThat(emptying.err()).contains("'viewq standby promote wh01 --to wh01'");
    cluster.start(3);
    await(() -> !cluster.get(3, "/v1/node/report").path("copies").isEmpty());
    succeed(cluster.viewq("standby promote wh01 --to=wh01 --yes"));
    succeed(cluster.viewq("recover --yes --start-empty"));
    assertThat(cluster.readyIn("wh01-a", 3)).isOne();
  }

  @Test
  void aHostThatHadTheDirectoryIsToldToRecoverThatFirst() throws Exception {
    serve(2, "--replicas=1", "--groups=1", "--site-groups=1", "--sites=hq,wh01");
    cluster.enqueue("wh01-a");
    addStandby();
    cluster.crash(2);
    succeed(cluster.viewq("standby promote wh01 --yes"));
    cluster.start(2);
    await(() -> !cluster.get(2, "/v1/node/report").path("copies").isEmpty());
    cluster.crash(1);
    cluster.install(1, cluster.files());
    cluster.start(1);

    await(() -> cluster.viewq("recover --yes").err().contains("first run 'viewq cluster recover'"));

    succeed(cluster.viewq("cluster recover"));
    succeed(cluster.viewq("standby promote wh01 --to=wh01 --yes"));
    assertThat(cluster.readyIn("wh01-a", 2)).isOne();
  }

  @Test
  void aSiteThatHasLostSomeGroupsIsPromotedOnceItsOtherNodesAreStopped() throws Exception {
    serve(4, "--replicas=1", "--groups=1", "--site-groups=2", "--sites=-,hq,wh01,wh01");
    List<String> zones = List.of("wh01-a", "wh01-b", "wh01-c", "wh01-d");
    zones.forEach(cluster::enqueue);
    addStandby();
    cluster.crash(4);

    Outcome refused = cluster.viewq("standby promote wh01 --yes");

    assertThat(refused.exitCode()).as("%s", refused).isEqualTo(ExitCode.REFUSED.number());
    assertThat(refused.err()).contains("stop the other nodes of wh01").doesNotContain("switch");
    cluster.crash(3);
    succeed(cluster.viewq("standby promote wh01 --yes"));
    for (String zone : zones) {
      assertThat(cluster.readyIn(zone, 2)).as(zone).isOne();
    }
  }

  private void promote() throws Exception {
    serve(3, "--replicas=1", "--groups=1", "--site-groups=1", "--sites=-,hq,wh01");
    List.of("hq-a", "wh01-a").forEach(cluster::enqueue);
    addStandby();
    cluster.crash(3);
    succeed(cluster.viewq("standby promote wh01 --yes"));
  }

  /** Returns once it has all that was acknowledged before this call. */
  private void addStandby() throws Exception {
    succeed(cluster.viewq("standby add wh01 --at=hq --mbit=50"));
    long nanos = System.nanoTime();
    await(
        () -> {
          long sinceMillis = Duration.ofNanos(System.nanoTime() - nanos).toMillis();
          JsonNode standby = cluster.get(1, "/v1/standbys").at("/standbys/0");
          return standby.path("state").asString("").equals("current")
              && standby.path("lag_ms").asLong(Long.MAX_VALUE) < sinceMillis;
        });
  }

  /** Fills a fresh node 4 from that site's backup. */
  private Outcome restore(String site, String... options) throws Exception {
    cluster.install(4, cluster.files());
    List<String> line = new ArrayList<>(List.of("restore", "--site=" + site));
    line.addAll(List.of(options));
    line.addAll(List.of(scratch.resolve(site).toString(), cluster.home(4).toString()));
    return run(line.toArray(String[]::new));
  }

  /** Returns once both its groups ask for a recovery. */
  private void startAndAwaitItsPlea(int node) throws Exception {
    cluster.start(node);
    await(
        () ->
            cluster
                    .get(node, "/v1/node/report")
                    .path("replicas")
                    .valueStream()
                    .filter(it -> it.toString().contains("viewq recover"))
                    .count()
                == 2);
  }
}
