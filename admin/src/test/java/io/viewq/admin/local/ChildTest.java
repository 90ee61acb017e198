package io.viewq.admin.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ChildTest {
  /** Starts a paused child, prints its process id, and waits to be killed. */
  static final class Parent {
    private Parent() {}

    public static void main(String[] args) throws Exception {
      Child child = new Child(new ProcessBuilder("sleep", "100"));
      child.pause();
      System.out.println(child.pid());
      Thread.sleep(100_000);
    }
  }

  @Test
  void endsWhenItsParentIsKilled() throws Exception {
    Process parent =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Parent.class.getName())
            .start();
    String child = parent.inputReader(UTF_8).readLine();
    assertThat(hasEnded(child)).isFalse();

    parent.destroyForcibly();

    while (!hasEnded(child)) {
      Thread.sleep(10);
    }
  }

  // In a container, nothing may be there to reap an orphan, so a zombie counts.
  private static boolean hasEnded(String pid) {
    try {
      return Files.readString(Path.of("/proc", pid, "status")).contains("zombie");
    } catch (IOException _) {
      return true;
    }
  }
}
