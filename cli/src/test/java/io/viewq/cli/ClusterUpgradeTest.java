package io.viewq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.local.LocalNode;
import io.viewq.state.levels.Program;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Takes three nodes of each release to this one's level, with a kill after each step. */
@Tag("slow")
@Timeout(180)
class ClusterUpgradeTest {
  @TempDir private Path scratch;

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "6ff92d9", "0.2.0", "0.3.0"})
  void aClusterAtLevel1GoesThroughTheFrozenRelease(String release) throws Exception {
    try (RunningSample running = RunningSample.start(release, scratch)) {
      assertThat(running.steps.releases()).containsOnly("0.4.0");
      running.crash("n1");

      assertThat(running.steps.raiseTo(2)).contains("restart them on viewq");
      running.crash("n2");

      running.steps.restart(running.cluster.nodes().toArray(LocalNode[]::new));
      finish(running);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0", "0.5.0"})
  void aClusterAtALaterLevelNeverRunsIt(String release) throws Exception {
    try (RunningSample running = RunningSample.start(release, scratch)) {
      finish(running);
      assertThat(Files.readString(running.cluster.node("n1").log())).doesNotContain("in place of");
    }
  }

  @Test
  void cursorsAndLocksThatTheLastReleaseCannotReadComeOnlyWithLevel3() throws Exception {
    try (RunningSample running = RunningSample.start("0.4.0", scratch);
        SampleClient client =
            new SampleClient(running.cluster.directory(), running.cluster.node("n1").address())) {
      String ofAll = nextOf(client, "/v1/events?after=now");
      String ofZone = nextOf(client, "/v1/zones/z/events?after=now");
      assertThat(List.of(ofAll, ofZone)).allMatch(cursor -> cursor.startsWith("e1"));
      String session =
          client
              .ask(SampleClient.Question.post("/v1/zones/z/sessions", "", "{}"))
              .body()
              .required("session")
              .asString();
      List<SampleClient.Question> aisles =
          List.of(
              SampleClient.Question.post(
                  "/v1/zones/z/configure", session + ":1", "{\"lock\": \"a\", \"capacity\": 2}"),
              SampleClient.Question.post(
                  "/v1/zones/z/enqueue",
                  session + ":2",
                  "{\"queue\": \"q\", \"tasks\": [{\"payload\": 1, \"locks\": [\"a\"]}]}"));
      for (SampleClient.Question write : aisles) {
        SampleClient.Answer refusal = client.ask(write);
        assertThat(refusal.status()).isEqualTo(400);
        assertThat(refusal.body().toString()).contains("viewq cluster upgrade");
      }

      running.steps.raiseTo(Program.CURRENT.highestLevel());

      for (SampleClient.Question write : aisles) {
        assertThat(client.ask(write).status()).isEqualTo(200);
      }
      assertThat(nextOf(client, "/v1/events?after=" + ofAll)).startsWith("e2");
      assertThat(nextOf(client, "/v1/zones/z/events?after=" + ofZone)).startsWith("e2");
    }
  }

  private static String nextOf(SampleClient client, String path) throws Exception {
    return client.ask(SampleClient.Question.get(path)).body().required("next").asString();
  }

  private static void finish(RunningSample running) throws Exception {
    assertThat(running.steps.releases()).containsOnly(Program.CURRENT.version());
    running.steps.raiseTo(Program.CURRENT.highestLevel());
    running.cluster.node("n1").kill();
    running.wipe("n3");

    running.cluster.node("n2").kill();
    running.checkSequel("n3");
    running.checkLogs();
  }
}
