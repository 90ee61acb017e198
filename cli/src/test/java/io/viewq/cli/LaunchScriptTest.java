package io.viewq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class LaunchScriptTest {
  /** No jar is given, so all that is printed is the JVM's own. */
  @ParameterizedTest
  @CsvSource({
    "import, -Xmx768m, ClassNotFoundException",
    "status, -Xmx64m -XX:MaxNewSize=1g, MaxNewSize",
    "bench, -Xmx1k, Too small maximum heap"
  })
  void theJvmLeavesStandardOutputToTheResult(
      String command, String options, String complaint, @TempDir Path scratch) throws Exception {
    Path out = scratch.resolve("out");
    Path err = scratch.resolve("err");
    ProcessBuilder launch =
        new ProcessBuilder(
            "bash",
            "-c",
            "source ../scripts/launch.sh && launch viewq \"$@\" --json",
            "viewq",
            scratch.toString(),
            command);
    launch.environment().put("JAVA_HOME", System.getProperty("java.home"));
    launch.environment().put("VIEWQ_JAVA_OPTS", options);

    launch.redirectOutput(out.toFile()).redirectError(err.toFile()).start().waitFor();

    assertThat(out).isEmptyFile();
    assertThat(err).content().contains(complaint);
  }
}
