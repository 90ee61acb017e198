package io.viewq.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.config.NodeFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the real launcher, in the locales that hosts hand to it. */
@Timeout(120)
class HostLocaleTest {
  private static final String INIT = "viewq init site --nodes 127.0.0.1:7400";

  @TempDir private Path scratch;

  /** Makes a {@code lib} whose only jar stands for this test's class path. */
  @BeforeEach
  void install() throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    Path jar = Files.createDirectory(scratch.resolve("lib")).resolve("all.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
  }

  @Test
  void aLanguageWithDigitsOfItsOwnChangesNoFile() throws Exception {
    shell(Map.of("JAVA_TOOL_OPTIONS", "-Duser.language=ar -Duser.country=SA"), INIT);

    assertThat(NodeFile.read(scratch.resolve("site/n1")).address()).hasToString("127.0.0.1:7400");
  }

  @Test
  void withoutALocaleARelativePathStaysInAFolderThatHasAnAccent() throws Exception {
    String listed =
        shell(Map.of("LC_ALL", "C"), "mkdir $'s\\xc3\\xbcd' && cd s*d && " + INIT + " && ls site");

    assertThat(listed).contains("client.toml");
  }

  @Test
  void aWorkingDirectoryThatIsNotUtf8IsRefused() throws Exception {
    String said = shell(Map.of(), "mkdir $'s\\xfcd' && cd s*d && " + INIT + "; rmdir ../s*d");

    assertThat(said).contains("working directory's name is not UTF-8");
  }

  /** Native code reads these variables for itself, whatever Java is told. */
  @Test
  void theHostsLocaleDoesNotReachTheProcess() throws Exception {
    String environment =
        shell(
            Map.of("LANG", "de_DE.UTF-8", "LANGUAGE", "de"),
            "exec() { env; }; find_jdk() { :; }; viewq node n1");

    assertThat(environment.lines()).contains("LC_ALL=C.UTF-8").doesNotContain("LANGUAGE=de");
  }

  private String shell(Map<String, String> variables, String commands) throws Exception {
    ProcessBuilder shell =
        new ProcessBuilder(
            "bash",
            "-c",
            "source ../scripts/launch.sh; cd \"$0\"; viewq() (launch viewq \"$0/lib\" \"$@\"); "
                + commands,
            scratch.toString());
    shell.environment().remove("LC_ALL");
    shell.environment().put("JAVA_HOME", System.getProperty("java.home"));
    shell.environment().putAll(variables);
    Path output = scratch.resolve("output");
    shell.redirectErrorStream(true).redirectOutput(output.toFile()).start().waitFor();
    return new String(Files.readAllBytes(output), UTF_8);
  }
}
