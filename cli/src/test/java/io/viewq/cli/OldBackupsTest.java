package io.viewq.cli;

import static io.viewq.cli.Sample.viewq;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.local.Ports;
import io.viewq.cli.SampleClient.Answer;
import io.viewq.state.levels.Program;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The backup of any release restores, with no step that today's do not need. */
@Timeout(180)
class OldBackupsTest {
  @TempDir private Path scratch;

  @ParameterizedTest
  @MethodSource("io.viewq.cli.Sample#releases")
  void intoNewFiles(Path release) throws Exception {
    Sample sample = Sample.unpack(release, scratch.resolve("sample"));
    Path site = scratch.resolve("restored");

    viewq("backup --check", sample.backup());
    String options = sample.transcript().initOptions();
    viewq("init", site, "--for-restore", options, "--nodes", Ports.free(1).getFirst());

    try (RunningSample running = restore(release, sample, site)) {
      assertThat(running.steps.releases()).containsOnly(Program.CURRENT.version());
      check(running);
    }
  }

  /**
   * An operator may have kept such files at hand. They set a lower level, which the restored groups
   * raise. Each of their three nodes repairs the rows by itself, and all must then agree.
   */
  @ParameterizedTest
  @ValueSource(strings = {"0.3.0", "0.4.0"})
  void intoFilesThatTheOldReleaseWrote(String release) throws Exception {
    Path zip = Sample.CLUSTER_SHELF.resolve(release + ".zip");
    Sample sample = Sample.unpack(zip, scratch.resolve("sample"));

    try (RunningSample running = restore(zip, sample, sample.spareSite())) {
      assertThat(running.steps.level()).isEqualTo(3);
      assertThat(running.steps.releases()).containsOnly(Program.CURRENT.version());
      check(running);
    }
  }

  @Test
  void onAHostThatSetsACollector() throws Exception {
    Sample sample =
        Sample.unpack(Sample.CLUSTER_SHELF.resolve("0.3.0.zip"), scratch.resolve("sample"));
    ProcessBuilder restore =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--class-path=" + System.getProperty("java.class.path"),
            Viewq.class.getName(),
            "restore",
            sample.backup().toString(),
            sample.spareSite().resolve("n1").toString());
    restore.environment().put("JAVA_TOOL_OPTIONS", "-XX:+UseG1GC");

    Process process = restore.redirectErrorStream(true).start();

    assertThat(process.inputReader().readAllAsString()).contains("n1 has its");
    assertThat(process.waitFor()).isZero();
  }

  private static RunningSample restore(Path zip, Sample sample, Path site) throws Exception {
    RunningSample running = new RunningSample(zip, sample, site);
    viewq("restore", sample.backup(), site);
    running.cluster.start();
    return running;
  }

  private static void check(RunningSample running) throws Exception {
    viewq("resume --cluster", running.cluster.directory());
    running.checkTasks(Answer::withoutEpisodes);
    running.checkLogs();
  }
}
