package io.viewq.cli;

import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.Sample.viewq;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.cli.Sample.Exchange;
import io.viewq.cli.SampleClient.Question;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Writes this version's {@link Sample} of sites, as a power cut left them. Node 1 has the
 * directory, and node 4 keeps the standbys of wh01 (node 2) and wh02 (node 3). The latter has been
 * promoted, and its old node, which has one task more, has not heard of that. It runs only when
 * named:
 *
 * <pre>mvn -pl cli -am test -Dtest=SiteSampleWriter -Drelease=VERSION</pre>
 */
@Tag("manual")
@Timeout(180)
class SiteSampleWriter {
  private static final String INIT_OPTIONS =
      "--replicas 1 --groups 1 --sites -,wh01,wh02,hq --site-groups 1"
          + " --retry-window 876000h --keep-finished 876000h --keep-events 876000h";

  private final String release = System.getProperty("release");

  @TempDir private Path scratch;

  @Test
  void write() throws Exception {
    assertThat(release).as("-Drelease").isNotBlank();
    Path zip = Sample.SITE_SHELF.resolve(release + ".zip");
    assertThat(zip).doesNotExist();
    Sample sample = new Sample(Files.createDirectory(scratch.resolve("sample")));
    Path site = scratch.resolve("site");
    viewq("init", site, INIT_OPTIONS, "--nodes", Sample.addresses(release, 3, 4));

    try (LocalCluster cluster = LocalCluster.open(Launcher.current().shortLived(), site);
        SampleClient client = new SampleClient(site, cluster.addresses().getFirst())) {
      cluster.start();
      List<Question> reads = new ArrayList<>();
      for (String name : List.of("wh01", "wh02")) {
        reads.addAll(fill(name + "-copied", site));
        viewq("standby add", name, "--at hq --mbit 8 --cluster", site);
        awaitCopied(client);
        reads.addAll(fill(name + "-followed", site));
      }
      viewq("zone move wh01-followed --cluster", site);
      List<Exchange> tasks = client.record(reads, 200);
      awaitCopied(client);

      cluster.node("n4").kill();
      viewq("enqueue wh02-copied late 1 --id missing --cluster", site);
      cluster.node("n3").kill();
      cluster.node("n4").start();
      await(() -> cluster.inspector().isReady(cluster.node("n4").address()));
      viewq("standby promote wh02 --yes --cluster", site);
      viewq("backup", sample.backup(), "--cluster", site);

      for (LocalNode node : cluster.nodes()) {
        node.kill();
        node.forgetWitness();
      }
      sample.keep(cluster);
      sample.write(new Sample.Transcript(INIT_OPTIONS, tasks, List.of()));
    }
    Files.createDirectories(Sample.SITE_SHELF);
    sample.pack(zip);
  }

  /** Leaves a task held and one behind it, and returns the reads that show them. */
  private static List<Question> fill(String zone, Path site) {
    viewq("configure", zone, "--lock aisle --capacity 2 --cluster", site);
    for (String id : List.of("held", "waiting")) {
      viewq("enqueue", zone, "pick 1 --lock pallet --lock aisle --id", id, "--cluster", site);
    }
    viewq("claim", zone, "pick --worker robot --lease 24h --cluster", site);
    return Stream.of("tasks/held", "tasks/waiting", "locks/aisle", "queues/pick")
        .map(resource -> Question.get("/v1/zones/" + zone + "/" + resource))
        .toList();
  }

  /** Waits until the standbys have all that was acknowledged before this call. */
  private static void awaitCopied(SampleClient client) throws Exception {
    long nanos = System.nanoTime();
    await(
        () -> {
          long sinceMillis = Duration.ofNanos(System.nanoTime() - nanos).toMillis();
          return standbys(client)
              .allMatch(
                  it ->
                      it.path("state").asString().equals("current")
                          && it.get("lag_ms").asLong() < sinceMillis);
        });
  }

  private static Stream<JsonNode> standbys(SampleClient client) throws Exception {
    return client.ask(Question.get("/v1/standbys")).body().required("standbys").valueStream();
  }
}
