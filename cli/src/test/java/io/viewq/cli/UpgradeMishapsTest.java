package io.viewq.cli;

import static io.viewq.cli.InProcessCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.admin.Directories;
import io.viewq.admin.ExitCode;
import io.viewq.admin.local.LocalNode;
import io.viewq.cluster.config.NodeFile;
import io.viewq.state.levels.Program;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Disks are lost, or come back old, while a cluster of 0.3.0 is taken to this release. */
@Tag("slow")
@Timeout(180)
class UpgradeMishapsTest {
  private static final String THIS = Program.CURRENT.version();

  @TempDir private Path scratch;

  @Test
  void anEmptyDiskJoinsAtEachStep() throws Exception {
    try (RunningSample running = RunningSample.start("0.3.0", scratch)) {
      running.wipe("n1");
      assertThat(running.steps.releases()).containsOnly("0.4.0");
      running.steps.raiseTo(2);

      // The others' logs begin with entries that only 0.4.0 can apply.
      running.wipe("n2");
      assertThat(running.steps.releases()).containsExactly("0.4.0", THIS, "0.4.0");
      CommandTest.Outcome early =
          CommandTest.run("cluster", "upgrade", "--cluster=" + running.cluster.directory());
      assertThat(early.exitCode()).isEqualTo(ExitCode.REFUSED.number());
      assertThat(early.err()).contains("n1, n3", "needs another restart");

      running.cluster.node("n3").kill();
      running.checkSequel("n2");
      running.checkLogs();
    }
  }

  @Test
  void theFirstDiskAndTheFirstFilesJoinALaterLevel() throws Exception {
    try (RunningSample running = RunningSample.start("0.3.0", scratch)) {
      running.steps.raiseTo(2);
      running.steps.restart(running.cluster.nodes().toArray(LocalNode[]::new));
      running.steps.raiseTo(Program.CURRENT.highestLevel());
      LocalNode node = running.cluster.node("n3");
      Path home = node.log().getParent();
      Path first =
          Sample.unpack(Sample.CLUSTER_SHELF.resolve("0.3.0.zip"), scratch.resolve("again"))
              .site()
              .resolve("n3");

      node.kill();
      node.forgetWitness();
      Directories.delete(home);
      Directories.copy(first, home);
      LocalNode second = running.cluster.node("n2");
      second.kill();
      await(() -> !running.cluster.inspector().isReady(running.cluster.node("n1").address()));
      node.start();
      await(() -> Files.readString(node.log()).contains("may be their last copy"));
      node.kill();
      assertThat(home.resolve("data/set-aside")).doesNotExist();
      second.start();
      for (LocalNode other : List.of(running.cluster.node("n1"), second)) {
        await(() -> running.cluster.inspector().isReady(other.address()));
      }
      assertThatThrownBy(running.cluster::start)
          .hasMessageContainingAll("status 1", "from before the upgrade");
      running.cluster.start();
      assertThat(home.resolve("data/set-aside/1/store")).isDirectory();

      node.kill();

      Directories.delete(home);
      Files.copy(first.resolve(NodeFile.NAME), Files.createDirectory(home).resolve(NodeFile.NAME));
      running.cluster.start();
      running.cluster.node("n1").kill();
      running.checkSequel("n3");
    }
  }
}
