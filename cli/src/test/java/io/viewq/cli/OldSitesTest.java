package io.viewq.cli;

import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.Sample.viewq;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cli.SampleClient.Answer;
import io.viewq.cli.SampleClient.Question;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Goes on from the standbys and the promotion that {@link SiteSampleWriter} has left. */
@Tag("slow")
@Timeout(180)
class OldSitesTest {
  @TempDir private Path scratch;

  @ParameterizedTest
  @ValueSource(strings = "0.5.0")
  void aStandbyIsPromotedWithoutItsSiteAndAnEarlierPromotionIsFinished(String release)
      throws Exception {
    Path zip = Sample.SITE_SHELF.resolve(release + ".zip");
    Sample sample = Sample.unpack(zip, scratch.resolve("sample"));
    Path site = sample.site();
    try (RunningSample running = new RunningSample(zip, sample, site);
        SampleClient client = new SampleClient(site, running.cluster.node("n1").address())) {
      for (String name : List.of("n1", "n4")) {
        running.cluster.node(name).start();
      }
      for (String name : List.of("n1", "n4")) {
        await(() -> running.cluster.inspector().isReady(running.cluster.node(name).address()));
      }
      Answer queue = client.ask(Question.get("/v1/zones/wh02-copied/queues/pick"));
      assertThat(queue.body().path("quarantined").asBoolean(false)).as("%s", queue).isTrue();
      assertThat(resumeSecondSite(site).err()).contains("--old-nodes-stopped");

      running.cluster.node("n3").start();
      await(() -> resumeSecondSite(site).exitCode() == 0);
      assertThat(viewq("standby gap wh02 --cluster", site))
          .containsPattern("missing +enqueued.*conflict=missing");

      try (SampleClient keeper = new SampleClient(site, running.cluster.node("n4").address())) {
        await(() -> keeper.ask(Question.get("/v1/node/report")).body().path("copies").size() == 2);
      }
      viewq("standby promote wh01 --yes --cluster", site);
      viewq("resume --site wh01 --old-nodes-stopped --cluster", site);
      client.replay(zip, sample.transcript().tasks(), Answer::withoutEpisodes);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = "0.5.0")
  void theirBackupRestores(String release) throws Exception {
    Path zip = Sample.SITE_SHELF.resolve(release + ".zip");
    Sample sample = Sample.unpack(zip, scratch.resolve("sample"));
    Path site = scratch.resolve("restored");
    String options = sample.transcript().initOptions();
    String nodes = Sample.addresses(release, 4, 4);
    viewq("init", site, "--for-restore --groups-of", sample.backup(), options, "--nodes", nodes);
    try (RunningSample running = new RunningSample(zip, sample, site)) {
      viewq("restore", sample.backup(), site);
      running.cluster.start();
      viewq("resume --cluster", site);
      running.checkTasks(Answer::withoutEpisodes);
      running.checkLogs();
    }
  }

  private static CommandTest.Outcome resumeSecondSite(Path site) {
    return CommandTest.run("resume", "--site=wh02", "--cluster=" + site);
  }
}
