package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.admin.Directories;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.admin.text.Json;
import io.viewq.admin.tokens.IssuedTokens;
import io.viewq.api.backend.Administration;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.client.AccessException;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.client.Zone;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterDirectory;
import io.viewq.cluster.config.MemoryPlan;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.config.Sizing;
import io.viewq.cluster.security.Certificates;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.group.NodeId;
import io.viewq.node.Node;
import io.viewq.node.directory.Founders;
import io.viewq.node.directory.MapSeed;
import io.viewq.protocol.Zones;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.service.Caller;
import io.viewq.state.validation.ValidRequest;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Secure nodes in one process, which an operator changes from the command line. */
@Timeout(120)
@Tag("slow")
class ChangingClusterTest {
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final Map<Integer, Node> nodes = new TreeMap<>();
  private final String subnet =
      "127.%d.%d.".formatted(1 + new SecureRandom().nextInt(250), new SecureRandom().nextInt(250));

  @TempDir private Path scratch;

  @AfterEach
  void noNodeFailed() throws IOException {
    nodes.values().forEach(Node::close);
    for (NodeId node : ClusterDirectory.nodesIn(site())) {
      MappedWitness.delete(new Owner(NodeFile.read(home(node.number())).cluster().name(), node));
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void aClientAndItsWaitingClaimOutliveEveryNodeThatItKnew() throws Exception {
    found(3, "--groups=2", "--racks=a,b,c");
    try (ViewqClient client =
        Credentials.ofOperator(site()).javaClient(List.of(address(1))).build()) {
      Zone zone = client.zone("bay");
      Session session = zone.openSession("w").run();
      enqueue(session, "old");
      var waiting = zone.openSession("robot").run().claim(Duration.ofSeconds(60), "new").start();

      assertThat(cluster("remove", "n1").err()).contains("2 nodes would be left");
      assertThat(cluster("add", address(4), "--racks=a", "--dry-run").out())
          .contains("Nothing was changed");
      assertThat(
              Json.MAPPER
                  .readTree(cluster("add", address(4), "--racks=a", "--dry-run", "--json").out())
                  .at("/nodes/3/state")
                  .asString())
          .isEqualTo("joining");
      assertThat(home(4)).doesNotExist();
      nodes.remove(3).close();
      succeed(cluster("add", address(4), address(5), "--racks=a,b"));
      succeed(cluster("replace", "n3", address(3)));
      start(4, 5, 6);
      succeed(cluster("remove", "n1", "n2"));
      await(
          () ->
              nodes.get(1).backend().replicas().join().isEmpty()
                  && !nodes.get(1).backend().isReady());
      enqueue(session, "new");
      assertThat(waiting.get()).hasSize(1);
      nodes.remove(1).stop();
      nodes.remove(2).stop();

      assertThat(zone.queue("old").run().getReady()).isOne();
      assertThat(cluster("show").out())
          .contains("All replicas are in place", "sequencer")
          .doesNotContain("n1");
      assertThatThrownBy(() -> start(1)).hasMessageContaining("has been removed");
    }
  }

  @Test
  void aClaimThatNobodyRetriesGoesOnWaitingWhenItsGroupOfOneMoves() throws Exception {
    found(1, "--groups=1");
    try (ViewqClient client =
        Credentials.ofOperator(site()).javaClient(List.of(address(1))).build()) {
      Session session = client.zone("bay").openSession().run();
      Write.Builder claim = Write.newBuilder().setSession(session.id()).setSeq(1_000);
      claim.setWaitMs(60_000).setClaim(Claim.newBuilder().addQueues("new"));
      CompletableFuture<Reply> waiting =
          submitAt(1, Request.newBuilder().setZone("bay").setWrite(claim).build());

      succeed(cluster("add", address(2)));
      start(2);
      succeed(cluster("drain", "n1"));
      await(() -> nodes.get(1).backend().replicas().join().isEmpty());
      enqueue(session, "new");

      assertThat(waiting.get().getClaims().getTasksList()).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void allNodesThatHaveTheMapCanBeReplacedAtOnce(int count) throws Exception {
    found(count, "--groups=2");
    succeed(run("enqueue", "bay", "q", "1", "--id=kept", "--cluster=" + site()));

    for (int number = 1; number <= count; number++) {
      succeed(cluster("replace", "n" + number, address(count + number)));
    }
    succeed(cluster("replace", "n1", address(count + 1)));
    start(IntStream.rangeClosed(count + 1, 2 * count).toArray());
    succeed(cluster("wait"));

    IntStream.rangeClosed(1, count).forEach(number -> nodes.remove(number).close());
    assertThat(site().resolve("client.toml")).content().doesNotContain(address(1));
    assertThat(run("enqueue", "bay", "q", "1", "--id=kept", "--json", "--cluster=" + site()).out())
        .containsPattern("created.: ?false");
  }

  @Test
  void aLocalClusterStartsWithoutTheNodesThatWereReplaced() throws Exception {
    found(1, "--groups=1");
    succeed(cluster("replace", "n1", address(2)));
    start(2);
    succeed(cluster("wait"));

    try (LocalCluster local = LocalCluster.lasting(site(), LocalCluster.Shape.DEFAULT, 0)) {
      assertThat(local.nodes()).extracting(LocalNode::name).containsExactly("n2");
    }
  }

  @Test
  void aLocalClusterStartsWithoutANodeWhoseSuccessorHasItsAddress() throws Exception {
    found(3, "--groups=1");
    await(() -> mapAt(1).groups().stream().allMatch(Placement::founded));
    succeed(cluster("replace", "n3", address(3)));

    try (LocalCluster local = LocalCluster.lasting(site(), LocalCluster.Shape.DEFAULT, 0)) {
      assertThat(local.nodes()).extracting(LocalNode::name).containsExactly("n1", "n2", "n4");
    }
  }

  @Test
  void aDrainedFirstNodeThatWasInstalledAnewTakesNoOnlyCopyOnAWrongPath() throws Exception {
    found(2, "--groups=4", "--replicas=1");

    undrainInstalledAnewOnAWrongPath();

    assertThat(nodes.get(2).backend().replicas().join()).isEmpty();
  }

  @Test
  void aDrainedAddedNodeThatWasInstalledAnewTakesNoOnlyCopyOnAWrongPath() throws Exception {
    found(1, "--groups=4");
    succeed(cluster("add", address(2)));
    start(2);
    succeed(cluster("wait"));

    undrainInstalledAnewOnAWrongPath();

    assertThat(nodes.get(2).backend().replicas().join()).isEmpty();
  }

  /** Returns once n2 has been asked to take a group, and has taken it or said why it will not. */
  private void undrainInstalledAnewOnAWrongPath() throws Exception {
    await(() -> Files.exists(home(2).resolve("synced")));
    succeed(cluster("drain", "n2"));
    await(() -> mapAt(2).groupsOf(new NodeId(2)).isEmpty());
    nodes.remove(2).close();
    Files.move(home(2).resolve("data"), scratch.resolve("unmounted"));
    Files.delete(home(2).resolve("synced"));
    start(2);

    succeed(cluster("undrain", "n2", "--no-wait"));
    await(() -> !mapAt(2).groupsOf(new NodeId(2)).isEmpty());
    await(
        () ->
            run("status", "--cluster=" + site()).out().contains("n2 takes no group's only copy")
                || !nodes.get(2).backend().replicas().join().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainedNodeOnAnotherDiskTakesNoOnlyCopyAndSaysHowToGoOn(boolean isNew) throws Exception {
    found(2, "--groups=4", "--replicas=1");
    await(() -> Files.exists(home(2).resolve("synced")));
    succeed(cluster("drain", "n2"));
    await(() -> mapAt(2).groupsOf(new NodeId(2)).isEmpty());
    nodes.remove(2).close();
    Path data = home(2).resolve("data");
    Path disk = Files.move(data, scratch.resolve("unmounted"));
    start(2);

    succeed(cluster("undrain", "n2", "--no-wait"));
    StringWriter progress = new StringWriter();
    var waiting =
        CompletableFuture.supplyAsync(
            () ->
                Viewq.run(
                    new PrintWriter(progress, true),
                    new PrintWriter(new StringWriter()),
                    "cluster",
                    "wait",
                    "--cluster=" + site()));
    String advice = "viewq cluster replace n2 " + address(2);
    await(() -> waiting.isDone() || progress.toString().contains(advice));
    assertThatThrownBy(() -> waiting.get(2, SECONDS)).isInstanceOf(TimeoutException.class);
    await(() -> run("status", "--cluster=" + site()).out().contains(advice));
    assertThat(nodes.get(2).backend().replicas().join()).isEmpty();

    nodes.remove(2).close();
    int heir = isNew ? 3 : 2;
    if (isNew) {
      succeed(cluster("replace", "n2", address(2)));
      // As if its files had been copied over those of the old node.
      Files.copy(home(2).resolve("synced"), home(3).resolve("synced"));
    } else {
      Directories.delete(data);
      Files.move(disk, data);
    }
    start(heir);
    assertThat(waiting.get()).isZero();
    assertThat(mapAt(heir).groupsOf(new NodeId(heir))).isNotEmpty();
  }

  @Test
  void revocationsGoOnUnderANewSigningKey() throws Exception {
    found(1, "--groups=1");
    List<String> ids = LongStream.range(0, 20_000).mapToObj(HexFormat.of()::toHexDigits).toList();
    nodes.get(1).backend().administration().propose(Proposal.of(new MapChange.Revoke(ids))).join();
    nodes.remove(1).stop();

    Path other = scratch.resolve("other");
    run("init", other.toString(), "--secure", "--nodes=" + address(1));
    for (String file : List.of("keys/token.key", "n1/token.pub", "admin.token")) {
      Files.copy(other.resolve(file), site().resolve(file), REPLACE_EXISTING);
    }
    start(1);
    await(nodes.get(1).backend()::isReady);

    Outcome outcome = run("revoke", "f".repeat(16), "--cluster=" + site());
    succeed(outcome);
  }

  @Test
  void aNodeThatIsAddedWithItsOwnCertificateTrustsWhatTheClusterDoes() throws Exception {
    found(3, "--groups=2");
    // Only the command makes the node's settings, and a second run writes a missing directory.
    succeed(cluster("add", address(4)));
    NodeConfig added = NodeFile.read(home(4));
    Directories.delete(home(4));
    Certificates next = Certificates.generated(added.cluster());
    Certificates.Issued issued = next.issue(added);
    Path own = Files.createDirectory(scratch.resolve("own"));
    Files.writeString(own.resolve("ca.pem"), next.authority());
    Files.writeString(own.resolve("n4.pem"), issued.chain());
    Files.writeString(own.resolve("n4.key"), issued.key());
    Path trusted = site().resolve("ca.pem");

    assertThat(cluster("add", address(4), "--certificates=" + own).err())
        .contains("n4 cannot use", trusted.toString());
    assertThat(home(4)).doesNotExist();

    String both = Files.readString(trusted) + next.authority();
    Files.writeString(trusted, both);
    succeed(cluster("add", address(4), "--certificates=" + own));
    assertThat(home(4).resolve("ca.pem")).hasContent(both);
  }

  @Test
  void aRevocationReachesTheFilesFromWhichHostsAreInstalled() throws Exception {
    found(1, "--groups=1");
    await(() -> mapAt(1).groups().stream().allMatch(Placement::founded));
    // No node runs in this one, so only commands write it.
    Path spare = copyOfClientFiles();
    Path home = Files.createDirectory(spare.resolve("n1"));
    MapSeed seed = new MapSeed(home, NodeFile.read(home(1)).cluster().name());
    String first = "e".repeat(16);
    String second = "f".repeat(16);

    succeed(run("revoke", first, "--cluster=" + spare));
    assertThat(seed.read().map(Topology::revoked)).hasValue(List.of(first));

    succeed(run("revoke", second, "--cluster=" + site()));
    succeed(run("cluster", "wait", "--cluster=" + spare));
    assertThat(seed.read().map(Topology::revoked)).hasValue(List.of(first, second));

    Topology newer = mapAt(1).withVersion(mapAt(1).version() + 100);
    seed.write(newer);
    succeed(run("revoke", first, "--cluster=" + spare));
    assertThat(seed.read()).hasValue(newer);
  }

  @Test
  void aRevocationWithoutTheSitesDirectorySaysHowToBringItThere() throws Exception {
    found(1, "--groups=1");

    Outcome outcome = revokeByAddress("e".repeat(16));

    succeed(outcome);
    assertThat(outcome.err()).contains("viewq cluster wait --cluster DIR");
  }

  @Test
  void aHostThatIsInstalledFromFilesThatMissedARevocationRefusesTheToken() throws Exception {
    found(1, "--groups=1");
    Credentials robot = device();
    revokeByAddress(IssuedTokens.in(site()).getLast().id());
    nodes.remove(1).stop();
    Directories.delete(home(1).resolve("data"));
    Files.deleteIfExists(home(1).resolve(MapSeed.NAME));

    start(1);

    Outcome recovery = run("recover", "--yes", "--start-empty", "--cluster=" + site());
    assertThat(recovery.exitCode()).isEqualTo(ExitCode.UNAVAILABLE.number());
    assertThat(recovery.err()).contains("'viewq init'");
    assertThat(statusOfWhoami(robot, 1)).isEqualTo(503);
  }

  private Outcome revokeByAddress(String id) {
    return run(
        "revoke",
        id,
        "--nodes=" + address(1),
        "--ca=" + site().resolve("ca.pem"),
        "--token-file=" + site().resolve("admin.token"));
  }

  @Test
  void aNameIsNotRevokedWhileOneOfItsLinesCannotBeRead() throws Exception {
    found(1, "--groups=1");
    succeed(run("token", site().toString(), "--role=device", "--name=robot", "--name=robot"));
    Path record = site().resolve(IssuedTokens.FILE);
    String whole = Files.readString(record);
    Files.writeString(record, whole.replaceFirst("\t(.*)\t(.*)\t", " $1 $2 "));

    Outcome refused = run("revoke", "--name=robot", "--cluster=" + site());
    assertThat(refused.exitCode()).isEqualTo(ExitCode.USAGE.number());
    assertThat(refused.err()).contains("line 2 of " + record);

    Files.writeString(record, whole.replace("\n", ""));
    succeed(run("revoke", "--name=robot", "--cluster=" + site()));
    await(() -> !mapAt(1).revoked().isEmpty());
    assertThat(mapAt(1).revoked()).hasSize(3); // Both tokens, and their name.
  }

  @Test
  void addingAgainWritesSettingsThatWereLeftEmpty() throws Exception {
    found(1, "--groups=1");
    succeed(cluster("add", address(2)));
    Path settings = home(2).resolve(NodeFile.NAME);
    String whole = Files.readString(settings);
    Files.writeString(settings, "");

    succeed(cluster("add", address(2)));

    assertThat(settings).hasContent(whole);
  }

  @Test
  void aRevocationNamesTheNodesThatMayLackIt() throws Exception {
    found(3, "--groups=1");
    assertThat(run("revoke", "e".repeat(16), "--cluster=" + site()).out())
        .contains("That holds from")
        .doesNotContain("may not have it");

    nodes.remove(2).stop();

    Outcome outcome = run("revoke", "f".repeat(16), "--cluster=" + site());
    succeed(outcome);
    assertThat(outcome.out()).contains("may not have it yet: n2.");
  }

  @Test
  void theFounderIsHandedDownThoughNoNodesFilesAreAtHand() throws Exception {
    found(1, "--groups=1");
    Origin.Founder founder = new Origin.Founder(new NodeId(1), Address.parse(address(1)));

    for (int number = 1; number <= 2; number++) {
      Path settings = home(number).resolve(NodeFile.NAME);
      Files.move(settings, scratch.resolve("settings" + number));
      succeed(cluster("replace", "n" + number, address(number + 1)));
      start(number + 1);
      succeed(cluster("wait"));
      nodes.remove(number).close();
    }
    for (int number = 1; number <= 2; number++) {
      Files.move(scratch.resolve("settings" + number), home(number).resolve(NodeFile.NAME));
    }

    assertThat(Founders.of(NodeFile.read(home(3)).cluster())).contains(founder);
  }

  @Test
  void aRemovalThatIsTakenBackAdvisesNoDeletion() throws Exception {
    found(1, "--groups=1");
    succeed(cluster("add", address(2)));
    var removal = CompletableFuture.supplyAsync(() -> cluster("remove", "n1"));
    await(() -> !mapAt(1).ring().contains(new NodeId(1)));

    succeed(cluster("undrain", "n1", "--no-wait"));
    succeed(cluster("remove", "n2"));

    assertThat(removal.get().exitCode()).isEqualTo(ExitCode.REFUSED.number());
    assertThat(removal.get().out()).doesNotContain("delete");
  }

  @Test
  void aTokenThatEndsAfterTheChangeIsNotReportedAsChangingNothing() throws Exception {
    found(1, "--groups=1");
    succeed(cluster("add", address(2)));
    Path token = scratch.resolve("ops.token");
    succeed(run("token", site().toString(), "--role=admin", "--name=ops", "--out=" + token));
    var drain =
        CompletableFuture.supplyAsync(() -> cluster("drain", "n1", "--token-file=" + token));
    await(() -> !mapAt(1).ring().contains(new NodeId(1)));

    succeed(run("revoke", "--name=ops", "--cluster=" + site()));

    assertThat(drain.get().exitCode())
        .isIn(ExitCode.FAILED.number(), ExitCode.OUTCOME_UNKNOWN.number());
  }

  @Test
  void nodesRestartAndServeWhileTheDirectoryIsDown() throws Exception {
    found(1, "--groups=2");
    succeed(cluster("add", address(2)));
    start(2);
    succeed(cluster("wait"));
    Topology map = mapAt(2);
    int keeper = map.groups().getLast().replicas().getFirst().number();
    int other = 3 - keeper;
    String zone =
        IntStream.range(0, 100)
            .mapToObj(n -> "zone" + n)
            .filter(name -> map.replicasOf(Zones.groupOf(name, 2)).contains(new NodeId(other)))
            .findFirst()
            .orElseThrow();
    await(() -> Files.exists(home(other).resolve("data/map")));

    nodes.remove(keeper).close();
    nodes.remove(other).stop();
    start(other);

    succeed(run("enqueue", zone, "q", "1", "--cluster=" + site()));
    assertThat(
            nodes
                .get(other)
                .backend()
                .administration()
                .propose(Proposal.of(new MapChange.Rebalance()))
                .join())
        .isEqualTo(new ProposalResult.Unavailable());
  }

  @Test
  void aNodeThatLostItsDiskIsFoundByNodesThatItNeverKnew() throws Exception {
    found(3, "--groups=1");
    succeed(cluster("replace", "n2", address(4)));
    succeed(cluster("replace", "n3", address(5)));
    start(4, 5);
    succeed(cluster("wait"));
    for (int number = 1; number <= 3; number++) {
      nodes.remove(number).close();
    }
    Directories.delete(home(1).resolve("data"));

    start(1);

    await(nodes.get(1).backend()::isReady);
    assertThat(mapAt(1).ring()).hasToString("[n1, n4, n5]");
  }

  @Test
  void aDirectoryThatLostMostOfItsDisksGoesOnWithWhatItKnew() throws Exception {
    found(3, "--groups=1");
    String revoked = "0123456789abcdef";
    succeed(run("revoke", revoked, "--cluster=" + site()));
    await(() -> mapAt(1).revoked().contains(revoked));
    assertThat(cluster("recover").exitCode()).isEqualTo(ExitCode.REFUSED.number());

    for (int number : List.of(2, 3)) {
      nodes.remove(number).close();
      Directories.delete(home(number).resolve("data"));
    }
    nodes.remove(1).stop();
    MappedWitness.delete(new Owner(NodeFile.read(home(1)).cluster().name(), new NodeId(1)));
    start(1, 2);
    await(() -> run("status", "--cluster=" + site()).out().matches("(?s).*directory +waiting.*"));
    succeed(cluster("recover"));

    Path clientFile = site().resolve("client.toml");
    Files.writeString(clientFile, Files.readString(clientFile).replace("[\n", "["));
    Outcome replaced = cluster("replace", "n3", address(4));
    succeed(replaced);
    assertThat(replaced.err()).contains("keep it current yourself");
    assertThat(mapAt(2).revoked()).containsExactly(revoked);
  }

  @Test
  void aRecoveredDirectoryKeepsTheRevocationsOfEveryNodeAndUsesNoVersionTwice() throws Exception {
    found(3, "--groups=1", "--replicas=1");
    await(() -> mapAt(1).groups().stream().allMatch(Placement::founded));
    int keeper = mapAt(1).directoryReplicas().getFirst().number();
    int running = keeper % 3 + 1;
    int absent = running % 3 + 1;
    List<String> tokens = List.of("000000000000000a", "000000000000000b", "000000000000000c");

    revokeAt(tokens.get(0), running);
    nodes.remove(running).close();
    revokeAt(tokens.get(1), absent);
    long lostVersion = mapAt(absent).version();
    nodes.remove(absent).close();
    nodes.remove(keeper).close();
    Directories.delete(home(keeper).resolve("data"));

    start(keeper, running);
    await(() -> cluster("recover").exitCode() == 0);
    revokeAt(tokens.get(2), running);
    assertThat(mapAt(running).revoked()).contains(tokens.get(0));
    assertThat(mapAt(running).version()).isGreaterThan(lostVersion);

    start(absent);
    await(() -> nodes.keySet().stream().allMatch(node -> mapAt(node).revoked().equals(tokens)));
  }

  /** Returns once that node has the revocation on its disk. */
  private void revokeAt(String token, int node) throws Exception {
    // The command would fail while the node of the data group is down.
    Administration administration = nodes.get(node).backend().administration();
    Proposal revocation = Proposal.of(new MapChange.Revoke(List.of(token)));
    await(() -> !(administration.propose(revocation).join() instanceof ProposalResult.Unavailable));
    awaitSaved(token, node);
  }

  private void awaitSaved(String token, int node) throws Exception {
    Path saved = home(node).resolve("data/map");
    while (Files.notExists(saved)
        || !TopologyJson.unpack(Files.readAllBytes(saved), Topology.class)
            .revoked()
            .contains(token)) {
      Thread.sleep(10);
    }
  }

  @Test
  void aRevokedTokenAndAnOldCertificateGoWithoutARestart() throws Exception {
    found(1, "--groups=1");
    Outcome issued = run("token", site().toString(), "--role=device", "--name=w");
    Credentials robot = Credentials.of(site().resolve("ca.pem"), issued.out());
    try (ViewqClient client = robot.javaClient(List.of(address(1))).build()) {
      Session session = client.zone("bay").openSession("w").run();
      Object before = certificate(robot);

      succeed(run("renew", site().toString(), "n1"));
      while (certificate(robot).equals(before)) {
        Thread.sleep(100);
      }
      assertThat(session.claim("q").run()).isEmpty();
      Path token = Files.writeString(scratch.resolve("token"), issued.out());
      assertThat(cluster("rebalance", "--token-file=" + token).exitCode())
          .isEqualTo(ExitCode.DENIED.number());

      assertThat(run("revoke", "0123456789abcdef", "--cluster=" + site()).err())
          .contains("nothing was revoked");
      assertThat(run("revoke", "0123456789abcdef", "--force", "--cluster=" + site()).out())
          .contains("not on record");
      assertThat(run("revoke", "--name=nobody", "--cluster=" + site()).exitCode())
          .isEqualTo(ExitCode.USAGE.number());
      assertThat(run("revoke", "--name=w", "--cluster=" + site()).out())
          .contains(issued.err().split(" ", -1)[2] + ", a token of w.");
      assertThatThrownBy(session.claim("q")::run)
          .isInstanceOf(AccessException.class)
          .hasMessageContaining("revoked");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStartingNodeTakesNoTokenThatWasRevokedWhileItWasDown(boolean losesItsDisk)
      throws Exception {
    found(3, "--groups=1");
    Credentials robot = device();
    nodes.remove(3).close();
    revokeFromAnotherHost("w");
    nodes.remove(1).stop();
    nodes.remove(2).stop();
    if (losesItsDisk) {
      Directories.delete(home(3).resolve("data"));
    }

    start(3);
    assertThat(statusOfWhoami(robot, 3)).isEqualTo(503);
    start(1, 2);

    int status;
    do {
      status = statusOfWhoami(robot, 3);
    } while (status == 503);
    assertThat(status).isEqualTo(401);
  }

  @Test
  void nodesThatMissedARevocationDoNotVouchForEachOther() throws Exception {
    found(5, "--groups=1", "--replicas=5");
    Credentials robot = device();
    await(() -> Files.exists(home(4).resolve("data/map")));
    nodes.remove(4).close();
    nodes.remove(5).close();
    revokeFromAnotherHost("w");
    IntStream.rangeClosed(1, 3).forEach(number -> nodes.remove(number).stop());

    start(4, 5);
    Instant wellPastTheirPatience = Instant.now().plusSeconds(6);
    while (Instant.now().isBefore(wellPastTheirPatience)) {
      assertThat(statusOfWhoami(robot, 5)).isEqualTo(503);
      Thread.sleep(100);
    }
    start(1, 2, 3);

    int status;
    do {
      status = statusOfWhoami(robot, 5);
    } while (status == 503);
    assertThat(status).isEqualTo(401);
  }

  @Test
  void aLoneNodeThatLostItsDataTakesNoRevokedAdminsWord() throws Exception {
    found(1, "--groups=1");
    Outcome issued = run("token", site().toString(), "--role=admin", "--name=former");
    Path token = Files.writeString(scratch.resolve("token"), issued.out());
    // Unlike the command, this leaves the node's directory to the node, as on a host of its own.
    Proposal revocation =
        Proposal.of(new MapChange.Revoke(List.of(issued.err().split(" ", -1)[2])));
    Administration administration = nodes.get(1).backend().administration();
    await(() -> administration.propose(revocation).join() instanceof ProposalResult.Accepted);
    awaitSaved(mapAt(1).revoked().getFirst(), 1);
    nodes.remove(1).close();
    Directories.delete(home(1).resolve("data"));

    start(1);

    assertThat(cluster("recover", "--token-file=" + token).exitCode())
        .isEqualTo(ExitCode.DENIED.number());
  }

  @Test
  void theDirectoryMakesNoChangeForARevokedTokenThatANodeHasLetThrough() throws Exception {
    found(1, "--groups=1");
    String stolen = "e".repeat(16);
    succeed(run("revoke", stolen, "--cluster=" + site()));
    Proposal revenge =
        new Proposal(new MapChange.Revoke(List.of("f".repeat(16))), false, false, stolen);

    assertThat(nodes.get(1).backend().administration().propose(revenge).join())
        .isEqualTo(new ProposalResult.Denied());
    assertThat(mapAt(1).revoked()).containsExactly(stolen);
  }

  @Test
  void aNodeWithNoReplicaTakesTokensOnceItReachesAnyGroup() throws Exception {
    found(3, "--groups=2", "--replicas=1");
    Credentials robot = device();
    succeed(cluster("drain", "n3"));
    await(() -> mapAt(3).isSettled());
    int keeper = mapAt(3).directoryReplicas().getFirst().number();
    assertThat(mapAt(3).groupsOf(new NodeId(3 - keeper))).isNotEmpty();
    nodes.remove(3).stop();
    nodes.remove(keeper).close();

    start(3);

    while (statusOfWhoami(robot, 3) != 200) {
      Thread.sleep(50);
    }
  }

  @Test
  void nodesThatStartWhileTheDirectoryIsDownTakeTokens() throws Exception {
    found(5, "--groups=5", "--replicas=3");
    Credentials robot = device();
    List<NodeId> down = mapAt(1).directoryReplicas().subList(0, 2);
    nodes.values().forEach(Node::close);
    nodes.clear();

    start(IntStream.rangeClosed(1, 5).filter(n -> !down.contains(new NodeId(n))).toArray());

    for (int number : nodes.keySet()) {
      while (statusOfWhoami(robot, number) != 200) {
        Thread.sleep(50);
      }
    }
  }

  @Test
  void aNodeThatHasLostEveryMapTakesNoTokenThoughItsGroupServes() throws Exception {
    found(2, "--groups=2", "--replicas=1");
    Credentials robot = device();
    int other = 3 - mapAt(1).directoryReplicas().getFirst().number();
    revokeFromAnotherHost("w");
    nodes.values().forEach(Node::close);
    nodes.clear();
    Files.deleteIfExists(home(other).resolve("data/map"));
    Files.deleteIfExists(home(other).resolve(MapSeed.NAME));

    start(other);
    await(() -> hasReadyReplica(other));
    Thread.sleep(4_000); // Twice what a node with a map gives the directory.

    Credentials unrevoked = device();
    assertThat(statusOfWhoami(unrevoked, other)).isEqualTo(503);
    assertThat(statusOfWhoami(robot, other)).as("its group's log has that").isEqualTo(401);
    start(3 - other);
    await(() -> nodes.get(other).backend().isServing());
    assertThat(statusOfWhoami(unrevoked, other)).isEqualTo(200);
    assertThat(statusOfWhoami(robot, other)).isEqualTo(401);
  }

  @Test
  void statusCallsNoGroupStoppedWhoseNodesOnlyRefuseTheToken() throws Exception {
    found(2, "--groups=2", "--replicas=1");
    Path other = scratch.resolve("other");
    succeed(run("init", other.toString(), "--secure", "--groups=1", "--nodes=" + address(1)));
    nodes.remove(2).stop();
    Files.writeString(
        home(2).resolve("token.pub"), Files.readString(other.resolve("n1/token.pub")));
    start(2);
    await(() -> nodes.get(2).backend().isServing());

    assertThat(run("status", "--cluster=" + site()).exitCode()).isEqualTo(ExitCode.DENIED.number());
  }

  @Test
  void commandsSayThatNodesWithoutAMapRefuseRequestsAndWhatEndsThat() throws Exception {
    found(2, "--groups=2", "--replicas=1");
    Credentials robot = device();
    nodes.remove(2).stop();
    nodes.remove(1).stop();
    Directories.delete(home(1).resolve("data"));
    Files.delete(home(2).resolve("data/map"));
    start(1, 2);
    await(() -> hasReadyReplica(2));

    Outcome status = run("status", "--cluster=" + site());
    Outcome recovery = run("recover", "--yes", "--cluster=" + site());

    assertThat(statusOfWhoami(robot, 2)).isEqualTo(503);
    assertThat(status.out()).contains("2 of 2 groups are not serving", "not ready");
    assertThat(status.out()).contains("every request", "'viewq cluster recover'");
    assertThat(recovery.err()).contains("any data of group 0", "nothing was changed");
    assertThat(status.exitCode()).isEqualTo(ExitCode.UNAVAILABLE.number());
    assertThat(recovery.exitCode()).isEqualTo(ExitCode.USAGE.number());

    await(() -> cluster("recover").exitCode() == 0);
    await(() -> nodes.get(2).backend().isServing());
    assertThat(statusOfWhoami(robot, 2)).isEqualTo(200);
    succeed(run("recover", "--start-empty", "--yes", "--cluster=" + site()));
    await(() -> nodes.get(1).backend().isServing());
    succeed(run("status", "--cluster=" + site()));
  }

  private boolean hasReadyReplica(int node) {
    return nodes.get(node).backend().replicas().join().stream().anyMatch(it -> it.status().ready());
  }

  @Test
  void aNodesDirectoryThatCannotBeWrittenFailsNoChange() throws Exception {
    found(1, "--groups=1");
    await(() -> mapAt(1).groups().stream().allMatch(Placement::founded));
    succeed(cluster("add", address(2), address(3)));
    Path blocked = home(2).resolve(MapSeed.NAME);
    Files.deleteIfExists(blocked);
    Files.createDirectories(blocked.resolve("obstacle"));
    Files.deleteIfExists(home(3).resolve(MapSeed.NAME));

    Outcome removal = cluster("remove", "n2", "--no-wait");

    succeed(removal);
    assertThat(removal.err()).contains("cannot bring " + blocked).doesNotContain("Exception");
    assertThat(home(3).resolve(MapSeed.NAME)).exists();
  }

  @Test
  void noErrorShowsATokenThatWasGivenInTheWrongPlace() throws Exception {
    found(1, "--groups=1");
    String token = Files.readString(site().resolve("admin.token")).strip();

    for (String line :
        List.of(
            "revoke %s",
            "revoke --name=%s",
            "status --token-file=%s",
            "status --token=%s",
            "status --ca=%s",
            "status %s")) {
      Outcome outcome = run((line.formatted(token) + " --cluster=" + site()).split(" ", -1));

      assertThat(outcome.exitCode()).as(line).isEqualTo(ExitCode.USAGE.number());
      assertThat(outcome.out() + outcome.err())
          .as(line)
          .doesNotContain(token.substring(token.lastIndexOf('.')));
    }
  }

  /** Run on the site itself, it would write the revocation into stopped nodes' directories. */
  private void revokeFromAnotherHost(String name) throws IOException {
    Path spare = copyOfClientFiles();
    Files.copy(site().resolve(IssuedTokens.FILE), spare.resolve(IssuedTokens.FILE));
    succeed(run("revoke", "--name=" + name, "--cluster=" + spare));
  }

  private Path copyOfClientFiles() throws IOException {
    Path spare = Files.createDirectory(scratch.resolve("spare"));
    for (String file : List.of("client.toml", "ca.pem", "admin.token")) {
      Files.copy(site().resolve(file), spare.resolve(file));
    }
    return spare;
  }

  private Credentials device() throws IOException {
    Outcome issued = run("token", site().toString(), "--role=device", "--name=w");
    return Credentials.of(site().resolve("ca.pem"), issued.out());
  }

  private int statusOfWhoami(Credentials credentials, int node) throws Exception {
    try (HttpClient http = credentials.httpClient()) {
      HttpRequest request = credentials.request(Address.parse(address(node)), "/v1/whoami").build();
      return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }

  private CompletableFuture<Reply> submitAt(int node, Request request) throws Exception {
    CompletableFuture<Reply> answer = new CompletableFuture<>();
    Caller caller =
        new Caller() {
          @Override
          public void reply(Reply reply) {
            answer.complete(reply);
          }

          @Override
          public boolean isGone() {
            return false;
          }
        };
    nodes.get(node).backend().submit(ValidRequest.of(request), caller);
    return answer;
  }

  private Topology mapAt(int node) {
    return nodes.get(node).backend().administration().map().map();
  }

  private Object certificate(Credentials credentials) throws Exception {
    try (HttpClient http = credentials.httpClient()) {
      HttpRequest request = credentials.request(Address.parse(address(1)), "/live").build();
      return http.send(request, HttpResponse.BodyHandlers.discarding())
          .sslSession()
          .orElseThrow()
          .getPeerCertificates()[0];
    }
  }

  private static void enqueue(Session session, String queue) {
    session.enqueue(queue, "1").run();
  }

  private void found(int count, String... options) throws Exception {
    String addresses =
        IntStream.rangeClosed(1, count).mapToObj(this::address).collect(joining(","));
    Stream<String> init = Stream.of("init", site().toString(), "--secure", "--nodes=" + addresses);
    succeed(run(Stream.concat(init, Stream.of(options)).toArray(String[]::new)));
    start(IntStream.rangeClosed(1, count).toArray());
    await(() -> nodes.values().stream().allMatch(node -> node.backend().isReady()));
  }

  private void start(int... numbers) throws IOException {
    for (int number : numbers) {
      Path home = home(number);
      NodeConfig config = NodeFile.read(home);
      Sizing small = new Sizing(1, 1, 1, new MemoryPlan(32 << 20));
      nodes.put(
          number,
          Node.start(
              config,
              new MapSeed(home, config.cluster().name()),
              home.resolve("data"),
              small,
              failures::add));
    }
  }

  private Outcome cluster(String... words) {
    return run(
        Stream.of(List.of("cluster"), List.of(words), List.of("--cluster=" + site()))
            .flatMap(List::stream)
            .toArray(String[]::new));
  }

  private static void succeed(Outcome outcome) {
    assertThat(outcome.exitCode()).as("%s", outcome).isZero();
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }

  private String address(int host) {
    return subnet + host + ":17400";
  }

  private Path site() {
    return scratch.resolve("site");
  }

  private Path home(int number) {
    return site().resolve("n" + number);
  }
}
