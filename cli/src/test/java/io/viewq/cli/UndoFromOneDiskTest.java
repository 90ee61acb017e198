package io.viewq.cli;

import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Json;
import io.viewq.cli.CommandTest.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** Nodes 1 to 3 are hq, and keep the standby of wh01, which is nodes 4 to 6. */
@Tag("slow")
@Timeout(180)
class UndoFromOneDiskTest extends InProcessClusterScenario {
  private static final String UNDO = "standby promote wh01 --to=wh01 --yes --force";
  private static final String ENQUEUE =
      "{\"queue\": \"pick\", \"tasks\": [{\"id\": \"%s\", \"payload\": 1}]}";

  @Test
  void neitherAStaleDiskNorADoubtfulTailIsTakenAndTheSiteGoesHomeByASwitch() throws Exception {
    serve(6, "--groups=1", "--site-groups=1", "--sites=hq,hq,hq,wh01,wh01,wh01");
    succeed(cluster.viewq("standby add wh01 --at=hq --mbit=50"));
    awaitCopied();
    int sequencer = sequencerOfSite();
    int[] followers = IntStream.of(4, 5, 6).filter(it -> it != sequencer).toArray();
    cluster.crash(followers[0]);
    cluster.enqueue("wh01-a");
    awaitCopied();
    loseMajorityUnderLoad(sequencer, followers[1]);
    cluster.crash(sequencer);
    succeed(cluster.viewq("standby promote wh01 --yes"));
    int ready = cluster.readyIn("wh01-a", 1);

    cluster.install(followers[1], cluster.files());
    cluster.start(followers);
    assertNoUndoingFrom(followers[0]);

    cluster.crash(followers[0]);
    cluster.install(followers[0], cluster.files());
    cluster.start(followers[0], sequencer);
    assertNoUndoingFrom(sequencer);

    succeed(cluster.viewq("resume --site=wh01 --old-nodes-stopped"));
    succeed(cluster.viewq("standby discard wh01 --yes"));
    awaitCopied();
    succeed(cluster.viewq("standby switch wh01 --to=wh01"));
    assertThat(cluster.readyIn("wh01-a", sequencer)).isEqualTo(ready);
  }

  private void assertNoUndoingFrom(int node) throws Exception {
    await(() -> !cluster.get(node, "/v1/node/report").path("copies").isEmpty());
    Outcome undoing = cluster.viewq(UNDO);
    assertThat(undoing.exitCode()).as("%s", undoing).isEqualTo(ExitCode.REFUSED.number());
    assertThat(undoing.err()).contains("most old disks");
  }

  /** Returns once the sequencer has ordered an enqueue that no follower has confirmed. */
  private void loseMajorityUnderLoad(int sequencer, int follower) throws Exception {
    while (true) {
      AtomicInteger acknowledged = new AtomicInteger();
      List<Future<String>> errors = new ArrayList<>();
      try (ExecutorService producers = Executors.newCachedThreadPool()) {
        for (int i = 0; i < 8; i++) {
          errors.add(producers.submit(() -> enqueueUntilRefused(sequencer, acknowledged)));
        }
        await(() -> acknowledged.get() > 16 || errors.stream().allMatch(Future::isDone));
        cluster.crash(follower);
      }
      if (errors.stream().map(Future::resultNow).anyMatch("outcome_unknown"::equals)) {
        return;
      }
      assertThat(acknowledged).as("%s", errors.getFirst().resultNow()).hasPositiveValue();
      cluster.start(follower);
      cluster.awaitReady();
    }
  }

  private String enqueueUntilRefused(int node, AtomicInteger acknowledged) throws Exception {
    while (true) {
      JsonNode answer =
          cluster.post(node, "/v1/zones/wh01-a/enqueue", ENQUEUE.formatted(UUID.randomUUID()));
      if (answer.has("error")) {
        return answer.at("/error/code").asString();
      }
      acknowledged.incrementAndGet();
    }
  }

  private int sequencerOfSite() {
    return Json.MAPPER
        .readTree(cluster.viewq("status --json").out())
        .get("groups")
        .valueStream()
        .mapToInt(it -> Integer.parseInt(it.get("sequencer").asString().substring(1)))
        .max()
        .orElseThrow();
  }

  /** Waits until the standby has all that was acknowledged before this call. */
  private void awaitCopied() throws Exception {
    long nanos = System.nanoTime();
    await(
        () -> {
          long sinceMillis = Duration.ofNanos(System.nanoTime() - nanos).toMillis();
          JsonNode standby = cluster.get(1, "/v1/standbys").at("/standbys/0");
          return standby.path("state").asString("").equals("current")
              && standby.path("lag_ms").asLong(Long.MAX_VALUE) < sinceMillis;
        });
  }
}
