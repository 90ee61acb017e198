package io.viewq.lab.stage;

import com.google.protobuf.ByteString;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.lab.check.Catalog;
import io.viewq.lab.load.Workload;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.QueueInfo;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Fills a queue of its own in one zone through the Java client, in batches of the largest size. */
public final class Bulk {
  private static final int BATCHES_IN_FLIGHT = 32;
  private static final int BATCH_PAYLOAD_BYTES = 1 << 20;

  private final Session session;
  private final String queue = "bulk-" + UUID.randomUUID();
  private final int payloadBytes;

  public Bulk(ViewqClient client, String zone, Workload workload)
      throws IOException, InterruptedException {
    this(client, zone, workload.payloadBytes());
  }

  public Bulk(ViewqClient client, String zone, int payloadBytes)
      throws IOException, InterruptedException {
    session = Stage.await("a session", client.zone(zone).openSession().start());
    this.payloadBytes = payloadBytes;
  }

  public static ByteString payload(int bytes) {
    return ByteString.copyFrom(Catalog.payload(ThreadLocalRandom.current(), bytes));
  }

  public String queue() {
    return queue;
  }

  /** Enqueues tasks that are to be ready at the given time, and waits for the answers. */
  public void enqueue(int tasks, Instant due) throws IOException, InterruptedException {
    int batch = Math.min(BATCH_PAYLOAD_BYTES / payloadBytes, Limits.TASKS_PER_REQUEST);
    Queue<Future<?>> inFlight = new ArrayDeque<>();
    for (int left = tasks; left > 0 || !inFlight.isEmpty(); ) {
      if (left > 0 && inFlight.size() < BATCHES_IN_FLIGHT) {
        inFlight.add(start(Math.min(left, batch), due));
        left -= batch;
      } else {
        Stage.await("a batch of tasks", inFlight.remove());
      }
    }
  }

  /** Sends one batch. */
  public CompletableFuture<List<EnqueuedTask>> start(int tasks, Instant due) {
    long delayMillis = Math.max(0, Duration.between(Instant.now(), due).toMillis());
    NewTask.Builder task = NewTask.newBuilder().setDelayMs(delayMillis);
    List<NewTask> batch =
        Stream.generate(() -> task.setPayload(payload(payloadBytes)).build()).limit(tasks).toList();
    return session.enqueue(queue, batch).start();
  }

  public QueueInfo counts() throws IOException, InterruptedException {
    return Stage.await("a queue's counts", session.zone().queue(queue).start());
  }
}
