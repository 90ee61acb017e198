package io.viewq.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewq.admin.Directories;
import io.viewq.admin.ExitCode;
import io.viewq.admin.backup.Backup;
import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.admin.local.Ports;
import io.viewq.client.Call;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.client.Zone;
import io.viewq.cluster.config.NodeFile;
import io.viewq.node.directory.FoundingRecord;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A secure cluster of real processes is backed up, goes on, and is lost. */
@Timeout(180)
class BackupTest {
  private static final List<String> ZONES = List.of("dock", "freezer", "yard", "mezzanine");
  private static final int TASKS = 1_000;
  private static final Duration AMPLE_FOR_A_MOVE = Duration.ofSeconds(8);

  @TempDir private static Path scratch;

  private static Path backup;
  private static String oldSession;
  private static ClaimedTask heldInBackup;
  private static ClaimedTask claimedLater;
  private static String cursorAtBackup;
  private static String laterCursor;
  private static List<CommandTest.Outcome> denials;

  @BeforeAll
  static void backUpWhileANodeIsDown() throws Exception {
    backup = scratch.resolve("backup");
    try (LocalCluster old = open(init("old", 3, "--groups=2 --secure"));
        ViewqClient client = old.client()) {
      old.start();
      for (String zone : ZONES) {
        NewTask task =
            NewTask.newBuilder().setPayload(ByteString.copyFromUtf8("1".repeat(400))).build();
        client
            .zone(zone)
            .openSession()
            .run()
            .enqueue("pick", Collections.nCopies(TASKS, task))
            .run();
      }
      Session robot = client.zone("dock").openSession("robot").run();
      oldSession = robot.id();
      robot.configure(Configure.newBuilder().setQueue("stopped").setPaused(true).build()).run();
      robot.enqueue("done", List.of(named("finished"))).run();
      robot.complete(robot.claim("done").run().getFirst()).run();
      old.node("n2").kill();
      heldInBackup = robot.claim("pick").run().getFirst();

      cursorAtBackup = client.events(after("now")).run().getNext();
      succeed("backup", backup, "--cluster", scratch.resolve("old"));

      robot.enqueue("pick", List.of(named("lost"))).run();
      claimedLater = robot.claim("pick").run().getFirst();
      laterCursor = client.events(after("now")).run().getNext();
      denials = List.of(backUpAs("--role=supervisor"), backUpAs("--role=admin --zones=d"));
      forget(old);
    }
  }

  @Test
  void aClusterOnOtherNodesHasTheTasksAndNothingThatDevicesRemember() throws Exception {
    Path site = init("new", 3, "--for-restore --groups=2 --secure");
    // n3 is left out, and must be sent the state by the others.
    succeed("restore", backup, site.resolve("n1"));
    assertThat(succeed("restore --json", backup, site.resolve("n2")))
        .contains("\"nodes\":[{\"node\":\"n2\",\"groups\":2,");

    try (LocalCluster restored = open(site);
        ViewqClient client = restored.client()) {
      long startSecond = Instant.now().getEpochSecond();
      restored.start();
      assertThat(succeed("views --cluster", site)).contains("restored from a backup");
      restored.node("n1").kill();
      Zone dock = client.zone("dock");
      assertThat(dock.task("finished").run().getState()).isEqualTo(TaskState.COMPLETED);
      assertRefused(dock.task("lost"), ErrorCode.TASK_NOT_FOUND);
      Search quarantines = Search.newBuilder().setSought(Sought.QUARANTINES).build();
      Backup taken = Backup.open(backup);
      assertThat(client.search(quarantines).run().getQuarantinesList())
          .isNotEmpty()
          .allSatisfy(
              it ->
                  assertThat(it.getKeptPosition())
                      .isEqualTo(taken.frozen(it.getGroup()).position()));
      assertThat(dock.history("finished").run()).hasSize(3);
      assertThat(client.events(after(cursorAtBackup)).run().getEventsList()).isEmpty();
      assertRefused(client.events(after(laterCursor)), ErrorCode.EVENTS_EXPIRED);
      assertRefused(client.call(claimIn(oldSession)), ErrorCode.SESSION_EXPIRED);
      assertThat(
              viewq("status --cluster", site, "--token-file", scratch.resolve("old/admin.token"))
                  .exitCode())
          .isEqualTo(ExitCode.DENIED.number());

      assertThat(dock.openSession("spare").run().claim("pick").run()).isEmpty();
      assertThatThrownBy(dock.openSession("robot").deadline(Duration.ofSeconds(3))::run)
          .isInstanceOf(ViewqException.class);
      assertThat(succeed("status --cluster", site))
          .contains("quarantined", "groups 0-1", "viewq resume");

      assertThat(succeed("resume dock --cluster", site))
          .contains("resumed: 2.", "as they were: 1.", "Other zones stay quarantined");
      assertThat(client.zone("yard").openSession().run().claim("pick").run()).isEmpty();
      Session robot = dock.openSession("robot").run();
      assertRefused(robot.complete(heldInBackup), ErrorCode.STALE_TOKEN);
      assertThat(robot.held()).extracting(ClaimedTask::getId).containsExactly(heldInBackup.getId());
      robot.complete(robot.held().getFirst()).run();
      assertThat(succeed("resume --json --cluster", site)).contains("\"resumed\":3,");
      ClaimedTask again = robot.claim("pick").run().getFirst();
      assertThat(again.getId()).isEqualTo(claimedLater.getId());
      // An era has 2^20 tokens. Dated by this start, it is past any earlier restore of this backup.
      long renewed = robot.held().getFirst().getToken();
      assertThat(renewed).isGreaterThan(claimedLater.getToken() + 1_000_000);
      assertThat(renewed).isGreaterThan(startSecond << 20);
      assertThat(again.getToken()).isGreaterThan(renewed);
      assertRefused(robot.complete(claimedLater), ErrorCode.STALE_TOKEN);
      assertThat(dock.queue("stopped").run().getSettings().getPaused()).isTrue();
      assertThat(ZONES.stream().map(zone -> client.zone(zone).queue("pick").run().getReady()))
          .containsExactly(TASKS - 2L, (long) TASKS, (long) TASKS, (long) TASKS);
      forget(restored);
    }
  }

