package io.viewq.lab.scenario;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.admin.text.Json;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.topology.Fences;
import io.viewq.lab.cluster.MemoryDisks;
import io.viewq.lab.cluster.PrivateNetwork;
import io.viewq.lab.link.Counts;
import io.viewq.lab.load.ZoneShare;
import io.viewq.lab.stage.AcknowledgedTasks;
import io.viewq.lab.stage.AcknowledgedTasks.Task;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import io.viewq.protocol.wire.QueueInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/**
 * All nodes of a busy site are killed at once, and its standby is promoted. Tasks that were
 * acknowledged up to that moment show what is missing. The old nodes then return, and {@code gap}
 * must give back just those.
 */
final class StandbyLoss implements Script {
  static final long BACKLOG = 1_000_000;

  private static final int MOST_PROMOTION_SECONDS = 30;
  private static final int MOST_MISSING_MILLIS = 2_000;
  private static final int MOST_SECONDS_UNTIL_WORK = 120;
  private static final Duration LIMIT = Duration.ofMinutes(3);

  @Override
  public void prepare(LocalCluster cluster, PrivateNetwork network, MemoryDisks disks)
      throws IOException, InterruptedException {
    SiteWithStandby.join(cluster, network, List.of());
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    SiteWithStandby site = new SiteWithStandby(stage);
    site.startWithCurrentStandby(List.of());
    List<String> seeds = site.addresses().stream().map(Address::toString).toList();
    try (ViewqClient device = stage.credentials().javaClient(seeds).build();
        AcknowledgedTasks tasks =
            new AcknowledgedTasks(
                stage.credentials(), seeds, stage.cluster().reshaper().map(), site.name())) {
      String zone = stage.setup().workload().shares().getFirst().zone();
      var _ = device.zone(zone).queues().deadline(LIMIT).run();
      Thread.sleep(stage.setup().duration());

      stage.markTrial(System.currentTimeMillis());
      site.nodes().forEach(LocalNode::killWithoutWaiting);
      long lostNanos = System.nanoTime();
      Counts before = stage.abandonFleet();
      List<Task> acknowledged = tasks.stop();
      CompletableFuture<Double> found =
          device
              .zone(zone)
              .queues()
              .deadline(LIMIT)
              .start()
              .thenApply(_ -> SiteWithStandby.secondsSince(lostNanos));

      Map<Integer, Long> keptTo = promote(site, before);
      List<Task> missing = judgeLoss(stage, acknowledged, keptTo, lostNanos);
      stage
          .gauge("from the loss until a client of the site is answered, s")
          .atMost(MOST_SECONDS_UNTIL_WORK)
          .record(Stage.await("a client to find the promoted site", found));
      recoverGap(site, acknowledged, missing);
    }
  }

  /** Returns the position to which each group is said to be kept. */
  private static Map<Integer, Long> promote(SiteWithStandby site, Counts before)
      throws IOException, InterruptedException {
    Stage stage = site.stage();
    long startNanos = System.nanoTime();
    String report = site.viewq("standby", "promote", site.name(), "--yes", "--json");
    long tasks = 0;
    try (ViewqClient client = atOffice(site)) {
      for (ZoneShare share : stage.setup().workload().shares()) {
        for (QueueInfo it : client.zone(share.zone()).queues().deadline(LIMIT).run()) {
          tasks += it.getReady() + it.getDelayed() + it.getClaimed() + it.getOverdue();
          tasks += it.getDead() + it.getCompleted() + it.getCancelled();
        }
      }
    }
    stage
        .gauge("from promote until all zones are read, s")
        .atMost(MOST_PROMOTION_SECONDS)
        .record(SiteWithStandby.secondsSince(startNanos));
    stage.gauge("the fleet's tasks at the loss").count(before.total());
    stage.gauge("the fleet's tasks after the promotion").count(tasks);
    stage.check(
        Math.abs(before.total() - tasks)
            <= (long) stage.setup().rate() * MOST_MISSING_MILLIS / 1_000,
        "the promoted site lacks more of the fleet's tasks than it made in the last two seconds");
    return Json.MAPPER
        .readTree(report)
        .get("groups")
        .valueStream()
        .collect(toMap(it -> it.get("group").asInt(), it -> it.get("kept_to_position").asLong()));
  }

  /** Returns the tasks that are missing. */
  private static List<Task> judgeLoss(
      Stage stage, List<Task> acknowledged, Map<Integer, Long> keptTo, long lostNanos)
      throws IOException, InterruptedException {
    List<Task> missing = absent(new SiteWithStandby(stage), acknowledged);
    stage.check(
        missing.equals(
            acknowledged.stream()
                .filter(it -> it.position() > keptTo.getOrDefault(it.group(), 0L))
                .toList()),
        "the missing tasks are not just those after the reported positions");
    long firstNanos = missing.stream().mapToLong(Task::answeredNanos).min().orElse(lostNanos);
    stage
        .gauge("acknowledged work that is missing, ms")
        .atMost(MOST_MISSING_MILLIS)
        .record(Math.max(0, lostNanos - firstNanos) / 1e6);
    stage.gauge("marked tasks that were acknowledged").count(acknowledged.size());
    stage.gauge("marked tasks that are missing").count(missing.size());
    return missing;
  }

  private static void recoverGap(SiteWithStandby site, List<Task> acknowledged, List<Task> missing)
      throws IOException, InterruptedException {
    Stage stage = site.stage();
    long startNanos = System.nanoTime();
    for (LocalNode node : site.nodes()) {
      node.start();
    }
    Stage.await(
        "the old nodes to be fenced",
        LIMIT,
        () -> {
          var _ = stage.cluster().reshaper().isSettled(); // It reads the map.
          return !Fences.isUnfenced(stage.cluster().reshaper().map(), site.name());
        });
    stage
        .gauge("from the old nodes' start until fenced, s")
        .record(SiteWithStandby.secondsSince(startNanos));

    startNanos = System.nanoTime();
    Path export = stage.cluster().directory().resolve("gap");
    List<JsonNode> lines =
        site.viewq("standby", "gap", site.name(), "--json", "--export", export.toString())
            .lines()
            .map(Json.MAPPER::readTree)
            .toList();
    stage.gauge("gap, s").record(SiteWithStandby.secondsSince(startNanos));
    stage.gauge("events in the gap").count(lines.size() - 1L);
    Set<String> listed =
        lines.stream()
            .filter(it -> it.path("conflict").asString("").equals("missing"))
            .map(it -> it.at("/event/task").asString())
            .collect(toSet());
    stage.check(
        acknowledged.stream().filter(it -> listed.contains(it.id())).toList().equals(missing),
        "gap does not list just the missing tasks");

    var _ = site.viewq("import", export.resolve("ready.jsonl").toString());
    stage.check(absent(site, acknowledged).isEmpty(), "tasks are missing after the import");
    var _ = site.viewq("resume", "--site", site.name());
    var _ = site.viewq("standby", "discard", site.name(), "--yes");
  }

  private static List<Task> absent(SiteWithStandby site, List<Task> tasks)
      throws IOException, InterruptedException {
    site.stage().countChecked(tasks.size());
    try (ViewqClient client = atOffice(site)) {
      return AcknowledgedTasks.absent(tasks, client);
    }
  }

  private static ViewqClient atOffice(SiteWithStandby site) {
    List<String> seeds = site.office().stream().map(it -> it.address().toString()).toList();
    return site.stage().credentials().javaClient(seeds).build();
  }
}
