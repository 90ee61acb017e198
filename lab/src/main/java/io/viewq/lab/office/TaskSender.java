package io.viewq.lab.office;

import com.google.protobuf.ByteString;
import io.viewq.client.OutcomeUnknownException;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.protocol.wire.NewTask;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Enqueues tasks for one site's zones in turn, into a queue that nobody works off. It gives up on a
 * batch that takes long, and sends the same tasks as a new operation, as a program must whose link
 * may be down for longer than the retry window.
 */
public final class TaskSender {
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration DEADLINE = Duration.ofSeconds(5);
  private static final int LARGEST_BATCH = 1_000;

  /**
   * What became of the tasks.
   *
   * @param stored how many the cluster has in the end
   * @param doubts how many operations had an unknown outcome
   * @param longestMillis from first sending a batch to its confirmation
   */
  public record Result(long sent, long stored, long doubts, long longestMillis) {}

  private final String queue = "office-" + UUID.randomUUID();
  private final List<Session> sessions;
  private final ByteString payload;
  private long sent;
  private long doubts;
  private long longestMillis;

  public TaskSender(ViewqClient client, List<String> zones, ByteString payload) {
    List<CompletableFuture<Session>> openings =
        zones.stream().map(zone -> client.zone(zone).openSession().start()).toList();
    sessions = openings.stream().map(CompletableFuture::join).toList();
    this.payload = payload;
  }

  public Result sendUntil(Instant end, double tasksPerSecond) throws InterruptedException {
    Instant start = Instant.now();
    for (int batches = 0; Instant.now().isBefore(end); Thread.sleep(PAUSE)) {
      long due = (long) (tasksPerSecond * (double) start.until(Instant.now()).toMillis() / 1e3);
      if (due > sent) {
        send(sessions.get(batches++ % sessions.size()), Math.min(due - sent, LARGEST_BATCH));
      }
    }
    long stored = sessions.stream().mapToLong(it -> it.zone().queue(queue).run().getReady()).sum();
    return new Result(sent, stored, doubts, longestMillis);
  }

  private void send(Session session, long count) {
    List<NewTask> tasks =
        LongStream.range(sent, sent + count)
            .mapToObj(i -> NewTask.newBuilder().setId(queue + "-" + i).setPayload(payload).build())
            .toList();
    Instant start = Instant.now();
    while (!tryToEnqueue(session, tasks)) {
      doubts++;
    }
    sent += count;
    longestMillis = Math.max(longestMillis, start.until(Instant.now()).toMillis());
  }

  private boolean tryToEnqueue(Session session, List<NewTask> tasks) {
    try {
      session.enqueue(queue, tasks).deadline(DEADLINE).run();
      return true;
    } catch (OutcomeUnknownException _) {
      return false;
    }
  }
}
