package io.viewq.cli;

import static io.viewq.cli.InProcessCluster.await;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.Directories;
import io.viewq.admin.ExitCode;
import io.viewq.admin.nodes.Nodes;
import io.viewq.admin.text.Json;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.Topology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** What {@code standby gap} finds. Node 1 has the directory, and node 2 keeps wh01's standby. */
@Tag("slow")
@Timeout(120)
class GapTest extends InProcessClusterScenario {
  @Test
  void everyDifferenceIsAConflictAndMendingThemLeavesNone() throws Exception {
    serve(3, "--replicas=1", "--groups=1", "--site-groups=1", "--sites=-,hq,wh01");
    enqueue("pick --reply-to=replies", "pack --after=pick", "given-back", "urgent");
    String pick = claim("pick");
    String givenBack = claim("given-back");
    viewq("configure wh01 --lock=lift --capacity=3");
    viewq("configure wh01 --lock=ramp --capacity=2");
    addStandby();
    cluster.crash(2);
    enqueue("rest", "done", "withdrawn", "recalled", "later --delay=2h");
    enqueue("ship --after=rest", "label --after=rest");
    viewq("update wh01 pack --add-after=rest");
    viewq("update wh01 ship --add-after=label");
    viewq("update wh01 urgent --priority=-5");
    viewq("complete wh01 pick " + pick);
    viewq("requeue wh01 given-back --delay=1h " + givenBack);
    viewq("complete wh01 done " + claim("done"));
    viewq("cancel wh01 withdrawn");
    claim("recalled");
    viewq("cancel wh01 recalled");
    viewq("configure wh01 charge --paused=true");
    viewq("configure wh01 --lock=aisle --capacity=0");
    viewq("configure wh01 --lock=lift --capacity=1");
    loseAndPromote(3);
    startAndAwaitFence(3);

    Path export = Files.createDirectory(scratch.resolve("gap"));
    String lines = viewq("standby gap wh01 --json --export=" + export);

    assertThat(conflictsIn(lines))
        .containsExactlyInAnyOrder(
            "pick completed",
            "pack changed {\"after\":[\"rest\"]}",
            "urgent changed {\"priority\":-5}",
            "given-back changed {\"state\":\"delayed\",\"due_at_ms\":T}",
            "charge settings {\"paused\":true}",
            "aisle settings {\"capacity\":0}",
            "lift settings {\"capacity\":1}",
            "rest missing",
            "later missing",
            "ship missing",
            "label missing",
            "recalled missing",
            "recalled held",
            "recalled stopped",
            "done finished",
            "withdrawn finished");
    assertThat(idsIn(export, "ready")).as("without the reply").containsExactly("rest");
    assertThat(idsIn(export, "blocked")).containsExactly("label", "ship");
    assertThat(idsIn(export, "recalled")).containsExactly("recalled");
    assertThat(linesIn(export, "delayed").getFirst().get("delay_ms").asLong())
        .isBetween(Duration.ofMinutes(115).toMillis(), Duration.ofHours(2).toMillis());
    assertThat(Files.getPosixFilePermissions(export.resolve("ready.jsonl")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));

    for (String kind : List.of("ready", "blocked", "finished")) {
      viewq("import --reopen-cancelled " + export.resolve(kind + ".jsonl"));
    }
    viewq("update wh01 pack --add-after=rest");
    viewq("update wh01 urgent --priority=-5");
    viewq("configure wh01 charge --paused=true");
    viewq("configure wh01 --lock=aisle --capacity=0");
    viewq("configure wh01 --lock=lift --capacity=1");
    viewq("release wh01 given-back --if-holder=given-back");
    viewq("cancel wh01 given-back");
    viewq("cancel wh01 withdrawn");
    JsonNode holder = Json.MAPPER.readTree(viewq("worker wh01 pick --json"));
    viewq("complete wh01 pick " + holder.at("/held/0/token").asString());
    viewq("resume --site=wh01");
    viewq("complete wh01 done " + claim("done"));

    assertThat(conflictsIn(viewq("standby gap wh01 --json")))
        .allMatch(it -> it.startsWith("recalled ") || it.equals("later missing"));
    assertThat(cluster.viewq("enqueue wh01 pick 0 --id=done").exitCode())
        .isEqualTo(ExitCode.REFUSED.number());
    Outcome again = cluster.viewq("standby gap wh01 --export=" + export);
    assertThat(again.exitCode()).isEqualTo(ExitCode.USAGE.number());
    assertThat(again.err()).contains("ready.jsonl has other tasks");
  }

