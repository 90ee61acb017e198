package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.Directories;
import io.viewq.admin.ExitCode;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.config.NodeFile;
import io.viewq.group.NodeId;
import io.viewq.protocol.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Hosts are installed from files of any age, and no such copy lets a group begin. */
@Timeout(120)
@Tag("slow")
class OldFilesTest extends InProcessClusterScenario {
  /** Well over what a founding takes once nothing forbids it. */
  private static final Duration AMPLE = Duration.ofSeconds(4);

  private static final String EVERYTHING = "{\"start_empty\": true}";

  @ParameterizedTest
  @ValueSource(strings = {"old", "undated", "ahead"})
  void aNewClusterWhoseFilesAreNotOfTheLastDayBeginsOnTheOperatorsWord(String age)
      throws Exception {
    cluster.init(3, "--groups=2");
    for (int number = 1; number <= 3; number++) {
      date(
          number,
          switch (age) {
            case "old" -> createdAgo(Duration.ofHours(25));
            case "ahead" -> createdAgo(Duration.ofHours(-25));
            default -> "";
          });
    }
    cluster.start(1, 2, 3);

    assertNothingBeginsAt(1);
    assertThat(cluster.viewq("status").out()).contains("'viewq cluster found'");

    succeed(cluster.viewq("cluster found"));
    cluster.awaitReady();
    assertThat(succeed(cluster.viewq("cluster found")).out()).contains("nothing was changed");
  }

  @Test
  void theWordNamesTheNodesThatHaveYetToStartAndHoldsUntilTheyDo() throws Exception {
    cluster.init(3, "--groups=1");
    for (int number = 1; number <= 3; number++) {
      date(number, "");
    }
    cluster.start(1, 2);

    Outcome early = cluster.viewq("cluster found");

    assertThat(early.exitCode()).isEqualTo(ExitCode.UNAVAILABLE.number());
    assertThat(early.out()).contains("all of [n1, n2, n3]");
    cluster.start(3);
    cluster.awaitReady();
  }

  @Test
  void theWordFoundsNoClusterOnWrongPaths() throws Exception {
    serve(1, "--groups=1");
    cluster.crash(1);
    Files.move(cluster.data(1), scratch.resolve("unmounted"));
    cluster.start(1);

    Outcome outcome = cluster.viewq("cluster found");

    assertThat(outcome.exitCode()).isEqualTo(ExitCode.UNAVAILABLE.number());
    assertThat(outcome.out()).contains("--data");
    assertNothingBeginsAt(1);
  }

  @Test
  void aFirstNodeThatIsInstalledAnewFoundsNothingWhileTheClusterIsOutOfReach() throws Exception {
    Path first = moveOffTheOnlyNodeAndStop();
    cluster.install(1, first);
    date(1, createdAgo(Duration.ofHours(25)));

    cluster.start(1);

    assertNothingBeginsAt(1);
  }

  @Test
  void aFirstNodeWhoseFilesAreReplacedOnTheFirstDayWithoutARebootFoundsNothing() throws Exception {
    Path first = moveOffTheOnlyNodeAndStop();
    Directories.delete(cluster.home(1));
    cluster.install(1, first);

    cluster.start(1);

    await(() -> cluster.get(1, "/v1/node/directory").toString().contains("not new"));
    assertNothingBeginsAt(1);
  }

  @Test
  @KnownIssue("the machine, its files and its network are those of its first start")
  void aFirstNodeThatIsRebootedAndInstalledAnewOnTheFirstDayFoundsASecondCluster()
      throws Exception {
    cluster.install(1, moveOffTheOnlyNodeAndStop());

    cluster.start(1);

    cluster.awaitReady();
    assertThat(cluster.mapAt(1).find(new NodeId(2))).isEmpty();
  }

  @Test
  void aFirstNodeThatIsInstalledAnewRecoversNoSecondDirectory() throws Exception {
    Path first = moveOffTheOnlyNodeAndStop();
    cluster.install(1, first);
    date(1, createdAgo(Duration.ofHours(25)));
    // With a record of the founding, no release would begin by itself.
    Files.copy(cluster.home(2).resolve("founded.toml"), cluster.home(1).resolve("founded.toml"));
    cluster.start(1);
    await(
        () ->
            cluster
                .get(1, "/v1/node/directory")
                .path("waiting_for")
                .asString("")
                .contains("not new"));

    Outcome outcome = run("cluster", "recover", "--cluster=" + first);

    assertThat(outcome.exitCode()).isEqualTo(ExitCode.REFUSED.number());
    assertThat(outcome.err()).contains("'viewq init'");
    assertThat(cluster.post(1, "/v1/node/recover", EVERYTHING).get("groups")).isEmpty();
    assertNothingBeginsAt(1);
  }

  /** Each saves the other's map only if that came from a data directory. */
  @Test
  void hostsThatMissedARevocationRecoverNothingFromEachOthersFiles() throws Exception {
    serve(3, "--groups=1");
    succeed(cluster.viewq("revoke 000000000000000a"));
    Path outdated = cluster.archive("outdated");
    Files.delete(outdated.resolve("n2/cluster.map"));
    succeed(cluster.viewq("revoke 000000000000000b"));
    cluster.crash(1, 2, 3);
    cluster.install(1, outdated);
    cluster.install(2, outdated);
    cluster.start(1, 2);
    await(() -> cluster.mapAt(2).isPublished());
    Thread.sleep(AMPLE);
    cluster.crash(2);
    cluster.start(2);

    Outcome founding = cluster.viewq("cluster found");
    Outcome outcome = cluster.viewq("recover --yes --start-empty");

    assertThat(founding.exitCode()).isEqualTo(ExitCode.UNAVAILABLE.number());
    assertThat(founding.err()).contains("has served before");
    assertThat(outcome.exitCode()).as("%s", outcome).isEqualTo(ExitCode.UNAVAILABLE.number());
    assertThat(outcome.err()).contains("the directory cannot begin again", "'viewq init'");
    assertNothingBeginsAt(1);
  }

