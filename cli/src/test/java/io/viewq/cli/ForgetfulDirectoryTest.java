package io.viewq.cli;

import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.group.NodeId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** The directory is recovered while all nodes that know of its last changes are away. */
@Tag("slow")
@Timeout(180)
class ForgetfulDirectoryTest extends OldCopiesScenario {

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
  void whatTheOperatorsFilesKnowIsNeverForgotten() throws Exception {
    loseANewSite();

    assertThat(cluster.viewq("recover --yes --without-absent-groups").out())
        .contains("is recovering group 0");

    assertThat(cluster.statusOf(1, QUEUES, "")).isEqualTo(200);
    assertThat(cluster.statusOf(1, QUEUES, stolen)).isEqualTo(401);
    assertThat(cluster.statusOf(1, "/v1/zones/west-dock/queues", "")).isEqualTo(503);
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
  void filesThatAreFoundAfterTheRecoveryGiveTheirRevocationsAndTakeNoZoneAway() throws Exception {
    loseANewSite();
    succeed(withOldFiles("recover --yes"));

    assertThat(succeed(cluster.viewq("cluster recover")).err()).contains("have site west");

    await(() -> cluster.statusOf(1, QUEUES, stolen) == 401);
    assertThat(cluster.mapAt(1).sites()).isEmpty();
    assertThat(cluster.statusOf(1, "/v1/zones/west-dock/queues", "")).isEqualTo(200);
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
}