  @Test
  void tasksAreFoundWithoutTheirEventsAndALostDiskOfAnOldSplitIsADoubt() throws Exception {
    serve(
        4,
        "--replicas=1",
        "--groups=1",
        "--site-groups=1",
        "--sites=-,hq,wh01,wh01",
        "--keep-events=1s");
    enqueue("kept", "urgent", "withdrawn");
    long enqueuedNanos = System.nanoTime();
    cluster.enqueue("wh01-freezer");
    viewq("zone move wh01-freezer");
    viewq("cluster wait");
    // Only a task from before COMPLETE-AT is listed as ended, and that errs early by as long as the
    // keeper takes to answer.
    await(() -> System.nanoTime() - enqueuedNanos > Nodes.TIMEOUT.multipliedBy(2).toNanos());
    addStandby();
    // The keeper's note of that time is on its disk once a later entry is.
    enqueue("also-kept");
    awaitCopied();
    Topology map = cluster.mapAt(1);
    int parent = map.replicasOf(map.zones().groupOf("wh01")).getFirst().number();
    int child = map.replicasOf(map.zones().groupOf("wh01-freezer")).getFirst().number();
    assertThat(child).isNotEqualTo(parent);
    cluster.crash(2);
    Path many = scratch.resolve("many.jsonl");
    Files.write(
        many,
        IntStream.range(0, 1_500)
            .mapToObj(
                it -> "{\"id\": \"t%d\", \"queue\": \"q%d\", \"payload\": 0}".formatted(it, it % 2))
            .toList());
    viewq("import --zone=wh01 --trust-names " + many);
    viewq("update wh01 urgent --priority=-5");
    viewq("cancel wh01 withdrawn");
    cluster.enqueue("wh01-freezer");
    await(() -> cluster.get(parent, "/v1/zones/wh01/events").get("events").isEmpty());
    cluster.crash(child);
    Directories.delete(cluster.data(child));
    loseAndPromote(parent);
    startAndAwaitFence(parent, child);

    Path export = scratch.resolve("gap");
    Outcome gap = cluster.viewq("standby gap wh01 --json --export=" + export);

    assertThat(gap.exitCode()).isEqualTo(ExitCode.UNAVAILABLE.number());
    assertThat(gap.err()).contains("have expired", "no old disk was read");
    assertThat(idsIn(export, "ready")).hasSize(1_500).doesNotHaveDuplicates();
    assertThat(conflictsIn(gap.out()))
        .hasSize(1_502)
        .contains("withdrawn ended", "urgent changed {\"priority\":-5}");
  }

  @Test
  void theManualsFilterKeepsEachPayloadByteForByte() throws Exception {
    String head = "{\"zone\":\"wh01\",\"id\":\",\\\"state\\\":{}\"";
    String state = ",\"state\":{\"name\":\"claimed\",\"reason\":\"} \\\" \\\\\",\"due_at_ms\":1}";
    String payload = ",\"payload\":{\"sscc\": 106141412345678908, \"kg\":1.10,\"state\":{}}}";
    for (String page : List.of("losing-a-site.md", "recovery.md")) {
      Path directory = Files.createDirectory(scratch.resolve(page));
      for (String kind : List.of("delayed", "claimed", "overdue")) {
        Files.write(directory.resolve(kind + ".jsonl"), List.of(head + state + payload));
        Files.write(
            directory.resolve("tasks-2-" + kind + ".jsonl"), List.of(head + state + payload));
      }
      String filter =
          Files.readAllLines(Path.of("..", "docs", "operating", page)).stream()
              .filter(it -> it.contains("> checked.jsonl"))
              .findFirst()
              .orElseThrow();

      new ProcessBuilder("sh", "-c", filter).directory(directory.toFile()).start().waitFor();

      assertThat(Files.readAllLines(directory.resolve("checked.jsonl")))
          .containsExactly(head + payload, head + payload, head + payload);
    }
  }

