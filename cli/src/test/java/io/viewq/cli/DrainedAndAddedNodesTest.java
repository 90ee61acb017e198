package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.admin.Directories;
import io.viewq.admin.ExitCode;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.security.Certificates;
import io.viewq.cluster.topology.Placement;
import io.viewq.group.NodeId;
import io.viewq.node.directory.Founders;
import io.viewq.node.directory.MapSeed;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes are drained and added, and their files kept current. */
@Timeout(120)
@Tag("slow")
class DrainedAndAddedNodesTest extends SecureNodesScenario {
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
  void theFounderIsHandedDownThoughNoNodesFilesAreAtHand() throws Exception {
    found(1, "--groups=1");
    Origin.Founder founder = new Origin.Founder(new NodeId(1), Address.parse(address(1)));

    for (int number = 1; number <= 2; number++) {
      Path settings = home(number).resolve(NodeFile.NAME);
      Files.move(settings, scratch.resolve("settings" + number));
      failures.allowRemovalOf(number);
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
}
