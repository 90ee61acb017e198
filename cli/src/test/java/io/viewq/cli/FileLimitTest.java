package io.viewq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FileLimitTest {
  private static final int FILES = 512;

  @Test
  void aNodeTurnsACrowdAwayAndKeepsServing(@TempDir Path scratch) throws Exception {
    List<Socket> crowd = new ArrayList<>();
    try (LocalCluster cluster =
        LocalCluster.temporary(withFewFiles(), scratch, new LocalCluster.Shape(1, 1))) {
      cluster.start();
      LocalNode node = cluster.nodes().getFirst();
      try (ViewqClient client = cluster.client()) {
        Session session = client.zone("z").openSession().start().get();

        while (crowd.size() < FILES) {
          crowd.add(new Socket(node.address().host(), node.address().port()));
        }
        InProcessCluster.await(() -> Files.readString(node.log()).contains("turning clients away"));
        assertThat(session.enqueue("q", "1").start().get().getCreated()).isTrue();
        assertThat(node.log()).content().doesNotContain("Too many open files");
      }
    } finally {
      for (Socket socket : crowd) {
        socket.close();
      }
    }
  }

  private static Launcher withFewFiles() {
    Launcher usual = Launcher.current().shortLived();
    Stream<String> limit = Stream.of("bash", "-c", "ulimit -n " + FILES + " && exec \"$@\"", "-");
    return new Launcher(
        Stream.concat(limit, usual.command().stream()).toList(), usual.environment());
  }
}