  @Test
  void aGroupWhoseHostWasSkippedWaitsUntilThatIsRestored() throws Exception {
    Path site = init("partly", 2, "--for-restore --replicas=1 --groups=2");
    // It is n2 that gets wiped, since n1 has the directory's only copy from its first second on.
    succeed("restore", backup, site.resolve("n1"));

    try (LocalCluster restored = open(site);
        ViewqClient client = restored.client()) {
      for (LocalNode node : restored.nodes()) {
        node.start();
      }
      String status = "";
      while (!status.contains("viewq restore")) {
        Thread.sleep(100);
        CommandTest.Outcome outcome = viewq("status --cluster", site);
        assertThat(outcome.exitCode()).as(outcome.out()).isNotZero();
        status = outcome.out();
      }

      LocalNode skipped = restored.node("n2");
      skipped.kill();
      skipped.wipe();
      succeed("restore", backup, site.resolve("n2"));
      restored.start();
      assertThat(ZONES.stream().map(zone -> client.zone(zone).queue("pick").run().getReady()))
          .containsExactly(TASKS - 1L, (long) TASKS, (long) TASKS, (long) TASKS);
      forget(restored);
    }
  }

  @Test
  @Tag("slow")
  void aHostThatWasSkippedTakesNoGroupsOnlyCopyUntilItIsRestored() throws Exception {
    Path site = init("drained", 2, "--for-restore --replicas=1 --groups=2");
    succeed("restore", backup, site.resolve("n1"));

    try (LocalCluster restored = open(site);
        ViewqClient client = restored.client()) {
      for (LocalNode node : restored.nodes()) {
        node.start();
      }
      while (viewq("cluster drain n1 --no-wait --cluster", site).exitCode() != 0) {
        Thread.sleep(100);
      }
      Thread.sleep(AMPLE_FOR_A_MOVE);
      Path home = site.resolve("n2");
      assertThat(FoundingRecord.groupsIn(home, NodeFile.read(home).cluster().name()))
          .doesNotContain(0, 1);
      assertThat(viewq("status --cluster", site).out())
          .contains("n2 takes no further replica until it has the data of its groups");

      LocalNode skipped = restored.node("n2");
      skipped.kill();
      skipped.wipe();
      succeed("restore", backup, home);
      restored.start();
      succeed("cluster wait --cluster", site);
      assertThat(ZONES.stream().map(zone -> client.zone(zone).queue("pick").run().getReady()))
          .containsExactly(TASKS - 1L, (long) TASKS, (long) TASKS, (long) TASKS);
      forget(restored);
    }
  }

