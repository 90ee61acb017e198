package io.viewq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.local.Launcher;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OddHostTest extends CommandTest {
  @Test
  void aNodeIsReachedByANameWithAnUnderscore(@TempDir Path scratch) throws Exception {
    startNodes(1);
    serve();
    Path hosts = Files.writeString(scratch.resolve("hosts"), "127.0.0.1 stack_viewq\n");
    List<String> command = new ArrayList<>(Launcher.current().shortLived().command());
    command.add(1, "-Djdk.net.hosts.file=" + hosts);
    command.add("status");
    command.add("--nodes=stack_gone:%1$d,stack_viewq:%1$d".formatted(nodes.getFirst().port));

    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(process.inputReader().readAllAsString()).contains("n1").doesNotContain("Exception");
    process.waitFor();
  }
}
