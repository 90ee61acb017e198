package io.viewq.cli;

import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.topology.Placement;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** Zones get new groups in a running cluster. */
@Tag("slow")
@Timeout(180)
class ZoneMoveTest extends InProcessClusterScenario {
  private static final String RECOVER_ANYHOW =
      "recover --yes --start-empty --without-absent-groups";

  @Test
  void aZoneMovesToAnotherSiteWithItsTasksAndCursorsAndThenWorksThereAlone() throws Exception {
    serve(2, "--replicas=1", "--groups=1", "--site-groups=1", "--sites=east,west");
    List.of("east-a", "east-b").forEach(cluster::enqueue);
    List<String> feeds =
        List.of(
            "/v1/zones/east-a/events?after=",
            "/v1/events?zone_prefix=east-&after=",
            "/v1/events?after=");
    List<String> reads = new ArrayList<>();
    for (String feed : feeds) {
      reads.add(feed + cluster.get(1, feed + "now").get("next").asString());
    }
    cluster.enqueue("east-a");
    String present = cluster.get(2, "/v1/events?after=now").get("next").asString();
    FutureTask<JsonNode> waiting =
        new FutureTask<>(() -> cluster.get(2, "/v1/events?wait_ms=60000&after=" + present));
    Thread.ofVirtual().start(waiting);

    assertThat(succeed(cluster.viewq("zone move east-a --site=west")).out())
        .containsPattern("east-a +4 +west +n2");
    cluster.enqueue("east-a");

    assertThat(succeed(cluster.viewq("zone move east-a --site=west")).out())
        .contains("Nothing was changed");
    assertThat(cluster.get(1, "/v1/zones/east-a").get("site").asString()).isEqualTo("west");
    assertThat(cluster.get(1, "/v1/queues").get("queues")).hasSize(2);
    assertThat(waiting.get().path("events")).hasSize(1);
    for (String read : reads) {
      assertThat(cluster.get(2, read).path("events")).as(read).hasSize(2);
    }
    cluster.crash(1, 2);
    cluster.start(2);
    assertThat(cluster.readyIn("east-a", 2)).isEqualTo(3);
  }

  @Test
  void aSiteBeginsItsFeedWithoutTheGroupThatAZoneCameFrom() throws Exception {
    serve(1, "--groups=1");
    cluster.enqueue("west-old");
    succeed(cluster.viewq("cluster add %s --site=west".formatted(cluster.address(2))));
    cluster.install(2, cluster.files());
    cluster.start(2);
    succeed(cluster.viewq("cluster wait"));
    succeed(cluster.viewq("zone move west-old --site=west"));
    await(() -> cluster.mapAt(2).isSettled() && !cluster.mapAt(2).splits().isEmpty());
    cluster.crash(1);
    String feed = "/v1/events?zone_prefix=west-&after=";

    String present = cluster.get(2, feed + "now").required("next").asString();

    succeed(cluster.viewq("enqueue west-old pick 1"));
    JsonNode page = cluster.get(2, feed + present);
    assertThat(page.required("events")).hasSize(1);
    assertThat(page.path("unavailable_groups")).isEmpty();
  }

  @Test
  void aMoveWithoutOneOfItsReplicasNeedsForce() throws Exception {
    serve(3, "--groups=1");
    cluster.enqueue("dock");
    cluster.crash(3);

    Outcome refused = cluster.viewq("zone move dock");
    assertThat(refused.exitCode()).isEqualTo(ExitCode.REFUSED.number());
    assertThat(refused.err()).contains("n3", "--force");
    assertThat(cluster.mapAt(1).splits()).isEmpty();

    succeed(cluster.viewq("zone move dock --force"));
    assertThat(cluster.readyIn("dock", 1)).isOne();
    cluster.start(3);
    cluster.awaitReady();
  }

  @Test
  void aDirectoryThatIsRecoveredFromBeforeAMoveRoutesToTheNewGroup() throws Exception {
    serve(4, "--replicas=1", "--groups=1", "--site-groups=1", "--sites=s1,s2,s3,s4");
    int keeper = cluster.mapAt(1).directoryReplicas().getFirst().number();
    int behind = keeper % 4 + 1;
    int parent = behind % 4 + 1;
    int owner = parent % 4 + 1;
    String zone = "s%d-dock".formatted(parent);
    cluster.enqueue(zone);
    await(() -> cluster.mapAt(behind).groups().stream().allMatch(Placement::founded));
    Path oldFiles = cluster.archive("old");
    cluster.crash(behind);
    succeed(cluster.viewq("zone move %s --site=s%d".formatted(zone, owner)));
    int child = cluster.mapAt(keeper).zones().groupOf(zone);
    await(() -> cluster.mapAt(owner).showsFounded(child));
    long lostVersion = cluster.mapAt(keeper).version();
    cluster.crash(keeper, parent, owner);
    cluster.install(keeper, oldFiles);
    cluster.start(keeper, behind);
    while (cluster.mapAt(behind).version() <= lostVersion) {
      cluster.viewq("cluster recover");
    }

    cluster.start(parent, owner);

    assertThat(cluster.readyIn(zone, owner)).isOne();
    String queue = "/v1/zones/%s/queues/pick".formatted(zone);
    JsonNode answer = cluster.get(behind, queue);
    for (int tries = 0; tries < 5 && answer.path("ready").asInt(0) == 0; tries++) {
      Thread.sleep(1_000);
      answer = cluster.get(behind, queue);
    }
    assertThat(answer.path("ready").asInt(0)).as("%s", answer).isOne();
  }

