package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.admin.Directories;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.tokens.IssuedTokens;
import io.viewq.api.backend.Administration;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.client.AccessException;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.node.directory.MapSeed;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A revocation reaches nodes that were down, and the files from which hosts are installed. */
@Timeout(120)
@Tag("slow")
class SpreadingRevocationsTest extends SecureNodesScenario {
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

  private Outcome revokeByAddress(String id) {
    return run(
        "revoke",
        id,
        "--nodes=" + address(1),
        "--ca=" + site().resolve("ca.pem"),
        "--token-file=" + site().resolve("admin.token"));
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
}
