package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.admin.ExitCode;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.topology.UnheardNodes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Nodes return that run what a recovered directory has forgotten. */
@Tag("slow")
@Timeout(180)
class FencedNodesTest extends OldCopiesScenario {
  @Test
  void aSiteThatCannotBeAskedTakesAConsentAndGivesItsZoneAndRevocationBack() throws Exception {
    serve(6, "--replicas=3", "--groups=1", "--site-groups=1", "--sites=-,-,-,west,west,west");
    cluster.enqueue("dock");
    keepOldCopies();
    succeed(cluster.viewq("zone move dock --site=west"));
    cluster.enqueue("dock");
    succeed(cluster.viewq("revoke --name=stolen"));
    goBackWithoutTheSite();

    Outcome refused = withOldFiles("recover --yes");

    assertThat(refused.exitCode()).isEqualTo(ExitCode.USAGE.number());
    assertThat(refused.err()).contains("group 2 cannot be asked", "--without-absent-groups");
    succeed(withOldFiles("cluster recover"));
    assertThat(withOldFiles("recover --yes").err()).contains("group 2 cannot be asked");

    assertThat(withOldFiles("recover --yes --without-absent-groups").out())
        .contains("is recovering group 0");
    assertThat(withOldFiles("zone move office").err()).contains("has not heard from [n4, n5, n6]");
    succeed(withOldFiles("enqueue dock pick 1 --id=late"));
    cluster.start(SITE);

    await(() -> cluster.statusOf(1, QUEUES, stolen) == 401);
    await(() -> withOldFiles("status").err().contains("viewq cluster adopt"));
    succeed(withOldFiles("cluster adopt " + cluster.address(4)));
    await(() -> cluster.readyIn("dock", 1) == 2);
    await(() -> withOldFiles("status").err().contains("ready.jsonl"));
    await(() -> UnheardNodes.in(cluster.mapAt(1)).isEmpty());
    succeed(withOldFiles("zone move office"));

    Path backup = scratch.resolve("backup");
    succeed(withOldFiles("backup " + backup));
    Path restored = scratch.resolve("restored");
    String init =
        "init %s --for-restore --groups-of=%s --groups=1 --replicas=1 --site-groups=1 --sites=-,west --nodes=%s,%s"
            .formatted(restored, backup, cluster.address(8), cluster.address(9));
    succeed(run(init.split(" ", -1)));
    succeed(run("restore", backup.toString(), restored.toString()));
  }

  @Test
  void aSiteIsAdoptedOnceItsNameIsFreeAndTheSecondOwnersTasksCanBeImported() throws Exception {
    loseANewSite();
    succeed(withOldFiles("recover --yes"));
    succeed(withOldFiles("enqueue west-dock pick [1.10,\n2] --id=late --lock=N/A --reply-to=done"));
    succeed(withOldFiles("enqueue west-dock pick 3 --id=later --delay=1h"));
    assertThat(succeed(withOldFiles("cluster add " + cluster.address(7))).out()).contains("n4");
    String adopt = "cluster adopt " + cluster.address(4);

    cluster.start(SITE);
    await(() -> withOldFiles("status").err().contains("n6 at " + cluster.address(6)));
    assertThat(withOldFiles("status").err()).contains("without site west", "Fenced", "[n4]");
    await(() -> cluster.statusOf(1, QUEUES, stolen) == 401);
    assertThat(cluster.statusOf(4, "/v1/zones/west-dock/queues", "")).isEqualTo(503);
    assertThat(withOldFiles(adopt).exitCode()).isEqualTo(ExitCode.REFUSED.number());

    succeed(withOldFiles("cluster remove n4"));
    assertThat(succeed(withOldFiles(adopt + " --dry-run")).out()).contains("groups [0]");
    assertThat(cluster.mapAt(1).sites()).isEmpty();
    succeed(withOldFiles(adopt));
    succeed(withOldFiles(adopt));

    await(() -> withOldFiles("status").err().contains("delayed.jsonl on n1, n2, n3"));
    try (Stream<Path> listed = Files.list(cluster.data(2).resolve("set-aside"))) {
      List<Path> files = listed.sorted().toList();
      assertThat(withOldFiles("import " + files.getFirst()).err()).contains("state");
      succeed(withOldFiles("import " + files.getLast()));
    }
    assertThat(cluster.readyIn("west-dock", 4)).isEqualTo(2);
    assertThat(cluster.get(4, "/v1/zones/west-dock/tasks/late").toString()).contains("N/A");
  }

  @Test
  void aSiteThatCannotBeAdoptedIsDiscardedAndItsTasksCanBeImported() throws Exception {
    loseANewSite();
    succeed(withOldFiles("recover --yes"));
    succeed(withOldFiles("zone move office"));
    String discard =
        "cluster discard " + IntStream.of(SITE).mapToObj(cluster::address).collect(joining(" "));

    cluster.start(4);
    await(() -> withOldFiles("status").err().contains("NOT known to be fenced: n5"));
    assertThat(withOldFiles("cluster discard " + cluster.address(4)).err())
        .contains("--without-last-tasks");
    cluster.start(5, 6);
    await(() -> withOldFiles(discard + " --dry-run").out().split("would save", -1).length == 4);
    assertThat(withOldFiles("cluster adopt " + cluster.address(4)).err()).contains("split a group");
    assertThat(withOldFiles("cluster discard n4").exitCode()).isEqualTo(ExitCode.USAGE.number());
    assertThat(succeed(withOldFiles(discard)).out()).contains("ready.jsonl", "keep it stopped");
    cluster.awaitDiscarded(SITE);

    try (Stream<Path> files = Files.list(cluster.data(4).resolve("set-aside"))) {
      succeed(withOldFiles("import " + files.findAny().orElseThrow()));
    }
    assertThat(cluster.readyIn("west-dock", 1)).isOne();
    assertThat(cluster.statusOf(1, QUEUES, stolen)).isEqualTo(401);
    assertThatThrownBy(() -> cluster.start(4)).hasMessageContaining("has been removed");
    assertThat(cluster.data(4).resolve("set-aside/1/store")).isDirectory();
  }

  @Test
  void aMinorityThatReturnsGivesItsRevocationBackAndUndoesNoLaterWrite() throws Exception {
    serve(3, "--groups=1");
    List<String> zones = List.of("dock", "yard", "gate");
    zones.forEach(cluster::enqueue);
    assertThat(cluster.readyIn("gate", 1)).isOne();
    keepOldCopies();
    for (String moved : List.of("dock yard", "gate", "yard")) {
      succeed(cluster.viewq("zone move " + moved));
    }
    succeed(cluster.viewq("revoke --name=stolen"));
    recoverWithoutTheThirdNode();
    zones.forEach(cluster::enqueue);

    cluster.start(3);

    await(() -> cluster.statusOf(1, QUEUES, stolen) == 401);
    await(() -> cluster.mapAt(1).splits().size() == 3 && cluster.mapAt(1).isSettled());
    await(() -> cluster.mapAt(3).version() == cluster.mapAt(1).version());
    cluster.awaitReady();
    for (String zone : zones) {
      assertThat(cluster.readyIn(zone, 1)).as(zone).isEqualTo(2);
      assertThat(cluster.readyIn(zone, 3)).as(zone).isEqualTo(2);
    }
  }

  private void recoverWithoutTheThirdNode() throws Exception {
    cluster.crash(1, 2, 3);
    cluster.install(1, oldDisk);
    cluster.install(2, oldFiles);
    cluster.start(1, 2);
    await(() -> withOldFiles("recover --yes").exitCode() == 0);
  }
}
