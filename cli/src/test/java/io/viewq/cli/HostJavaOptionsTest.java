package io.viewq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.local.Launcher;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

/** Runs the real launcher without jars. A JVM that accepts its options then misses the program. */
@Timeout(120)
class HostJavaOptionsTest {
  private static final String OURS = "VIEWQ_JAVA_OPTS";
  private static final String STARTED = "ClassNotFoundException";

  static final List<String> VARIABLES =
      List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", OURS, "_JAVA_OPTIONS");

  @TempDir private Path lib;

  @ParameterizedTest
  @FieldSource("VARIABLES")
  void aCollectorReplacesTheLaunchers(String variable) throws Exception {
    for (String command : List.of("node", "status", "backup", "import", "drive", "bench")) {
      String said = launch(command, Map.of(variable, "-XX:+UseG1GC"));

      assertThat(said).as(command).contains(STARTED);
      assertThat(flagsOf(said)).as(command).contains("-XX:+UseG1GC");
    }
  }

  @Test
  void ourOwnVariableOverridesTheHosts() throws Exception {
    String said =
        launch(
            "node",
            Map.of("JAVA_TOOL_OPTIONS", "-XX:+UseG1GC -Xms1g -Xmx1g", OURS, "-XX:+UseZGC -Xmx64m"));

    assertThat(flagsOf(said)).contains("-XX:+UseZGC", "-XX:MaxHeapSize=" + (64 << 20));
  }

  @ParameterizedTest
  @FieldSource("VARIABLES")
  void aLargeInitialHeapStopsNoCommand(String variable) throws Exception {
    assertThat(launch("backup", Map.of(variable, "-Xms512m"))).contains(STARTED);
    assertThat(launch("node", Map.of(variable, "-XX:MinHeapSize=64m"))).contains(STARTED);
    assertThat(launch("status", Map.of(variable, "-Xms512m -Xmx64m"))).contains(STARTED);
  }

  @ParameterizedTest
  @CsvSource({"JDK_JAVA_OPTIONS, @", "JAVA_TOOL_OPTIONS, -XX:VMOptionsFile="})
  void aCollectorMayBeChosenInAFile(String variable, String prefix) throws Exception {
    Path file = Files.writeString(lib.resolve("options"), "-Xss1m\n-XX:+UseG1GC\n");

    assertThat(flagsOf(launch("status", Map.of(variable, prefix + file)))).contains("-XX:+UseG1GC");
  }

  @ParameterizedTest
  @FieldSource("VARIABLES")
  void onlyANodeListensOnAManagementPort(String variable) throws Exception {
    try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String jmx = " -Dcom.sun.management.jmxremote.";
      for (String listening :
          List.of(
              jmx + "authenticate=false" + jmx + "ssl=false" + jmx + "port=",
              "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=127.0.0.1:")) {
        Map<String, String> variables = Map.of(variable, listening + taken.getLocalPort());

        assertThat(launch("status", variables)).contains(STARTED);
        assertThat(launch("node", variables)).contains("in use");
      }
    }
  }

  @ParameterizedTest
  @FieldSource("VARIABLES")
  void aCollectorsLogStaysOutOfTheResult(String variable) throws Exception {
    launch("status", Map.of(variable, "-verbose:gc -XX:+PrintGCDetails -Xlog:gc*::time"));

    assertThat(lib.resolve("out")).isEmptyFile();
  }

  @Test
  void aChoiceOfClassSharingSetsTheWarmUpsCacheAside() throws Exception {
    writeCache("");

    assertThat(launch("status", Map.of("JAVA_TOOL_OPTIONS", "-Xshare:off"))).contains(STARTED);
  }

  @Test
  void aDamagedCacheIsPassedOver() throws Exception {
    writeCache("");
    assertThat(flagsOf(launch("status", Map.of()))).anyMatch(it -> it.startsWith("-XX:AOTCache="));

    writeCache("damage");
    assertThat(flagsOf(launch("status", Map.of()))).noneMatch(it -> it.startsWith("-XX:AOTCache="));
  }

  @Test
  void ourOwnVariableTakesQuotesAndSeveralLinesAsTheJvmsDo() throws Exception {
    String said = launch("status", Map.of(OURS, "-verbose -XX:OnError=\"echo 'a'\"\n-Xmx64m"));

    assertThat(said).contains("-XX:OnError=echo 'a' ", "-XX:MaxHeapSize=" + (64 << 20));
    assertThat(launch("status", Map.of(OURS, "-Da='b"))).contains(OURS + " has a quotation mark");
  }

  /** The pom sets this variable for the tests. */
  @Test
  void aJvmThatACommandStartsKeepsTheHostsOptions() {
    String hosts = System.getenv().getOrDefault("JDK_JAVA_OPTIONS", "");

    assertThat(Launcher.current().withJavaOptions("-Da=b").viewq().environment())
        .containsEntry("JDK_JAVA_OPTIONS", (hosts + " -Da=b").strip());
  }

  /** Its checksum is that of an empty file. */
  private void writeCache(String contents) throws Exception {
    Path cache = Files.writeString(lib.resolve("viewq.aot"), contents);
    Files.setLastModifiedTime(cache, FileTime.from(Instant.now().plusSeconds(3600)));
    Files.writeString(lib.resolve("viewq.aot.sum"), "4294967295 0\n");
  }

  private static List<String> flagsOf(String said) {
    assertThat(said).contains(STARTED);
    return said.lines()
        .filter(line -> line.startsWith("-XX:"))
        .flatMap(line -> List.of(line.split(" ")).stream())
        .toList();
  }

  /** Returns the standard error, on which the JVM lists its flags. */
  private String launch(String command, Map<String, String> variables) throws Exception {
    String script = "source ../scripts/launch.sh && launch viewq \"$0\" \"$1\"";
    ProcessBuilder launch = new ProcessBuilder("bash", "-c", script, lib.toString(), command);
    Map<String, String> environment = launch.environment();
    VARIABLES.forEach(environment::remove);
    environment.put("JAVA_HOME", System.getProperty("java.home"));
    environment.putAll(variables);
    environment.merge(OURS, "-XX:+PrintCommandLineFlags", (given, flag) -> flag + " " + given);
    Path errors = lib.resolve("err");
    launch.redirectOutput(lib.resolve("out").toFile()).redirectError(errors.toFile());
    launch.start().waitFor();
    return Files.readString(errors);
  }
}
