package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeStartTest {
  @TempDir private Path scratch;
  private Path home;

  @BeforeEach
  void init() {
    Path site = scratch.resolve("site");
    run("init", site.toString(), "--nodes=127.0.0.1:7400", "--groups=1");
    home = site.resolve("n1");
  }

  /** Status 2 ends systemd's retries, so it is only for what an operator must mend. */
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

  @Test
  void aNodesJvmSeesEachChangeOfAName() throws IOException {
    assertThat(outputOf(ChangingName.class)).containsExactly("unknown", "127.0.0.2", "127.0.0.3");
  }

  @Test
  void theTimerOfFuturesHasItsThreadBeforeTheNodeStarts() throws IOException {
    assertThat(outputOf(ListingThreads.class)).contains("ForkJoinPool.commonPool-delayScheduler");
  }

  private Stream<String> outputOf(Class<?> program) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Djdk.net.hosts.file=" + scratch.resolve("hosts"),
            "-cp",
            System.getProperty("java.class.path"),
            program.getName(),
            scratch.resolve("mistyped").toString())
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start()
        .inputReader()
        .lines();
  }

  /** Sets the JVM up as a node does, and then names its threads. */
  static final class ListingThreads {
    private ListingThreads() {}

    static void main(String[] directory) {
      statusOf(Path.of(directory[0]));
      Thread.getAllStackTraces().keySet().forEach(thread -> System.out.println(thread.getName()));
    }
  }

  /** Sets the JVM up as a node does, and then looks a name up after each change of its record. */
  static final class ChangingName {
    private ChangingName() {}

    static void main(String[] directory) throws IOException {
      statusOf(Path.of(directory[0]));
      for (String record : List.of("", "127.0.0.2 n2.test", "127.0.0.3 n2.test")) {
        Files.writeString(Path.of(System.getProperty("jdk.net.hosts.file")), record);
        try {
          System.out.println(InetAddress.getAllByName("n2.test")[0].getHostAddress());
        } catch (UnknownHostException _) {
          System.out.println("unknown");
        }
      }
    }
  }

  private static int statusOf(Path directory) {
    return run("node", directory.toString()).exitCode();
  }
}
