package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Status 2 ends systemd's retries, so it is only for what an operator must mend. */
class NodeStartTest {
  @TempDir private Path scratch;
  private Path home;

  @BeforeEach
  void init() {
    Path site = scratch.resolve("site");
    run("init", site.toString(), "--nodes=127.0.0.1:7400", "--groups=1");
    home = site.resolve("n1");
  }

  @Test
  void aMistakeIsFinal() throws IOException {
    assertThat(statusOf(scratch.resolve("mistyped"))).isEqualTo(2);
    assertThat(statusOf(home.resolve("node.toml"))).isEqualTo(2);
    Files.write(home.resolve("node.toml"), new byte[] {(byte) 0xff});
    assertThat(statusOf(home)).isEqualTo(2);
  }

  @Test
  void aLinkToWhatIsNotMountedYetIsWorthAnotherTry() throws IOException {
    Path link = Files.createSymbolicLink(scratch.resolve("link"), scratch.resolve("later/n1"));

    assertThat(statusOf(link)).isEqualTo(1);
  }

  private static int statusOf(Path directory) {
    return run("node", directory.toString()).exitCode();
  }
}
