package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.cluster.topology.UnheardNodes;
import io.viewq.group.NodeId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** The directory is recovered while all nodes that know of its last changes are away. */
@Tag("slow")
@Timeout(180)
class ForgetfulDirectoryTest extends InProcessClusterScenario {
  private static final String QUEUES = "/v1/zones/office/queues";
  private static final int[] SITE = {4, 5, 6};

  /** The operator's files from before those changes. */
  private Path oldFiles;

  private Path oldDisk;
  private String stolen;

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
    await(() -> cluster.readyIn("dock", 1) == 2);
    await(() -> withOldFiles("status").err().contains("ready.jsonl"));
    await(() -> UnheardNodes.in(cluster.mapAt(1)).isEmpty());
    succeed(withOldFiles("zone move office"));
  }

  @Test
  void theConsentIsNeededAlsoBeforeARecoveredDirectoryHasMadeItsFirstMap() throws Exception {
    serve(6, "--replicas=3", "--groups=1", "--site-groups=1", "--sites=-,-,-,west,west,west");
    keepOldCopies();
    goBackWithoutTheSite();
    while (!cluster.get(1, "/v1/node/directory").required("ready").asBoolean()) {
      cluster.post(1, "/v1/node/directory/recover", "{}");
      Thread.sleep(100);
    }

    assertThat(withOldFiles("recover --yes").err()).contains("group 2 cannot be asked");
  }

  @Test
  void aSiteThatNoRunningNodeKnewOfComesBackWithItsNodes() throws Exception {
    loseANewSite();
    succeed(withOldFiles("recover --yes"));

    cluster.start(SITE);

    await(() -> !cluster.mapAt(1).sites().isEmpty());
    succeed(withOldFiles("enqueue west-dock pick 1"));
    assertThat(cluster.readyIn("west-dock", 1)).isEqualTo(2);
    assertThat(cluster.readyIn("west-dock", 4)).isEqualTo(2);
    await(() -> cluster.statusOf(1, QUEUES, stolen) == 401);
  }

  @Test
  void aSecondOwnersTasksCanBeImportedThoughANodeWasAddedBeforeTheSiteCameBack() throws Exception {
    loseANewSite();
    succeed(withOldFiles("recover --yes"));
    succeed(withOldFiles("enqueue west-dock pick [1.10,\n2] --id=late --lock=N/A --reply-to=done"));
    succeed(withOldFiles("enqueue west-dock pick 3 --id=later --delay=1h"));
    succeed(withOldFiles("cluster add " + cluster.address(7)));

    cluster.start(SITE);

    await(() -> withOldFiles("status").err().contains("delayed.jsonl on n1, n2, n3"));
    try (Stream<Path> listed = Files.list(cluster.data(2).resolve("set-aside"))) {
      List<Path> files = listed.sorted().toList();
      assertThat(withOldFiles("import " + files.getFirst()).err()).contains("state");
      succeed(withOldFiles("import " + files.getLast()));
    }
    assertThat(cluster.readyIn("west-dock", 4)).isEqualTo(2);
    assertThat(cluster.get(4, "/v1/zones/west-dock/tasks/late").toString()).contains("N/A");
    cluster.install(1_004, oldFiles);
    cluster.start(1_004);
    await(() -> cluster.mapAt(1_004).sites().size() == 1);
  }

  @Test
  void aSiteAndAZoneThatMovedThereComeBackThoughTheirGroupHasBeenSplitSince() throws Exception {
    serve(3, "--groups=1");
    keepOldCopies();
    addThreeNodes(" --site=west");
    succeed(cluster.viewq("zone move dock --site=west"));
    List<String> zones = List.of("dock", "west-dock");
    zones.forEach(cluster::enqueue);
    zones.forEach(cluster::enqueue);
    goBackWithoutTheSite();
    succeed(withOldFiles("recover --yes"));
    for (String zone : List.of("dock", "west-dock", "office")) {
      succeed(withOldFiles("enqueue " + zone + " pick 1 --id=late"));
    }
    succeed(withOldFiles("zone move dock office"));

    cluster.start(SITE);

    for (String zone : zones) {
      await(() -> cluster.readyIn(zone, 1) == 2);
    }
    await(() -> withOldFiles("status").err().contains("of-group-257"));
    assertThat(cluster.readyIn("office", 4)).isOne();
    Path backup = scratch.resolve("backup");
    succeed(withOldFiles("backup " + backup));
    Path restored = scratch.resolve("restored");
    String init =
        "init %s --for-restore --groups-of=%s --groups=1 --replicas=1 --site-groups=8 --sites=-,west --nodes=%s,%s"
            .formatted(restored, backup, cluster.address(8), cluster.address(9));
    succeed(run(init.split(" ", -1)));
    succeed(run("restore", backup.toString(), restored.toString()));
  }

  @Test
  void statusNamesTheTasksThatAReplacedSiteHasSetAside() throws Exception {
    loseANewSite();
    succeed(withOldFiles("recover --yes"));
    openSite("west", oldFiles, 7, 1_004);

    cluster.start(SITE);

    await(() -> withOldFiles("status").err().contains("ready.jsonl on n4, n5, n6"));
    cluster.crash(SITE);
    assertThat(withOldFiles("status").exitCode()).isZero();
  }

  @Test
  void aZoneThatAForgottenSiteHadMovedToAReplacedOneIsRecoveredAtItsSuccessor() throws Exception {
    serve(3, "--groups=1");
    keepOldCopies();
    addThreeNodes(" --site=west");
    openSite("east", cluster.files(), 7, 7);
    cluster.enqueue("east-dock");
    succeed(cluster.viewq("zone move east-dock --site=west"));
    succeed(cluster.viewq("cluster wait"));
    cluster.crash(7, 8, 9);
    goBackWithoutTheSite();
    succeed(withOldFiles("recover --yes"));
    openSite("west", oldFiles, 10, 1_004);

    cluster.start(4, 5, 6, 7, 8, 9);

    await(() -> cluster.mapAt(7).version() == cluster.mapAt(1).version());
    await(() -> withOldFiles("status").err().contains("ready.jsonl on n4, n5, n6"));
    await(() -> withOldFiles("recover --yes").err().contains("--start-empty"));
    succeed(withOldFiles("recover --yes --start-empty"));
    try (Stream<Path> files = Files.list(cluster.data(4).resolve("set-aside"))) {
      succeed(withOldFiles("import " + files.findAny().orElseThrow()));
    }
    assertThat(cluster.readyIn("east-dock", 1)).isOne();
    assertThat(cluster.readyIn("east-dock", 7)).isOne();
  }

  /** Adds three nodes, whose addresses and names count on from those. */
  private void openSite(String site, Path files, int firstAddress, int firstNode) throws Exception {
    String addresses =
        IntStream.range(firstAddress, firstAddress + 3)
            .mapToObj(cluster::address)
            .collect(joining(","));
    succeed(run("cluster", "add", addresses, "--site=" + site, "--cluster=" + files));
    for (int node = firstNode; node < firstNode + 3; node++) {
      cluster.install(node, files);
      cluster.start(node);
    }
    succeed(run("cluster", "wait", "--cluster=" + files));
  }

  @Test
  void whatTheOperatorsFilesKnowIsNeverForgotten() throws Exception {
    loseANewSite();

    assertThat(cluster.viewq("recover --yes --without-absent-groups").out())
        .contains("is recovering group 0");

    assertThat(cluster.statusOf(1, QUEUES, "")).isEqualTo(200);
    assertThat(cluster.statusOf(1, QUEUES, stolen)).isEqualTo(401);
    assertThat(cluster.statusOf(1, "/v1/zones/west-dock/queues", "")).isEqualTo(503);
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

  @Test
  void revokeFailsWhileUnheardNodesMayServeAGroupThatTheDirectoryHasForgotten() throws Exception {
    serve(3, "--replicas=1", "--groups=1");
    int keeper = cluster.mapAt(1).directoryReplicas().getFirst().number();
    int idle = cluster.mapAt(1).groupsOf(new NodeId(2)).isEmpty() ? 2 : 3;
    keepOldCopies();
    cluster.crash(keeper, idle);
    cluster.install(keeper, oldFiles);
    cluster.start(keeper);
    await(() -> cluster.viewq("cluster recover").exitCode() == 0);
    await(() -> cluster.viewq("recover --yes --start-empty").exitCode() == 0);

    Outcome unconfirmed = cluster.viewq("revoke --name=stolen");

    assertThat(unconfirmed.exitCode()).isEqualTo(ExitCode.UNAVAILABLE.number());
    assertThat(unconfirmed.err()).contains("has not heard from [n%d]".formatted(idle));
    cluster.start(idle);
    await(() -> cluster.viewq("revoke --name=stolen").exitCode() == 0);
  }

  @Test
  void theLevelComesBackWithANodeThatKnowsIt() throws Exception {
    cluster.init(3, "--groups=1");
    for (int node = 1; node <= 3; node++) {
      Path settings = cluster.files().resolve("n" + node, "node.toml");
      Files.writeString(
          settings, Files.readString(settings).replaceAll("(?m)^\\w*level = .*$", ""));
      cluster.install(node, cluster.files());
    }
    cluster.start(1, 2, 3);
    awaitFounded();
    keepOldCopies();
    await(() -> cluster.viewq("cluster upgrade").exitCode() == 0);
    await(
        () ->
            TopologyJson.unpack(Files.readAllBytes(cluster.data(3).resolve("map")), Topology.class)
                    .level()
                > 1);
    cluster.crash(1, 2, 3);
    cluster.install(1, oldDisk);
    cluster.install(2, oldFiles);
    cluster.start(1, 2);
    await(() -> withOldFiles("cluster recover").exitCode() == 0);
    assertThat(cluster.mapAt(1).level()).isOne();

    cluster.start(3);

    await(() -> cluster.mapAt(1).level() > 1);
    cluster.awaitReady();
  }

  @Test
  void aGroupThatIsWholeOnAbsentNodesIsNotRecoveredFromAnOldDiskWithoutConsent() throws Exception {
    List<String> zones = moveGroupsToAddedNodesAndLoseTheFirst();

    Outcome refused = cluster.viewq("recover --yes");

    assertThat(refused.exitCode()).as("%s", refused).isEqualTo(ExitCode.UNAVAILABLE.number());
    assertThat(refused.err()).contains("the directory is recovered", "--without-absent-groups");
    cluster.start(SITE);
    for (String zone : zones) {
      assertThat(cluster.readyIn(zone, 1)).isOne();
    }
  }

  @Test
  void addedNodesThatReturnAfterTheirGroupsWereRecoveredServeAgain() throws Exception {
    moveGroupsToAddedNodesAndLoseTheFirst();
    succeed(withOldFiles("recover --yes"));

    cluster.start(SITE);

    await(() -> cluster.mapAt(1).nodes().size() == 6 && cluster.mapAt(1).isSettled());
    for (int node : SITE) {
      await(() -> cluster.statusOf(node, QUEUES, "") == 200);
    }
  }

  @Test
  void filesThatAreFoundAfterTheRecoveryCanStillBeGiven() throws Exception {
    loseANewSite();
    succeed(withOldFiles("recover --yes"));

    succeed(cluster.viewq("cluster recover"));

    await(() -> cluster.statusOf(1, QUEUES, stolen) == 401);
    await(() -> !cluster.mapAt(1).sites().isEmpty());
  }

  @Test
  void noGroupIsRecoveredAheadOfADirectoryThatMustFirstHaveTheFiles() throws Exception {
    serve(2, "--replicas=1", "--groups=2");
    int other = 3 - cluster.mapAt(1).directoryReplicas().getFirst().number();
    keepOldCopies();
    await(() -> cluster.viewq("revoke --name=stolen").exitCode() == 0);
    cluster.crash(1, 2);
    cluster.install(other, oldFiles);
    cluster.start(other);
    await(() -> !cluster.get(other, "/v1/node").path("groups").isEmpty());

    assertThat(cluster.viewq("recover --yes --start-empty").err()).contains("directory's leave");
  }

  @Test
  void aGroupThatWasRecoveredWithoutTheFilesNeverTakesATokenThatOnlyTheyRevoke() throws Exception {
    serve(3, "--groups=1");
    keepOldCopies();
    succeed(cluster.viewq("revoke --name=stolen"));
    cluster.crash(1, 2, 3);
    startFromOldCopies();
    JsonNode logEnd = cluster.get(1, "/v1/node/groups/0").required("log_end");
    String order = "{\"groups\": [{\"group\": 0, \"log_end\": %s}]}".formatted(logEnd);
    await(() -> !cluster.post(1, "/v1/node/recover", order).path("groups").isEmpty());
    long lastVersion = cluster.mapAt(1).version();

    CompletableFuture<Outcome> recovery =
        CompletableFuture.supplyAsync(() -> cluster.viewq("cluster recover"));

    // The group serves by the first map that the directory makes.
    while (!recovery.isDone()) {
      assertThat(cluster.mapAt(1))
          .matches(map -> map.version() == lastVersion || !map.revoked().isEmpty());
    }
    succeed(recovery.join());
    await(() -> cluster.statusOf(1, QUEUES, "") == 200);
    assertThat(cluster.statusOf(1, QUEUES, stolen)).isEqualTo(401);
  }

  /** Returns zones that have one task each. */
  private List<String> moveGroupsToAddedNodesAndLoseTheFirst() throws Exception {
    serve(3, "--groups=1");
    keepOldCopies();
    addThreeNodes("");
    succeed(cluster.viewq("cluster drain n1 n2 n3"));
    List<String> zones = List.of("dock", "yard");
    zones.forEach(cluster::enqueue);
    goBackWithoutTheSite();
    return zones;
  }

  private void recoverWithoutTheThirdNode() throws Exception {
    cluster.crash(1, 2, 3);
    cluster.install(1, oldDisk);
    cluster.install(2, oldFiles);
    cluster.start(1, 2);
    await(() -> withOldFiles("recover --yes").exitCode() == 0);
  }

  private void loseANewSite() throws Exception {
    serve(3, "--groups=1");
    keepOldCopies();
    addThreeNodes(" --site=west");
    cluster.enqueue("west-dock");
    succeed(cluster.viewq("revoke --name=stolen"));
    goBackWithoutTheSite();
  }

  private void addThreeNodes(String options) throws Exception {
    String addresses = IntStream.of(SITE).mapToObj(cluster::address).collect(joining(","));
    succeed(cluster.viewq("cluster add " + addresses + options));
    for (int node : SITE) {
      cluster.install(node, cluster.files());
    }
    cluster.start(SITE);
    succeed(cluster.viewq("cluster wait"));
  }

  /** Issues the stolen token, and copies n1's disk and the operator's files. */
  private void keepOldCopies() throws Exception {
    Path token = scratch.resolve("stolen.token");
    succeed(
        run(
            "token",
            cluster.files().toString(),
            "--role=admin",
            "--name=stolen",
            "--out=" + token));
    stolen = Files.readString(token);
    oldFiles = cluster.archive("old");
    await(() -> Files.exists(cluster.data(1).resolve("map")));
    cluster.crash(1);
    oldDisk = cluster.image(1);
    cluster.start(1);
    awaitFounded();
  }

  private void goBackWithoutTheSite() throws Exception {
    cluster.crash(1, 2, 3);
    cluster.crash(SITE);
    startFromOldCopies();
  }

  private void startFromOldCopies() throws Exception {
    for (int node : List.of(1, 2, 3)) {
      cluster.install(node, node == 1 ? oldDisk : oldFiles);
      cluster.start(node);
      await(() -> cluster.get(node, "/v1/node/directory").has("role"));
      await(() -> cluster.get(node, "/v1/node/groups/0").has("role"));
    }
  }

  private Outcome withOldFiles(String line) {
    return run((line + " --cluster=" + oldFiles).split(" ", -1));
  }
}