  @Test
  void aHostThatIsRestoredAgainBeginsItsGroupsOnlyByARecoveryThatTheDirectoryAllows()
      throws Exception {
    Path backup = backUpAndPrepareRestore(2);
    Path first = cluster.archive("first");
    restore(backup, 1);
    restore(backup, 2);
    cluster.start(1, 2);
    awaitFounded();
    cluster.crash(1, 2);

    cluster.install(2, first);
    restore(backup, 2);
    cluster.start(2);

    assertNothingBeginsAt(2);
    JsonNode alone = cluster.post(2, "/v1/node/recover", "{}");
    assertThat(alone.get("groups")).isEmpty();
    assertThat(alone.at("/refusals/0/reason").asString()).contains("running directory");

    cluster.start(1);
    await(() -> cluster.isReady(1) && cluster.mapAt(2).isPublished());
    assertNothingBeginsAt(2);
    succeed(cluster.viewq("recover --yes"));
  }

  @Test
  void aStandbyBeginsByItselfOnTheDayOfItsRestoreThoughTheDirectorysNodeWasLeftOut()
      throws Exception {
    Path backup = backUpAndPrepareRestore(2);
    date(1, createdAgo(Duration.ofDays(90)));
    date(2, createdAgo(Duration.ofDays(90)));
    restore(backup, 2);

    cluster.start(1, 2);

    await(() -> cluster.isReady(2));
  }

  @Test
  void aStandbyThatWasStartedTooSoonCanStillBeEmptiedAndRestored() throws Exception {
    Path backup = backUpAndPrepareRestore(1);
    cluster.start(1);
    assertNothingBeginsAt(1);
    cluster.crash(1);
    Directories.delete(cluster.data(1));

    restore(backup, 1);
    cluster.start(1);

    cluster.awaitReady();
  }

  @Test
  void aRequestThatNamesAMovingGroupStartsItEmptyOnlyOnceItsHeirHasAnswered() throws Exception {
    serve(2, "--groups=2", "--replicas=1");
    int group = cluster.mapAt(1).dataGroupsSeating(new NodeId(2)).getFirst();
    String named = "{\"groups\": [{\"group\": %s}], \"start_empty\": true}".formatted(group);
    cluster.failures.allowRemovalOf(2);
    succeed(cluster.viewq("cluster replace n2 " + cluster.address(3)));
    cluster.crash(2);
    cluster.install(2, cluster.files());
    cluster.start(2);
    await(() -> cluster.get(2, "/v1/node").toString().contains("not new"));

    JsonNode refused = cluster.post(2, "/v1/node/recover", named);
    assertThat(refused.get("groups")).isEmpty();
    assertThat(cluster.viewq("recover --yes --start-empty").err())
        .contains("group " + group + " cannot begin again", "moved to [n3]");

    cluster.install(3, cluster.files());
    cluster.start(3);
    await(() -> !cluster.post(2, "/v1/node/recover", named).get("groups").isEmpty());
    succeed(cluster.viewq("cluster wait"));
  }

  private void assertNothingBeginsAt(int node) throws Exception {
    Thread.sleep(AMPLE);
    assertThat(cluster.get(node, "/v1/node").findValues("ready"))
        .isNotEmpty()
        .noneMatch(JsonNode::asBoolean);
    assertThat(cluster.get(node, "/v1/node/directory").path("ready").asBoolean(false)).isFalse();
  }

  /** Returns the files as {@code init} wrote them. */
  private Path moveOffTheOnlyNodeAndStop() throws Exception {
    serve(1, "--groups=1");
    Path first = cluster.archive("first");
    cluster.failures.allowRemovalOf(1);
    succeed(cluster.viewq("cluster replace n1 " + cluster.address(2)));
    cluster.install(2, cluster.files());
    cluster.start(2);
    succeed(cluster.viewq("cluster wait"));
    cluster.crash(1, 2);
    return first;
  }

  /** Leaves the files of a new cluster, with the directory on n1, and returns a backup for it. */
  private Path backUpAndPrepareRestore(int nodes) throws Exception {
    Path backup = scratch.resolve("backup");
    serve(1, "--groups=2");
    succeed(cluster.viewq("backup " + backup));
    cluster.close();
    cluster = new InProcessCluster(scratch.resolve("restored"));
    cluster.init(nodes, "--groups=2", "--replicas=1", "--for-restore");
    return backup;
  }

  private void restore(Path backup, int node) {
    succeed(run("restore", backup.toString(), cluster.home(node).toString()));
  }

  private static String createdAgo(Duration age) {
    return "created = " + Instant.now().minus(age).getEpochSecond();
  }

  private void date(int node, String setting) throws IOException {
    Path file = cluster.home(node).resolve(NodeFile.NAME);
    Files.writeString(file, Files.readString(file).replaceFirst("(?m)^created = .*$", setting));
  }
}
