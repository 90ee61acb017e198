package io.viewq.lab.scenario;

import com.google.protobuf.ByteString;
import io.viewq.client.Operation;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.lab.check.Catalog;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Recalled;
import io.viewq.protocol.wire.Where;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A wave of 50,000 tasks in the busiest zone is reprioritised, and another is recalled. Both wait
 * ahead of other tasks in a queue of their own, from which one device goes on claiming.
 */
final class Recall implements Script {
  private static final int TASKS = 50_000;
  private static final int LATEST_MILLIS = 2_000;
  private static final int PRIORITIES = 5;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    int group = stage.groups().busiest();
    int tasks = stage.setup().scaled(TASKS);
    stage.trials(
        _ -> {
          try (ViewqClient client = stage.cluster().client()) {
            Session session =
                Stage.await(
                    "a session", client.zone(stage.groups().zoneIn(group)).openSession().start());
            Session device = Stage.await("a session", session.zone().openSession().start());
            String queue = "waves-" + UUID.randomUUID();

            Where postponed = enqueue(stage, session, queue, tasks);
            Wave.scoreClaims(
                stage,
                group,
                stage.gauge("reprioritised after, ms").atMost(LATEST_MILLIS),
                () ->
                    stage.check(
                        await(session.reprioritizeAll(postponed, PRIORITIES)) == tasks,
                        "the update missed tasks"));

            Where recalled = enqueue(stage, session, queue, tasks);
            Wave.scoreClaims(
                stage,
                group,
                stage.gauge("recalled after, ms").atMost(LATEST_MILLIS),
                () -> {
                  Future<Recalled> recall = session.cancelAll(recalled).start();
                  claimBehind(stage, device, queue, recalled, recall);
                  stage.check(
                      Stage.await("the recall", recall).getCancelled() == tasks,
                      "the recall missed tasks");
                });
          }
        });
  }

  /** Claims as soon as the recall is seen to have begun. */
  private static void claimBehind(
      Stage stage, Session device, String queue, Where wave, Future<?> recall)
      throws IOException, InterruptedException {
    boolean hasBegun = false;
    while (!hasBegun && !recall.isDone()) {
      hasBegun =
          Stage.await("a tag's counts", device.zone().tag(wave.getTag()).start()).getReady() == 0;
    }
    Instant start = Instant.now();
    List<ClaimedTask> claimed = await(device.claim(queue));
    stage
        .gauge("a claim behind the recalled wave, ms")
        .count(Duration.between(start, Instant.now()).toMillis());
    stage.check(
        claimed.size() == 1 && !claimed.getFirst().getTag().equals(wave.getTag()),
        "a claim did not get the task behind the recalled wave");
  }

  /** Three tasks in ten have a lock, and half of the ids are UUIDs. */
  private static Where enqueue(Stage stage, Session session, String queue, int tasks)
      throws IOException, InterruptedException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    String tag = "wave-" + random.nextInt(Integer.MAX_VALUE);
    int payloadBytes = stage.setup().workload().payloadBytes();
    int batchTasks = Math.min(Limits.REQUEST_BYTES / 4 / payloadBytes, Limits.TASKS_PER_REQUEST);
    List<NewTask> batch = new ArrayList<>();
    for (int n = 1; n <= tasks; n++) {
      NewTask.Builder task =
          NewTask.newBuilder()
              .setId(n % 2 == 0 ? UUID.randomUUID().toString() : tag + "-" + n)
              .setTag(tag)
              .setPriority(random.nextInt(PRIORITIES))
              .setPayload(ByteString.copyFrom(Catalog.payload(random, payloadBytes)));
      batch.add((n % 10 < 3 ? task.setLock("pallet-" + task.getId()) : task).build());
      if (batch.size() == batchTasks || n == tasks) {
        await(session.enqueue(queue, batch));
        batch.clear();
      }
    }
    return Where.newBuilder().setTag(tag).build();
  }

  private static <T> T await(Operation<T> operation) throws IOException, InterruptedException {
    return Stage.await("an operation on a wave", operation.start());
  }
}
