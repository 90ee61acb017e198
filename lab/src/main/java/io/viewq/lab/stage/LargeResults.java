package io.viewq.lab.stage;

import static java.util.concurrent.CompletableFuture.runAsync;

import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.client.Zone;
import io.viewq.lab.load.Workload;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Gives each zone, in seconds, as many bytes of results as its devices would in minutes. Results
 * are stored and copied in blocks, so a few large ones weigh the same as many small ones.
 */
public final class LargeResults {
  /** What a result takes, apart from the payload that a third of them, the claims, repeat. */
  private static final int RESULT_BYTES = 36;

  /** More than a block, so that no two copies of it are compressed together. */
  private static final int PAYLOAD_BYTES = 128 << 10;

  private static final int CLAIMS_PER_SESSION = 50;
  private static final int SESSIONS_AT_ONCE = 128;

  private LargeResults() {}

  /** Stands in for that many of the workload's operations. */
  public static void add(ViewqClient client, Workload workload, long operations)
      throws IOException, InterruptedException {
    long bytes = operations * (RESULT_BYTES + workload.payloadBytes() / 3);
    try (ExecutorService threads = Executors.newFixedThreadPool(SESSIONS_AT_ONCE)) {
      List<Future<?>> sessions = new ArrayList<>();
      workload
          .devicesByZone()
          .forEach(
              (zone, devices) -> {
                long claims = bytes / PAYLOAD_BYTES * devices / workload.devices();
                for (long left = claims; left > 0; left -= CLAIMS_PER_SESSION) {
                  long count = Math.min(left, CLAIMS_PER_SESSION);
                  sessions.add(runAsync(() -> claimAgain(client.zone(zone), count), threads));
                }
              });
      try {
        for (Future<?> session : sessions) {
          Stage.await("the results that fill the window", session);
        }
      } finally {
        threads.shutdownNow();
      }
    }
  }

  private static void claimAgain(Zone zone, long times) {
    Session session = zone.openSession().run();
    String queue = "ballast-" + UUID.randomUUID();
    session
        .configure(
            Configure.newBuilder().setQueue(queue).setMaxAttempts(CLAIMS_PER_SESSION).build())
        .run();
    session.enqueue(queue, Bulk.payload(PAYLOAD_BYTES).toStringUtf8()).run();
    for (long i = 1; i <= times; i++) {
      ClaimedTask task = session.claim(queue).run().getFirst();
      (i < times ? session.requeue(task, Duration.ZERO) : session.complete(task)).run();
    }
  }
}
