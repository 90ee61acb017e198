package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.Directories;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.Credentials;
import io.viewq.api.backend.Administration;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.node.Node;
import io.viewq.node.directory.MapSeed;
import io.viewq.protocol.Zones;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The directory is down, or has lost its disks. */
@Timeout(120)
@Tag("slow")
class DirectoryOutageTest extends SecureNodesScenario {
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
    failures.allowRemovalOf(2, 3);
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

  /** Returns once that node has the revocation on its disk. */
  private void revokeAt(String token, int node) throws Exception {
    // The command would fail while the node of the data group is down.
    Administration administration = nodes.get(node).backend().administration();
    Proposal revocation = Proposal.of(new MapChange.Revoke(List.of(token)));
    await(() -> !(administration.propose(revocation).join() instanceof ProposalResult.Unavailable));
    awaitSaved(token, node);
  }

  private boolean hasReadyReplica(int node) {
    return nodes.get(node).backend().replicas().join().stream().anyMatch(it -> it.status().ready());
  }
}
