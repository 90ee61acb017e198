package io.viewq.cli;

import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.protocol.wire.Where;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FirstLevelTest {
  @Test
  void newFieldsWaitForTheUpgrade(@TempDir Path scratch) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(scratch)) {
      startAtFirstLevel(cluster);
      Where counted = Where.newBuilder().setQueue("q").setArrivals(0).build();

      try (ViewqClient client =
          cluster.operator().javaClient(List.of(cluster.address(1))).build()) {
        Session before = client.zone("z").openSession().run();
        assertThatThrownBy(before.cancelAll(counted)::run)
            .hasMessageContaining("viewq cluster upgrade");

        succeed(cluster.viewq("cluster upgrade"));

        Session after = client.zone("z").openSession().run();
        assertThat(after.cancelAll(counted).run().getCancelled()).isZero();
      }
    }
  }

  private static void startAtFirstLevel(InProcessCluster cluster) throws Exception {
    cluster.init(1, "--groups=1");
    Path settings = cluster.home(1).resolve("node.toml");
    Files.writeString(settings, Files.readString(settings).replaceAll("first_level = \\d+", ""));
    cluster.start(1);
    cluster.awaitReady();
  }
}
