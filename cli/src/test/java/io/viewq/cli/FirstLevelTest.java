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
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class FirstLevelTest {
  @Test
  void newFieldsWaitForTheUpgradeAndAnImportDoesWithout(@TempDir Path scratch) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(scratch)) {
      startAtFirstLevel(cluster);
      Path rows = Files.writeString(scratch.resolve("rows"), "{\"payload\": 1}\n");
      String load = "import %s --zone z --queue q --label l".formatted(rows);
      Where counted = Where.newBuilder().setQueue("q").setArrivals(0).build();

      try (ViewqClient client =
          cluster.operator().javaClient(List.of(cluster.address(1))).build()) {
        Session before = client.zone("z").openSession().run();
        assertThat(succeed(cluster.viewq(load)).err()).contains("viewq cluster upgrade");
        assertThatThrownBy(before.cancelAll(counted)::run)
            .hasMessageContaining("viewq cluster upgrade");

        succeed(cluster.viewq("cluster upgrade"));

        Session after = client.zone("z").openSession().run();
        assertThat(succeed(cluster.viewq(load)).out()).contains("1 task was there already");
        assertThat(after.cancelAll(counted).run().getCancelled()).isOne();
      }
    }
  }

  @Test
  void aRowThatIsEditedAcrossTheUpgradeIsNotAddedAgain(@TempDir Path scratch) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(scratch)) {
      startAtFirstLevel(cluster);
      Path rows = Files.writeString(scratch.resolve("rows"), "{\"payload\": 1}\n");
      String load = "import %s --zone z --queue q --label l".formatted(rows);
      succeed(cluster.viewq(load));
      succeed(cluster.viewq("cluster upgrade"));

      Files.writeString(rows, "{\"payload\": 2}\n");

      assertThat(cluster.viewq(load).err()).contains("--add-changed-rows");
    }
  }

  @Test
  void aFileMayGainOrLoseRowsAtTheFirstLevelButNotChangeThem(@TempDir Path scratch)
      throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(scratch)) {
      startAtFirstLevel(cluster);
      String table = "sku,lock,tag,priority\n" + "S-1,,,5\n".repeat(1_200);
      Path rows = scratch.resolve("rows.csv");
      String load = "import %s --zone z --queue q --label l --header-line 1".formatted(rows);
      for (String last : List.of("", "S-2,p1,w,1\n", "")) {
        Files.writeString(rows, table + last);
        succeed(cluster.viewq(load));
      }

      Files.writeString(rows, table + "S-3,p1,w,1\n");

      assertThat(cluster.viewq(load).err()).contains("--add-changed-rows", "line 1202");
      succeed(cluster.viewq(load.replace("--label l", "--label m")));
    }
  }

  @Test
  @ExpectedToFail(
      value = "Nothing tells the label of a finished task from level 1",
      withExceptions = AssertionError.class)
  void aFinishedRowThatIsEditedIsNotAddedAgain(@TempDir Path scratch) throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(scratch)) {
      startAtFirstLevel(cluster);
      Path rows = Files.writeString(scratch.resolve("rows"), "{\"payload\": 1}\n");
      String load = "import %s --zone z --queue q --label l".formatted(rows);
      succeed(cluster.viewq(load));
      succeed(cluster.viewq("cancel z --in-queue q"));

      Files.writeString(rows, "{\"payload\": 2}\n");

      assertThat(cluster.viewq(load).err()).contains("--add-changed-rows");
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