  @Test
  void aDiskThatMissedTheMoveGivesTheZoneBackInTheSameRecovery() throws Exception {
    serve(3, "--groups=1");
    cluster.enqueue("dock");
    assertThat(cluster.readyIn("dock", 1)).isOne();
    cluster.crash(1);
    succeed(cluster.viewq("zone move dock --force"));
    cluster.crash(2, 3);
    cluster.install(2, cluster.files());
    cluster.install(3, cluster.files());
    cluster.start(1, 2, 3);

    await(() -> Stream.of(1, 2, 3).allMatch(node -> !cluster.mapAt(node).splits().isEmpty()));
    for (int node = 1; node <= 3; node++) {
      int asked = node;
      await(() -> cluster.get(asked, "/v1/node/directory").has("role"));
      await(() -> cluster.get(asked, "/v1/node/groups/0").has("role"));
    }

    succeed(cluster.viewq("recover --yes --start-empty"));

    assertThat(cluster.get(2, "/v1/queues").path("queues")).hasSize(1);
    assertThat(cluster.readyIn("dock", 2)).isOne();
  }

  @Test
  void aZoneThatIsLostAtAnotherSiteGoesOnFromWhatItsRecoveredParentSetsAside() throws Exception {
    int child = loseAMovedZoneButForACopyThatIsSetAside();

    await(
        () ->
            cluster.viewq("recover").out().matches("(?s).*\ngroup %d +n[123] .*".formatted(child)));
    await(() -> cluster.viewq("recover --yes --start-empty").exitCode() == 0);

    assertThat(cluster.readyIn("e-dock", 5)).isOne();
  }

  @Test
  void aNodeNamesTheCopyOfAMovedZoneThatItHasYetToSetAside() throws Exception {
    int child = loseAMovedZoneButForAnOldDisk();
    int parent = cluster.mapAt(3).splitOf(child).orElseThrow().parent();
    Path obstacle = Files.createFile(cluster.data(3).resolve("set-aside"));
    while (!cluster.get(3, "/v1/node/groups/" + parent).path("ready").asBoolean(false)) {
      cluster.viewq(RECOVER_ANYHOW);
      Thread.sleep(100);
    }

    assertThat(cluster.administrationAt(3).backupsUnderWay().join()).containsExactly(child);

    Files.delete(obstacle);
    await(() -> cluster.get(3, "/v1/node/set-aside").required("under_way").isEmpty());
    assertThat(cluster.administrationAt(3).backupsSetAside().join()).containsKey(child);
  }

  @Test
  void aCopyThatWasSetAsideCanBeCarriedOverAsTheManualSays() throws Exception {
    int child = loseAMovedZoneButForACopyThatIsSetAside();
    for (int node : List.of(1, 2, 3)) {
      await(() -> cluster.get(node, "/ready").has("ready"));
      await(() -> !cluster.get(node, "/v1/node/groups/" + child).has("role"));
      Path setAside = cluster.data(node).resolve("set-aside");
      if (Files.exists(setAside)) { // Elsewhere it is as unknown to the node as a copy of 0.3.0.
        Files.move(setAside, cluster.home(node).resolve("copies"));
      }
    }
    Path copy = cluster.home(3).resolve("copies/1");
    String refusal =
        "(?s).*nothing was changed.*A split made group %d.*tasks in set-aside/.*".formatted(child);
    await(() -> cluster.viewq("recover --yes").err().matches(refusal));

    cluster.crash(4);
    cluster.reboot(4);
    Files.delete(cluster.data(4).resolve("synced"));
    Files.deleteIfExists(cluster.home(4).resolve("synced"));
    for (String part : List.of("log", "store")) {
      Files.move(cluster.data(4).resolve(part), cluster.home(4).resolve("old-" + part));
      Files.move(copy.resolve(part), cluster.data(4).resolve(part));
    }
    cluster.start(4);
    // The site's own group has no copy anywhere.
    await(() -> cluster.viewq("recover --yes --start-empty").exitCode() == 0);

    assertThat(cluster.readyIn("e-dock", 5)).isOne();
  }

  /** Returns the zone's group, whose nodes run on empty disks. The copy is at n3. */
  private int loseAMovedZoneButForACopyThatIsSetAside() throws Exception {
    int child = loseAMovedZoneButForAnOldDisk();
    Path setAside = cluster.data(3).resolve("set-aside");
    while (Files.notExists(setAside)) {
      cluster.viewq(RECOVER_ANYHOW);
      Thread.sleep(100);
    }
    await(() -> !cluster.get(3, "/v1/node/groups/" + child).has("role"));
    cluster.crash(1, 2, 3);
    cluster.start(1, 2, 3, 4, 5, 6);
    return child;
  }

  /** Returns the zone's group, whose nodes are stopped. The disk is n3's. */
  private int loseAMovedZoneButForAnOldDisk() throws Exception {
    serve(6, "--replicas=3", "--groups=1", "--site-groups=1", "--sites=e,e,e,w,w,w");
    cluster.enqueue("e-dock");
    assertThat(cluster.readyIn("e-dock", 3)).isOne();
    cluster.crash(3);
    Path beforeTheMove = cluster.image(3);
    cluster.start(3);
    cluster.awaitReady();
    succeed(cluster.viewq("zone move e-dock --site=w"));
    int child = cluster.mapAt(4).zones().groupOf("e-dock");
    await(() -> cluster.mapAt(3).replicasOf(child).stream().allMatch(it -> it.number() > 3));
    cluster.crash(1, 2, 3, 4, 5, 6);
    byte[] presentMap = Files.readAllBytes(cluster.data(3).resolve("map"));
    cluster.install(3, beforeTheMove);
    Files.write(cluster.data(3).resolve("map"), presentMap);
    for (int lost : List.of(1, 2, 4, 5, 6)) {
      cluster.install(lost, cluster.files());
    }
    cluster.start(1, 2, 3);
    return child;
  }
}
