package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.admin.local.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Commands whose writes fail part of the way, as on a full disk. */
@Tag("slow")
@Timeout(120)
class SiteFilesTest {
  @TempDir private Path site;

  @Test
  void initLeavesNoPartOfAFile() throws Exception {
    failWithFilesOf(100, "init", site.toString(), "--nodes=127.0.0.1:7400");

    assertThat(contents()).isEmpty();
  }

  @Test
  void renewKeepsTheOldKeyIfOnlyTheNewCertificateDoesNotFit() throws Exception {
    Map<Path, String> before = init();

    failWithFilesOf(400, "renew", site.toString(), "n1");

    assertThat(contents()).isEqualTo(before);
  }

  @Test
  void tokenLeavesNoPartOfALineOrOfAToken() throws Exception {
    init();
    run("token", site.toString(), "--role=device", "--name=first");
    Map<Path, String> before = contents();

    failWithFilesOf(100, "token", site.toString(), "--role=device", "--name=second");
    assertThat(contents()).isEqualTo(before);

    Path out = site.resolve("third.token");
    failWithFilesOf(300, "token", site.toString(), "--role=device", "--name=third", "--out=" + out);
    assertThat(contents()).containsOnlyKeys(before.keySet());
  }

  private Map<Path, String> init() throws IOException {
    assertThat(run("init", site.toString(), "--secure", "--nodes=127.0.0.1:7400").exitCode())
        .isZero();
    return contents();
  }

  private static void failWithFilesOf(int bytes, String... words) throws Exception {
    Launcher launcher = Launcher.current().shortLived();
    List<String> command = new ArrayList<>(List.of("prlimit", "--fsize=" + bytes));
    command.addAll(launcher.command());
    command.addAll(List.of(words));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putAll(launcher.environment());
    builder.environment().put("LC_ALL", "C.UTF-8");
    Process process = builder.start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("File too large");
    assertThat(process.waitFor()).isEqualTo(ExitCode.FAILED.number());
  }

  private Map<Path, String> contents() throws IOException {
    Map<Path, String> contents = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(site)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        contents.put(file, Files.readString(file));
      }
    }
    return contents;
  }
}
