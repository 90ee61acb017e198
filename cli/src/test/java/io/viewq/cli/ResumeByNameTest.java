package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(120)
class ResumeByNameTest {
  private static final List<String> ZONES = List.of("wh1", "wh1-dock", "wh10", "wh10-dock");

  @Test
  void aNameCoversItsZoneAndThoseWithADashButNoLongerName(@TempDir Path scratch) throws Exception {
    Path backup = scratch.resolve("backup");
    try (InProcessCluster old = new InProcessCluster(scratch.resolve("old"))) {
      old.init(1, "--groups=2");
      old.start(1);
      old.awaitReady();
      ZONES.forEach(old::enqueue);
      old.enqueue("yard\u202e");
      succeed(old.viewq("backup " + backup));
    }
    try (InProcessCluster cluster = new InProcessCluster(scratch.resolve("new"))) {
      cluster.init(1, "--groups=2", "--for-restore");
      succeed(run("restore", backup.toString(), cluster.home(1).toString()));
      cluster.start(1);
      cluster.awaitReady();

      assertThat(succeed(cluster.viewq("resume wh1")).out())
          .contains("Queues resumed: 2", "left as they are: 2, such as wh10");

      List<String> quarantined = new ArrayList<>();
      for (String zone : ZONES) {
        if (cluster.get(1, "/v1/zones/%s/queues/pick".formatted(zone)).has("quarantined")) {
          quarantined.add(zone);
        }
      }
      assertThat(quarantined).containsExactly("wh10", "wh10-dock");
      assertThat(succeed(cluster.viewq("resume yard")).out()).contains("such as yard\\u202e.");
    }
  }
}