  @Test
  @Tag("slow")
  void aNodeThatWasLeftOutOfAnEarlierReleasesClusterIsSentItsGroups() throws Exception {
    Path site = initAsEarlierRelease("earlier-left-out", 3);
    succeed("restore", backup, site.resolve("n2"));

    try (LocalCluster restored = open(site);
        ViewqClient client = restored.client()) {
      restored.start();
      assertThat(client.zone("yard").queue("pick").run().getReady()).isEqualTo(TASKS);
      succeed("cluster wait --cluster", site);
      forget(restored);
    }
  }

  private static Path initAsEarlierRelease(String name, int nodes) throws IOException {
    Path site = init(name, nodes, "--for-restore --groups=2");
    for (int number = 1; number <= nodes; number++) {
      Path file = site.resolve("n" + number).resolve(NodeFile.NAME);
      Files.writeString(
          file,
          Files.readString(file)
              .replace("version = 2", "version = 1")
              .replaceFirst("created = [0-9]+", ""));
    }
    return site;
  }

  @Test
  @Tag("slow")
  void aRecoveryPrefersNoNewerBackupToAGroupsOwnHistory() throws Exception {
    Path site = init("outranked", 3, "--for-restore --groups=2");
    succeed("restore", backup, site);
    try (LocalCluster restored = open(site);
        ViewqClient client = restored.client()) {
      restored.start();
      client.zone("yard").openSession().run().enqueue("pick", List.of(named("live"))).run();
      for (String name : List.of("n1", "n2")) {
        restored.node(name).kill();
        restored.node(name).wipe();
      }
      Files.delete(site.resolve("n1").resolve(FoundingRecord.NAME));
      succeed(
          "restore", backupAfterARecoveryAt(Instant.now().plusSeconds(3_600)), site.resolve("n1"));
      restored.node("n1").start();

      assertThat(recoverOnceItCan(site).err()).contains("would go back to a backup", "Start n1 on");

      // The nodes refuse it too, once they have heard each other.
      while (!ask(restored, "n1", "/v1/node").contains("n1 to start on an empty data directory")) {
        assertThat(ask(restored, "n1", "/v1/node/recover")).doesNotContainPattern("\\[[01]");
        Thread.sleep(100);
      }
      assertThat(ask(restored, "n1", "/v1/node/recover")).doesNotContainPattern("\\[[01]");

      restored.node("n1").kill();
      restored.node("n1").wipe();
      restored.node("n1").start();
      assertThat(recoverOnceItCan(site).exitCode()).isZero();
      assertThat(client.zone("yard").task("live").run().getState()).isEqualTo(TaskState.READY);
      forget(restored);
    }
  }

  private static String ask(LocalCluster cluster, String node, String path) throws Exception {
    HttpRequest.Builder request = cluster.credentials().request(cluster.node(node).address(), path);
    if (path.endsWith("recover")) {
      request.POST(HttpRequest.BodyPublishers.noBody());
    }
    try (HttpClient http = cluster.credentials().httpClient()) {
      HttpResponse<String> response =
          http.send(request.build(), HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).isEqualTo(200);
      return response.body();
    }
  }

  private static Path backupAfterARecoveryAt(Instant time) throws Exception {
    Path copy = scratch.resolve("redated");
    Directories.copy(backup, copy);
    Path manifest = copy.resolve("manifest.json");
    String sumBefore = sha256(manifest);
    Files.writeString(
        manifest,
        Files.readString(manifest)
            .replaceFirst("(\"taken_at\" ?: ?\")[^\"]+", "$1" + time)
            .replaceAll("\"era\" ?: ?[0-9]+", "\"era\": " + time.getEpochSecond()));
    assertThat(sha256(manifest)).isNotEqualTo(sumBefore);
    Path sums = copy.resolve("SHA256SUMS");
    Files.writeString(sums, Files.readString(sums).replace(sumBefore, sha256(manifest)));
    return copy;
  }

  private static CommandTest.Outcome recoverOnceItCan(Path site) throws InterruptedException {
    while (true) {
      CommandTest.Outcome outcome = viewq("recover --yes --cluster", site);
      if (outcome.out().contains("TO-RECOVER")) {
        return outcome;
      }
      Thread.sleep(100);
    }
  }

