package io.viewq.lab.scenario;

import io.viewq.admin.local.Inspector;
import io.viewq.admin.local.LocalCluster;
import io.viewq.admin.local.LocalNode;
import io.viewq.client.ViewqClient;
import io.viewq.lab.link.Pipeline;
import io.viewq.lab.link.Pipelines;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.stage.Groups;
import io.viewq.lab.stage.LargeResults;
import io.viewq.lab.stage.Producer;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Setup;
import io.viewq.lab.stage.Stage;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * A node that holds 20 million tasks and a full window of results is wiped. Each group picks its
 * donor at random, so any other node is the donor of some; one is killed halfway.
 */
final class Rebuild implements Script {
  static final long TASKS = 20_000_000;

  private static final Duration LIMIT = Duration.ofMinutes(15);
  private static final int LONGEST_FAILOVER_MILLIS = 500;

  private record Original(Request.Builder request, Reply reply) {}

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    List<LocalNode> replicas = stage.groups().replicasOf(stage.groups().busiest());
    LocalNode wiped = replicas.getLast();
    LocalNode donor = replicas.get(1);
    Duration duration = stage.setup().duration();
    stage.trials(
        trial -> {
          try (Pipelines pipelines = new Pipelines(stage.credentials(), 1)) {
            List<Original> originals = enqueueInEachGroup(stage, pipelines.open(wiped.address()));
            fillWindow(stage); // This also drives the originals' results out of memory.
            Waits normal = stage.waitsDuring(() -> Thread.sleep(duration));
            long storeBytes = wiped.storeBytes("*");
            trial.kill(wiped);
            wiped.wipe();
            Waits meanwhile =
                stage.waitsDuring(() -> rebuild(stage, wiped, trial.harm(donor), storeBytes));
            score(stage, normal, meanwhile);
            replay(stage, originals, pipelines.open(wiped.address()));
          }
        });
  }

  /** Adds the results that the fleet has had no time for, and lets the stores come to rest. */
  private static void fillWindow(Stage stage) throws IOException, InterruptedException {
    Setup setup = stage.setup();
    long operations = LocalCluster.Shape.DEFAULT.retryWindow().toSeconds() * setup.rate();
    try (ViewqClient client = stage.cluster().client()) {
      LargeResults.add(client, setup.workload(), operations);
    }
    stage.gauge("operations that its results stand for").count(operations);
    Thread.sleep(setup.rest());
  }

  private static void rebuild(Stage stage, LocalNode wiped, LocalNode donor, long storeBytes)
      throws IOException, InterruptedException {
    Inspector inspector = stage.inspector();
    int groups = stage.cluster().config().groups();
    Instant start = Instant.now();
    wiped.start();
    Stage.await(
        "half of the rebuild",
        LIMIT,
        () ->
            2 * wiped.storeBytes("*") > storeBytes
                || 2 * inspector.countReadyGroups(wiped.address()) >= groups);
    donor.kill();
    int left = groups - inspector.countReadyGroups(wiped.address());
    Stage.await("the rebuild", LIMIT, () -> inspector.isReady(wiped.address()));
    double seconds = Duration.between(start, Instant.now()).toMillis() / 1e3;
    stage.gauge("votes again after, s").atMost(60).record(seconds);
    stage.gauge("its store before the wipe, MiB").count(storeBytes >> 20);
    stage.gauge("groups still to rebuild when the donor died").count(left);
  }

  private static void score(Stage stage, Waits normal, Waits meanwhile) {
    stage.gauge("normal p99, ms").record(normal.p99Millis());
    stage
        .gauge("p99 meanwhile, times normal")
        .atMost(2)
        .record(meanwhile.p99Millis() / normal.p99Millis());
    stage
        .gauge("longest wait meanwhile, ms")
        .atMost(LONGEST_FAILOVER_MILLIS)
        .record(meanwhile.longestMillis());
  }

  private static List<Original> enqueueInEachGroup(Stage stage, Pipeline pipeline)
      throws IOException, InterruptedException {
    Groups groups = stage.groups();
    List<Original> originals = new ArrayList<>();
    for (int group : groups.inUse()) {
      Producer producer = new Producer(pipeline, groups.zoneIn(group), stage.setup().workload());
      Request.Builder request = producer.enqueue();
      originals.add(new Original(request, producer.call(request)));
    }
    return originals;
  }

  private static void replay(Stage stage, List<Original> originals, Pipeline pipeline)
      throws IOException, InterruptedException {
    for (Original original : originals) {
      Reply again = Stage.await("a replay", pipeline.send(original.request()));
      stage.check(
          again.getReplayed()
              && again.getPosition() == original.reply().getPosition()
              && again.getEnqueued().equals(original.reply().getEnqueued()),
          "the rebuilt node did not replay a result in " + original.request().getZone());
    }
    stage.gauge("old results asked of it").count(originals.size());
  }
}