  @Test
  void aReplyThatTheProducerHasTakenInTheGapIsAConflictAndItsRepeatCanBeCancelled()
      throws Exception {
    serve(3, "--replicas=1", "--groups=1", "--site-groups=1", "--sites=-,hq,wh01");
    enqueue("pick --reply-to=replies");
    String pick = claim("pick");
    addStandby();
    cluster.crash(2);
    viewq("complete wh01 pick " + pick);
    JsonNode reply = Json.MAPPER.readTree(viewq("claim wh01 replies --json")).at("/tasks/0");
    viewq("complete wh01 %s %s".formatted(reply.get("id").asString(), reply.get("token")));
    loseAndPromote(3);
    startAndAwaitFence(3);

    assertThat(conflictsIn(viewq("standby gap wh01 --json")))
        .containsExactly("pick completed", "pick replied {\"reply_to\":\"replies\"}");
    viewq("configure wh01 replies --paused=true");
    JsonNode holder = Json.MAPPER.readTree(viewq("worker wh01 pick --json"));
    viewq("complete wh01 pick " + holder.at("/held/0/token").asString());

    JsonNode repeat =
        cluster.get(2, "/v1/zones/wh01/queues/replies/tasks?state=ready").at("/tasks/0");
    assertThat(repeat.at("/payload/task").asString()).isEqualTo("pick");
    viewq("cancel wh01 " + repeat.get("id").asString());
    viewq("configure wh01 replies --paused=false");

    assertThat(cluster.get(2, "/v1/zones/wh01/queues/replies").get("ready").asInt()).isZero();
    assertThat(conflictsIn(viewq("standby gap wh01 --json"))).isEmpty();
  }

  private void loseAndPromote(int node) throws Exception {
    cluster.crash(node);
    cluster.start(2);
    await(
        () ->
            cluster
                    .get(2, "/v1/node/report")
                    .path("copies")
                    .valueStream()
                    .filter(it -> it.get("position").asLong() > 0)
                    .count()
                == cluster.mapAt(1).splits().size() + 1);
    viewq("standby promote wh01 --yes");
  }

  private void startAndAwaitFence(int... nodes) throws Exception {
    cluster.start(nodes);
    await(() -> !Fences.isUnfenced(cluster.mapAt(1), "wh01"));
  }

  private static List<String> conflictsIn(String lines) {
    return lines
        .lines()
        .map(Json.MAPPER::readTree)
        .filter(it -> it.has("conflict"))
        .map(
            it ->
                "%s %s %s"
                    .formatted(
                        it.get(it.has("task") ? "task" : it.has("lock") ? "lock" : "queue")
                            .asString(),
                        it.get("conflict").asString(),
                        it.path("there")))
        .map(it -> it.replaceAll("\\d{13}", "T").strip())
        .toList();
  }

  private static List<JsonNode> linesIn(Path export, String kind) throws Exception {
    return Files.readAllLines(export.resolve(kind + ".jsonl")).stream()
        .map(Json.MAPPER::readTree)
        .toList();
  }

  private static List<String> idsIn(Path export, String kind) throws Exception {
    return linesIn(export, kind).stream().map(it -> it.get("id").asString()).toList();
  }

  private void enqueue(String... idsWithOptions) {
    for (String task : idsWithOptions) {
      viewq("enqueue wh01 pick 0 --id=" + task);
    }
  }

  /** The worker has the task's name. */
  private String claim(String task) {
    return Json.MAPPER
        .readTree(viewq("claim wh01 --task=%s --worker=%1$s --json".formatted(task)))
        .at("/tasks/0/token")
        .asString();
  }

  private void addStandby() throws Exception {
    viewq("standby add wh01 --at=hq --mbit=8");
    awaitCopied();
  }

  /** Waits until the standby has all that was acknowledged before this call. */
  private void awaitCopied() throws Exception {
    long nanos = System.nanoTime();
    await(
        () -> {
          long sinceMillis = Duration.ofNanos(System.nanoTime() - nanos).toMillis();
          JsonNode standby = cluster.get(1, "/v1/standbys").path("standbys").path(0);
          return standby.path("state").asString("").equals("current")
              && standby.get("lag_ms").asLong() < sinceMillis;
        });
  }

  private String viewq(String line) {
    return succeed(cluster.viewq(line)).out();
  }
}
