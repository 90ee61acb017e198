package io.viewq.cli;

import static io.viewq.cli.Sample.viewq;
import static java.util.function.UnaryOperator.identity;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.admin.local.Ports;
import io.viewq.admin.tokens.IssuedTokens;
import io.viewq.cli.SampleClient.Question;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterDirectory;
import io.viewq.cluster.config.NodeFile;
import io.viewq.state.levels.Program;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.json.JsonMapper;

/**
 * What any release has stored must open whole in this version. When this fails, teach the code to
 * read the old format: a released {@link Sample} is never written again.
 */
@Timeout(180)
class CompatibilityTest {
  @TempDir private Path scratch;

  @ParameterizedTest
  @MethodSource("io.viewq.cli.Sample#releases")
  void aNodeGoesOnFromItsFilesAsIfItHadNeverStopped(Path release) throws Exception {
    Sample sample = Sample.unpack(release, scratch.resolve("sample"));
    Path site = sample.site();
    try (var _ = Sample.awaitTurn(site);
        LocalCluster cluster = open(onAFreePort(site))) {
      LocalNode node = cluster.node("n1");
      node.forgetWitness();
      cluster.start();
      try (SampleClient client = new SampleClient(site, node.address())) {
        client.replay(release, sample.transcript().tasks(), identity());
      }
      leaveTheFrozenRelease(cluster);
      try (SampleClient client = new SampleClient(site, node.address())) {
        client.replay(release, sample.transcript().tasks(), identity());
        Instant taken = sample.beforeAnySequel();
        client.replay(release, sample.transcript().rest(), it -> it.withoutDatesAfter(taken));
        // The directory would mend an unreadable map, so only the log shows one.
        assertThat(Files.readString(node.log())).contains("(UNPROVEN").doesNotContain("unreadable");

        viewq("token", site, "--role admin --name newcomer --out", site.resolve("new.token"));
        assertThat(client.ask(Question.get("/v1/whoami").with("new.token")).status())
            .isEqualTo(200);
        assertThat(IssuedTokens.in(site))
            .extracting(IssuedTokens.Entry::name)
            .contains("stolen", "newcomer");
        viewq("renew", site, "n1");
      } finally {
        discard(node);
      }
    }
  }

  /**
   * Release 0.3.0 halted on each of these, and again at its next start. In one, the lock of "old"
   * has another task in a run, and the log ends with three claims. In the other, the log ends with
   * an enqueue that awaits an id which is made up for another of its tasks.
   */
  @ParameterizedTest
  @CsvSource({
    "release, workers/robot, old new-0 new-2",
    "enqueue, queues/pick/tasks?state=ready, kept last"
  })
  void aNodeGetsPastTheEntryOnWhichAReleaseHalted(String cause, String read, String ids)
      throws Exception {
    Path zip = Path.of("src/test/resources/halted/0.3.0-" + cause + ".zip");
    Path site = Sample.unpack(zip, scratch.resolve("sample")).site();
    try (var _ = Sample.awaitTurn(site);
        LocalCluster cluster = open(onAFreePort(site))) {
      LocalNode node = cluster.node("n1");
      node.forgetWitness();
      cluster.start();
      leaveTheFrozenRelease(cluster);
      URI uri = URI.create("http://" + node.address() + "/v1/zones/wh07/" + read);
      try (InputStream answer = uri.toURL().openStream()) {
        assertThat(JsonMapper.shared().readTree(answer).findValuesAsString("id"))
            .containsExactly(ids.split(" ", -1));
      } finally {
        discard(node);
      }
    }
  }

  /** An archive is unpacked into a folder that is named after its version. */
  @Test
  void thisVersionHasNotTheNumberOfAnEarlierOne() throws IOException {
    List<String> versions =
        Files.readAllLines(Path.of("../CHANGELOG.md")).stream()
            .filter(line -> line.startsWith("## "))
            .map(line -> line.split(" ", -1)[1])
            .toList();

    assertThat(versions).doesNotHaveDuplicates();
    assertThat(Path.of("pom.xml")).content().contains("<version>" + versions.getFirst() + "<");
  }

  private static void leaveTheFrozenRelease(LocalCluster cluster) throws Exception {
    UpgradeSteps steps = new UpgradeSteps(cluster);
    if (steps.level() == 1) {
      assertThat(steps.releases()).containsOnly("0.4.0");
      steps.raiseTo(2);
      steps.restart(cluster.node("n1"));
    }
    assertThat(steps.releases()).containsOnly(Program.CURRENT.version());
  }

  private static Path onAFreePort(Path site) throws IOException {
    Path home = site.resolve("n1");
    Address old = NodeFile.read(home).address();
    Address free = Ports.free(1).getFirst();
    for (Path file :
        List.of(home.resolve(NodeFile.NAME), site.resolve(ClusterDirectory.CLIENT_FILE))) {
      Files.writeString(file, Files.readString(file).replace(old.toString(), free.toString()));
    }
    return site;
  }

  private static LocalCluster open(Path site) throws IOException {
    return LocalCluster.open(Launcher.current().shortLived(), site);
  }

  private static void discard(LocalNode node) throws IOException {
    node.kill();
    node.forgetWitness();
  }
}