  @Test
  void aGroupThatHasServedIsNotRestoredAgain() throws Exception {
    Path site = init("served", 1, "--for-restore --groups=2");
    Path home = site.resolve("n1");
    FoundingRecord record =
        new FoundingRecord(home, NodeFile.read(home).cluster().name(), false, Runnable::run);

    record.add(0).join();
    assertThat(succeed("restore --json", backup, site)).contains("\"n1\",\"groups\":1,");

    Directories.delete(home.resolve("data"));
    record.add(1).join();
    assertThat(viewq("restore", backup, site).err())
        .contains("have served already", "no other copy");
    assertThat(home.resolve("data")).doesNotExist();
  }

  @Test
  void onlyAnAdminOfAllZonesMayBackUp() throws IOException {
    assertThat(denials)
        .extracting(CommandTest.Outcome::exitCode)
        .containsOnly(ExitCode.DENIED.number());
    try (Stream<Path> files = Files.list(scratch)) {
      assertThat(files).noneMatch(file -> file.getFileName().toString().startsWith("denied"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SHA256SUMS", "manifest.json", "group-0001.gz"})
  void aDamagedOrIncompleteBackupIsRefusedBeforeAnythingIsWritten(String name) throws IOException {
    Path site = init("for-" + name, 1, "--for-restore --groups=2");
    Path copy = scratch.resolve("copy-" + name);
    Directories.copy(backup, copy);
    assertThat(succeed("backup --check", copy)).contains("intact", "--groups 2");
    assertThat(succeed("backup --check --json", copy)).contains("\"groups\":2,");

    byte[] bytes = Files.readAllBytes(copy.resolve(name));
    bytes[bytes.length / 2] ^= 1;
    Files.write(copy.resolve(name), bytes);
    assertThat(viewq("restore", copy, site).err()).contains("is damaged");
    assertThat(viewq("backup --check", copy).exitCode()).isEqualTo(ExitCode.FAILED.number());

    Files.delete(copy.resolve(name));
    assertThat(viewq("restore", copy, site).err()).contains("not a complete backup", name);
    assertThat(site.resolve("n1/data")).doesNotExist();
  }

  @Test
  void aRestoreNeedsANewClusterThatFitsAndReplacesNothing() throws IOException {
    assertThat(viewq("restore", backup, scratch.resolve("old")).err()).contains("was backed up");
    assertThat(viewq("restore", backup, init("misfit", 1, "--groups=3")).err())
        .contains("does not fit", "--groups 2");

    assertThat(viewq("restore", backup, init("plain", 1, "--groups=2")).err())
        .contains("not made for a restore", "--for-restore");

    Path site = init("twice", 1, "--for-restore --groups=2");
    Path data = site.resolve("n1/data");
    Files.createDirectories(data.resolve("restoring/store"));
    assertThat(viewq("node", site.resolve("n1")).err()).contains("restore that has not finished");
    succeed("restore", backup, site);
    assertThat(data.resolve("restoring")).doesNotExist();
    assertThat(viewq("restore", backup, site).err()).contains("is not empty");
  }

  @Test
  void anInterruptedRestoreOfAllNodesCanBeRunAgain() throws IOException {
    Path site = init("interrupted", 3, "--for-restore --groups=2");
    // A directory cannot be made through a broken link, so the run ends after n1.
    Path obstacle = Files.createSymbolicLink(site.resolve("n2/data"), site.resolve("no/such"));
    assertThat(viewq("restore", backup, site).exitCode()).isNotZero();
    assertThat(site.resolve("n1/data/store")).exists();
    Files.delete(obstacle);

    assertThat(succeed("restore --json", backup, site)).contains("\"n1\"", "\"n2\"", "\"n3\"");

    assertThat(site.resolve("n3/data/store")).exists();
    assertThat(viewq("restore", backup, site).err()).contains("is not empty");
  }

  @Test
  void aChunkThatWasDamagedBeforeItWasSummedFailsTheCheck() throws Exception {
    Path copy = scratch.resolve("summed-late");
    Directories.copy(backup, copy);
    Path file = copy.resolve("group-0000.gz");
    String sumBefore = sha256(file);
    byte[] chunks;
    try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
      chunks = in.readAllBytes();
    }
    chunks[20] ^= 1;
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write(chunks);
    }
    Path sums = copy.resolve("SHA256SUMS");
    Files.writeString(sums, Files.readString(sums).replace(sumBefore, sha256(file)));

    assertThat(viewq("backup --check", copy).err()).contains("chunk is damaged");
  }

  @Test
  @Tag("slow")
  void aStandbyClusterGivesLargerTokensThanOneThatWasMadeLaterAndStartedSooner() throws Exception {
    Path standby = restoredSite("standby");
    long earlier = heldTokenIn(restoredSite("earlier"));
    Thread.sleep(1_000); // Eras are dated in whole seconds.

    assertThat(heldTokenIn(standby)).isGreaterThan(earlier);
  }

  @Test
  @Tag("slow")
  void twoRestoresOfOneBackupShareNoToken() throws Exception {
    try (LocalCluster one = open(restoredSite("twin-a"));
        LocalCluster other = open(restoredSite("twin-b"));
        ViewqClient ofOne = one.client();
        ViewqClient ofOther = other.client()) {
      one.start();
      other.start();
      succeed("resume --cluster", scratch.resolve("twin-a"));
      succeed("resume --cluster", scratch.resolve("twin-b"));
      Session robot = ofOne.zone("dock").openSession("robot").run();
      Session twin = ofOther.zone("dock").openSession("robot").run();
      ClaimedTask held = robot.held().getFirst();
      ClaimedTask heldByTwin = twin.held().getFirst();

      assertThat(held.getId()).isEqualTo(heldByTwin.getId());
      // Within their eras too, or the test would rest on the second in which each began.
      assertThat(held.getToken() % (1 << 20)).isNotEqualTo(heldByTwin.getToken() % (1 << 20));
      assertRefused(robot.complete(heldByTwin), ErrorCode.STALE_TOKEN);
      assertRefused(twin.complete(held), ErrorCode.STALE_TOKEN);
      robot.complete(held).run();
      twin.complete(heldByTwin).run();
      forget(one);
      forget(other);
    }
  }

  private static ReadEvents after(String cursor) {
    return ReadEvents.newBuilder().setAfter(cursor).build();
  }

  private static Path restoredSite(String name) throws Exception {
    Path site = init(name, 1, "--for-restore --groups=2");
    succeed("restore", backup, site);
    return site;
  }

  private static long heldTokenIn(Path site) throws Exception {
    try (LocalCluster restored = open(site);
        ViewqClient client = restored.client()) {
      restored.start();
      succeed("resume --cluster", site);
      long token = client.zone("dock").openSession("robot").run().held().getFirst().getToken();
      forget(restored);
      return token;
    }
  }

  private static String sha256(Path file) throws Exception {
    return HexFormat.of()
        .formatHex(MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(file)));
  }

  private static CommandTest.Outcome backUpAs(String bearer) throws IOException {
    Path old = scratch.resolve("old");
    Path token =
        Files.writeString(
            scratch.resolve("token"), succeed("token", old, "--name=someone", bearer));
    return viewq("backup", scratch.resolve("denied"), "--cluster", old, "--token-file", token);
  }

  private static Path init(String name, int nodes, String options) throws IOException {
    String addresses = Ports.free(nodes).stream().map(Object::toString).collect(joining(","));
    succeed("init", scratch.resolve(name), "--nodes", addresses, options);
    return scratch.resolve(name);
  }

  private static LocalCluster open(Path site) throws IOException {
    return LocalCluster.open(Launcher.current().shortLived(), site);
  }

  private static void forget(LocalCluster cluster) throws IOException {
    for (LocalNode node : cluster.nodes()) {
      node.kill();
      node.forgetWitness();
    }
  }

  private static NewTask named(String id) {
    return NewTask.newBuilder().setId(id).setPayload(ByteString.copyFromUtf8("{}")).build();
  }

  private static Request claimIn(String session) {
    Write.Builder write =
        Write.newBuilder()
            .setSession(session)
            .setSeq(99)
            .setClaim(Claim.newBuilder().addQueues("pick"));
    return Request.newBuilder().setZone("dock").setWrite(write).build();
  }

  private static void assertRefused(Call<?> call, ErrorCode code) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(ViewqException.class, e -> assertThat(e.code()).isEqualTo(code));
  }

  private static String succeed(Object... words) {
    CommandTest.Outcome outcome = viewq(words);
    assertThat(outcome.exitCode()).as(outcome.err()).isZero();
    return outcome.out();
  }

  private static CommandTest.Outcome viewq(Object... words) {
    return CommandTest.run(
        Stream.of(words)
            .flatMap(word -> Stream.of(word.toString().split(" ", -1)))
            .toArray(String[]::new));
  }
}
