package io.viewq.cli;

import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Json;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.protocol.testing.KnownIssue;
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
  private static final String SITES = "hq,hq,hq,wh01,wh01,wh01";
  private static final String UNDO = "standby promote wh01 --to=wh01 --yes --force";

  private final AtomicInteger acknowledged = new AtomicInteger();
  private int sequencer;
  private int[] followers = {};

  /** The first follower's disk is stale, the second's is lost, and the sequencer's has a tail. */
  private void loseTheSiteAndPromote(String sites) throws Exception {
    serve(sites.split(",", -1).length, "--groups=1", "--site-groups=1", "--sites=" + sites);
    succeed(cluster.viewq("standby add wh01 --at=hq --mbit=50"));
    awaitCopied();
    sequencer = sequencerOfSite();
    followers = IntStream.of(4, 5, 6).filter(it -> it != sequencer).toArray();
    cluster.crash(followers[0]);
    cluster.enqueue("wh01-a");
    acknowledged.incrementAndGet();
    awaitCopied();
    loseMajorityUnderLoad(followers[1]);
    cluster.crash(sequencer);
    succeed(cluster.viewq("standby promote wh01 --yes"));
    cluster.install(followers[1], cluster.files());
  }

  @Test
  @KnownIssue("a fenced replica has applied its whole log, so nothing can begin from less of it")
  void withTheHostLostTooOnlyAForcedUndoingTakesTheDiskAndItAppliesTheTail() throws Exception {
    loseTheSiteAndPromote(SITES + ",-,-,-"); // The directory must outlive hq.
    cluster.install(followers[0], cluster.files());
    cluster.start(4, 5, 6);
    awaitFencedCopyAt(sequencer);
    cluster.crash(1, 2, 3);

    Outcome unforced = cluster.viewq(UNDO.replace(" --force", ""));
    assertThat(unforced.exitCode()).as("%s", unforced).isEqualTo(ExitCode.REFUSED.number());
    assertThat(unforced.err()).contains("reported as aborted");
    succeed(cluster.viewq(UNDO));

    assertThat(cluster.readyIn("wh01-a", sequencer)).isGreaterThan(acknowledged.get());
  }

  @Test
  void neitherAStaleDiskNorADoubtfulTailIsTakenAndTheSiteGoesHomeByASwitch() throws Exception {
    loseTheSiteAndPromote(SITES);
    int ready = cluster.readyIn("wh01-a", 2);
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
    awaitFencedCopyAt(node);
    Outcome undoing = cluster.viewq(UNDO);
    assertThat(undoing.exitCode()).as("%s", undoing).isEqualTo(ExitCode.REFUSED.number());
    assertThat(undoing.err()).contains("most old disks");
  }

  private void awaitFencedCopyAt(int node) throws Exception {
    await(() -> !cluster.get(node, "/v1/node/report").path("copies").isEmpty());
  }

  /** Returns once the sequencer has ordered an enqueue that no follower has confirmed. */
  private void loseMajorityUnderLoad(int follower) throws Exception {
    while (true) {
      int before = acknowledged.get();
      List<Future<String>> errors = new ArrayList<>();
      try (ExecutorService producers = Executors.newCachedThreadPool()) {
        for (int i = 0; i < 8; i++) {
          errors.add(producers.submit(this::enqueueUntilRefused));
        }
        await(() -> acknowledged.get() > before + 16 || errors.stream().allMatch(Future::isDone));
        cluster.crash(follower);
      }
      if (errors.stream().map(Future::resultNow).anyMatch("outcome_unknown"::equals)) {
        return;
      }
      assertThat(acknowledged).as("%s", errors.getFirst().resultNow()).hasValueGreaterThan(before);
      cluster.start(follower);
      cluster.awaitReady();
    }
  }

  private String enqueueUntilRefused() throws Exception {
    while (true) {
      String body =
          "{\"queue\": \"pick\", \"tasks\": [{\"id\": \"%s\", \"payload\": 1}]}"
              .formatted(UUID.randomUUID());
      JsonNode answer = cluster.post(sequencer, "/v1/zones/wh01-a/enqueue", body);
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
        .filter(it -> it >= 4 && it <= 6)
        .findFirst()
        .orElseThrow();
  }

  /**
   * Waits until all keepers are current, and the standby has all that was acknowledged before this
   * call.
   */
  private void awaitCopied() throws Exception {
    long nanos = System.nanoTime();
    await(
        () -> {
          long sinceMillis = Duration.ofNanos(System.nanoTime() - nanos).toMillis();
          JsonNode standby = cluster.get(1, "/v1/standbys").at("/standbys/0");
          return standby
                      .path("keepers")
                      .valueStream()
                      .filter(it -> it.path("state").asString("").equals("current"))
                      .count()
                  == 3
              && standby.path("lag_ms").asLong(Long.MAX_VALUE) < sinceMillis;
        });
  }
}
