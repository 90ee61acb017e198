package io.viewq.lab.scenario;

import com.google.protobuf.ByteString;
import io.viewq.client.Operation;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.lab.check.Catalog;
import io.viewq.lab.link.Operation.Verb;
import io.viewq.lab.measure.Figures.Waits;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.QueueInfo;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/**
 * In the busiest zone, a task with 100,000 dependants is completed, another is cancelled, and so is
 * the first of a chain of 100,000.
 */
final class Steps implements Script {
  private static final int TASKS = 100_000;
  private static final int LONGEST_CLAIM_MILLIS = 100;
  private static final Duration POLL = Duration.ofMillis(20);
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** The changed rows are written back after the last has changed, and that counts too. */
  private static final Duration AFTERMATH = Duration.ofSeconds(1);

  private record Shape(String name, boolean isChain, boolean isCancelled) {}

  private static final List<Shape> SHAPES =
      List.of(
          new Shape("dependants unblocked", false, false),
          new Shape("dependants cancelled", false, true),
          new Shape("chain cancelled", true, true));

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.startFleet();
    int group = stage.groups().busiest();
    stage.trials(
        _ -> {
          try (ViewqClient client = stage.cluster().client()) {
            Session session =
                Stage.await(
                    "a session", client.zone(stage.groups().zoneIn(group)).openSession().start());
            for (Shape shape : SHAPES) {
              measure(stage, group, session, shape);
            }
          }
        });
  }

  private static void measure(Stage stage, int group, Session session, Shape shape)
      throws IOException, InterruptedException {
    String queue = "steps-" + UUID.randomUUID();
    enqueue(stage, session, queue, shape);
    ClaimedTask first = await(session.claim(queue)).getFirst();
    Waits claims =
        stage.waitsDuring(
            sample -> sample.group() == group && sample.verb() == Verb.CLAIM,
            () -> {
              Instant start = Instant.now();
              if (shape.isCancelled()) {
                await(session.cancel(first.getId()));
                await(session.requeue(first));
              } else {
                await(session.complete(first));
              }
              QueueInfo counts = awaitNoneBlocked(session, queue, start.plus(PATIENCE));
              stage
                  .gauge(shape.name() + " after, ms")
                  .count(Duration.between(start, Instant.now()).toMillis());
              stage.check(
                  (shape.isCancelled() ? counts.getCancelled() - 1 : counts.getReady()) == TASKS,
                  "the outcome did not reach every dependant");
              Thread.sleep(AFTERMATH);
            });
    stage
        .gauge(shape.name() + ", the group's longest claim, ms")
        .atMost(LONGEST_CLAIM_MILLIS)
        .record(claims.longestMillis());
  }

  private static void enqueue(Stage stage, Session session, String queue, Shape shape)
      throws IOException, InterruptedException {
    int payloadBytes = stage.setup().workload().payloadBytes();
    int batchTasks = Math.min(Limits.REQUEST_BYTES / 4 / payloadBytes, Limits.TASKS_PER_REQUEST);
    List<NewTask> batch = new ArrayList<>();
    List<String> after = List.of();
    for (int n = 0; n <= TASKS; n++) {
      String id = UUID.randomUUID().toString();
      byte[] payload = Catalog.payload(ThreadLocalRandom.current(), payloadBytes);
      batch.add(
          NewTask.newBuilder()
              .setId(id)
              .addAllAfter(after)
              .setPayload(ByteString.copyFrom(payload))
              .build());
      after = n == 0 || shape.isChain() ? List.of(id) : after;
      if (batch.size() == batchTasks || n == TASKS) {
        await(session.enqueue(queue, batch));
        batch.clear();
      }
    }
  }

  private static QueueInfo awaitNoneBlocked(Session session, String queue, Instant deadline)
      throws IOException, InterruptedException {
    while (true) {
      QueueInfo counts = Stage.await("a queue's counts", session.zone().queue(queue).start());
      if (counts.getBlocked() == 0 || Instant.now().isAfter(deadline)) {
        return counts;
      }
      Thread.sleep(POLL);
    }
  }

  private static <T> T await(Operation<T> operation) throws IOException, InterruptedException {
    return Stage.await("an operation on a task with dependants", operation.start());
  }
}
