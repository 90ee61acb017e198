package io.viewq.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.cli.Sample.Exchange;
import io.viewq.cli.SampleClient.Answer;
import io.viewq.cli.SampleClient.Question;
import io.viewq.protocol.Zones;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Has a release's own build write a {@link Sample} of three nodes, as a power cut left them. Each
 * has entries beyond its store, and one also has an entry that no other has. It runs only when
 * named:
 *
 * <pre>mvn -pl cli -am test -Dtest=ClusterSampleWriter -Drelease=VERSION -Dlauncher=PATH/viewq
 * </pre>
 */
@Tag("manual")
@Timeout(180)
class ClusterSampleWriter {
  private static final int GROUPS = 2;
  private static final int BACKLOG = 200;
  private static final String INIT_OPTIONS =
      "--groups %d --retry-window 876000h --keep-finished 876000h".formatted(GROUPS);

  private final String release = System.getProperty("release");
  private final Launcher build =
      Launcher.of(Path.of(System.getProperty("launcher")))
          .shortLived()
          .withJavaOptions("-Dviewq.logKiB=256");
  private final List<Question> reads = new ArrayList<>();
  private final List<Question> sequel = new ArrayList<>();
  private final List<Zone> zones = new ArrayList<>();

  @TempDir private Path scratch;
  private SampleClient client;

  @Test
  void write() throws Exception {
    Path zip = Sample.CLUSTER_SHELF.resolve(release + ".zip");
    assertThat(zip).doesNotExist();
    Sample sample = new Sample(Files.createDirectory(scratch.resolve("sample")));
    Path site = scratch.resolve("site");
    run("init %s %s --nodes %s".formatted(site, INIT_OPTIONS, Sample.addresses(release, 1, 3)));
    run(
        "init %s --for-restore %s --nodes %s"
            .formatted(sample.spareSite(), INIT_OPTIONS, Sample.addresses(release, 2, 3)));

    try (LocalCluster cluster = LocalCluster.open(build, site)) {
      client = new SampleClient(site, cluster.addresses().getFirst());
      cluster.start();
      for (int group = 0; group < GROUPS; group++) {
        zones.add(new Zone(group));
      }
      addAndWork("stored");
      new UpgradeSteps(cluster).restart(cluster.nodes().toArray(LocalNode[]::new));
      addAndWork("logged");
      run("backup %s --cluster %s".formatted(sample.backup(), site));
      List<Exchange> tasks = client.record(reads, 200);

      Question tail = zones.getFirst().next("enqueue", enqueue(Sample.UNCOMMITTED, 1));
      cutThePowerDuring(tail, cluster);
      sample.keep(cluster);

      cluster.start();
      sequel.add(tail);
      zones.forEach(Zone::finish);
      sequel.addAll(reads);
      sample.write(new Sample.Transcript(INIT_OPTIONS, tasks, client.record(sequel, 200)));
      for (LocalNode node : cluster.nodes()) {
        node.kill();
        node.forgetWitness();
      }
      client.close();
    }
    Files.createDirectories(Sample.CLUSTER_SHELF);
    sample.pack(zip);
  }

  private void addAndWork(String part) throws Exception {
    for (Zone zone : zones) {
      zone.addAndWork(part);
    }
  }

  private void cutThePowerDuring(Question write, LocalCluster cluster) throws Exception {
    LocalNode sequencer = cluster.sequencerOf(zones.getFirst().name);
    List<LocalNode> others = cluster.nodes().stream().filter(it -> it != sequencer).toList();
    try (SampleClient direct = new SampleClient(cluster.directory(), sequencer.address())) {
      direct.ask(reads.getFirst());
      for (LocalNode other : others) {
        other.pause();
      }
      FutureTask<Answer> answer = new FutureTask<>(() -> direct.ask(write));
      Thread.startVirtualThread(answer);
      Thread.sleep(500);
      cluster.nodes().forEach(LocalNode::kill);
    }
    for (LocalNode node : cluster.nodes()) {
      node.forgetWitness();
      assertThat(hasLogged(node, Sample.UNCOMMITTED)).as(node.name()).isEqualTo(node == sequencer);
    }
  }

  private static boolean hasLogged(LocalNode node, String text) throws IOException {
    try (Stream<Path> segments = Files.list(node.store().resolveSibling("log"))) {
      for (Path segment : segments.toList()) {
        if (Files.readString(segment, ISO_8859_1).contains(text)) {
          return true;
        }
      }
      return false;
    }
  }

  private void run(String line) throws Exception {
    Process command = build.viewq(line.split(" ", -1)).start();
    String said = new String(command.getInputStream().readAllBytes(), ISO_8859_1);
    assertThat(command.waitFor()).as(said).isZero();
  }

  private Answer succeed(Question question) throws Exception {
    Answer answer = client.ask(question);
    assertThat(answer.status()).as("%s: %s", question, answer).isEqualTo(200);
    return answer;
  }

  private static String enqueue(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                "{'id': '%s-%d', 'payload': %d, 'lock': '%s-%d'}"
                    .formatted(prefix, i, i, prefix, i / 2))
        .collect(Collectors.joining(",", "{'queue': 'pick', 'tasks': [", "]}"));
  }

  private final class Zone {
    final String name;
    private final String session;
    private final List<String> held = new ArrayList<>();
    private int lastSeq;

    Zone(int group) throws Exception {
      name =
          Stream.iterate(0, i -> i + 1)
              .map(i -> "wh" + i)
              .filter(zone -> Zones.groupOf(zone, GROUPS) == group)
              .findFirst()
              .orElseThrow();
      session =
          succeed(Question.post(path("sessions"), "boot", "{\"worker\": \"robot\"}"))
              .body()
              .path("session")
              .asString();
      write("configure", "{'queue': 'pick', 'lease_ms': 86400000}");
      reads.add(Question.get(path("queues/pick")));
    }

    /** Leaves one task done, one held with another behind its lock, and a backlog. */
    void addAndWork(String part) throws Exception {
      write("enqueue", enqueue(part, BACKLOG));
      write("complete", claim(part + "-0"));
      held.add(claim(part + "-2"));
      for (int task : List.of(0, 2, 3, BACKLOG - 1)) {
        reads.add(Question.get(path("tasks/%s-%d".formatted(part, task))));
      }
      reads.add(Question.get(path("locks/" + part + "-1")));
    }

    void finish() {
      held.forEach(task -> sequel.add(next("complete", task)));
    }

    /** Returns the body with which its holder names it. */
    private String claim(String task) throws Exception {
      JsonNode claimed = write("claim", "{'task': '%s'}".formatted(task));
      return "{'task': '%s', 'token': %d}".formatted(task, claimed.findValue("token").asLong());
    }

    /** Each write is retried later. */
    private JsonNode write(String verb, String body) throws Exception {
      sequel.add(next(verb, body));
      return succeed(sequel.getLast()).body();
    }

    Question next(String verb, String body) {
      return Question.post(path(verb), session + ":" + ++lastSeq, body.replace('\'', '"'));
    }

    private String path(String resource) {
      return "/v1/zones/" + name + "/" + resource;
    }
  }
}
