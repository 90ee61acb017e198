package io.viewq.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.admin.text.Json;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.node.directory.MapSeed;
import io.viewq.state.levels.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Upgrades real processes to a "next release": today's code, with one more level. */
@Timeout(300)
@Tag("slow")
class UpgradeTest {
  private static final String VERSION = Program.CURRENT.version();
  private static final int LEVEL = Program.CURRENT.highestLevel();

  @TempDir private Path scratch;
  private final Launcher present = Launcher.current().shortLived();
  private Launcher next;
  private LocalCluster cluster;

  @BeforeEach
  void start() throws Exception {
    Path overlay = scratch.resolve("next");
    Files.writeString(
        Files.createDirectories(overlay.resolve("io/viewq/state/levels"))
            .resolve("program.properties"),
        "version=9.9.9%nlowest_level=%s%nhighest_level=%s%n".formatted(LEVEL, LEVEL + 1));
    List<String> command = new ArrayList<>(present.command());
    int classPath = command.indexOf("-cp") + 1;
    command.set(classPath, overlay + ":" + command.get(classPath));
    next = new Launcher(command, present.environment());
    cluster =
        LocalCluster.temporary(
            present,
            scratch,
            new LocalCluster.Shape(3, 2, /* secure= */ true, Duration.ofMinutes(10)));
    cluster.start();
    assertSays(present, "enqueue z pick 1 --id before", ExitCode.OK, "before");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void theLevelRisesOnlyOnceEveryNodeRunsTheRelease() throws Exception {
    assertSays(present, "cluster upgrade", ExitCode.OK, "Nothing was changed");
    assertSays(next, "cluster upgrade", ExitCode.REFUSED, "do not run viewq 9.9.9 yet");
    restartOn(next, "n1", "n2", "n3");
    restartOn(present, "n2");
    assertThat(viewq(present, "status").out())
        .contains("It is at level " + LEVEL + ". Once every node runs the new version")
        .containsPattern("n1 .* 9\\.9\\.9")
        .containsPattern("n2 .* " + VERSION);
    assertSays(next, "cluster upgrade", ExitCode.REFUSED, "viewq " + VERSION + " runs on n2");
    cluster.node("n2").kill();
    assertSays(next, "cluster upgrade", ExitCode.REFUSED, "no answer from n2");

    restartOn(next, "n2");
    assertSays(present, "cluster upgrade", ExitCode.USAGE, "Use the version that they run");
    assertSays(next, "cluster upgrade --dry-run", ExitCode.OK, "Every node is ready");
    assertThat(status().at("/level").asInt()).isEqualTo(LEVEL);
    assertSays(next, "cluster upgrade", ExitCode.OK, "No node can go back now");

    assertThat(status().findValuesAsString("level"))
        .hasSize(4)
        .containsOnly(String.valueOf(LEVEL + 1));
    assertThat(status().findValuesAsString("replicas_behind")).containsExactly("0", "0", "0");
    assertThat(cluster.inspector().total("viewq_level"::equals)).isEqualTo(3L * (LEVEL + 1));
    assertSays(next, "cluster upgrade", ExitCode.OK, "Nothing was changed");
    assertSays(present, "task z before", ExitCode.OK, "ready");
  }

  @Test
  void aNodeThatGoesBackTooLateIsRefusedAndLosesNothing() throws Exception {
    restartOn(next, "n1", "n2", "n3");
    assertSays(next, "cluster upgrade", ExitCode.OK, "No node can go back now");
    LocalNode late = cluster.node("n3");
    late.kill();
    Path home = cluster.directory().resolve("n3");
    List<String> files = filesIn(home);
    String refusal = "level %s, and this is viewq %s".formatted(LEVEL + 1, VERSION);

    Outcome refused = run(present.viewq("node", home.toString()));

    assertThat(refused.exitCode()).isEqualTo(ExitCode.USAGE.number());
    assertThat(refused.out()).contains(refusal);
    assertThat(filesIn(home)).isEqualTo(files);

    // Without any record of the level, it stops once its peers tell it the map.
    late.wipe();
    Files.delete(home.resolve(MapSeed.NAME));
    Outcome told = run(present.viewq("node", home.toString()));
    assertThat(told.exitCode()).isEqualTo(ExitCode.USAGE.number());
    assertThat(told.out()).contains(refusal);
    assertThat(cluster.inspector().isReady(late.address())).isFalse();

    restartOn(next, "n3");
    assertSays(present, "task z before", ExitCode.OK, "ready");
  }

  private void restartOn(Launcher build, String... names) throws Exception {
    for (String name : names) {
      LocalNode node = cluster.node(name);
      node.kill();
      node.install(build);
      cluster.start();
    }
  }

  private void assertSays(Launcher build, String line, ExitCode code, String words)
      throws Exception {
    Outcome outcome = viewq(build, line);
    assertThat(outcome.out() + outcome.err()).contains(words);
    assertThat(outcome.exitCode()).as("%s", outcome).isEqualTo(code.number());
  }

  private JsonNode status() throws Exception {
    return Json.MAPPER.readTree(viewq(present, "status --json").out());
  }

  private Outcome viewq(Launcher build, String line) throws Exception {
    String[] words = (line + " --cluster=" + cluster.directory()).split(" ", -1);
    return build.equals(present) ? CommandTest.run(words) : run(build.viewq(words));
  }

  private static Outcome run(ProcessBuilder command) throws Exception {
    Process process = command.start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Outcome(process.waitFor(), said, "");
  }

  private static List<String> filesIn(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .map(Path::toFile)
          .map(it -> it + " " + it.length() + " " + it.lastModified())
          .sorted()
          .toList();
    }
  }
}
