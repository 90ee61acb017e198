package io.viewq.lab.stage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.viewq.admin.connect.Credentials;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.NewTask;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Enqueues tasks in each of a site's groups, and notes when and where each was acknowledged. */
public final class AcknowledgedTasks implements AutoCloseable {
  private static final long INTERVAL_MILLIS = 20;

  /** One of them. */
  public record Task(String zone, int group, String id, long position, long answeredNanos) {}

  private final ViewqClient client;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Queue<Task> acknowledged = new ConcurrentLinkedQueue<>();
  private final AtomicLong lastNumber = new AtomicLong();

  /** Begins at once, in zones of its own. */
  public AcknowledgedTasks(Credentials credentials, List<String> nodes, Topology map, String site) {
    client = credentials.javaClient(nodes).build();
    ZoneTable zones = map.zones();
    for (int group : Standbys.groupsOf(map, site)) {
      String zone =
          IntStream.iterate(1, it -> it + 1)
              .mapToObj(it -> site + "-marked" + it)
              .filter(it -> zones.groupOf(it) == group)
              .findFirst()
              .orElseThrow();
      Session session = client.zone(zone).openSession().run();
      var _ =
          timer.scheduleAtFixedRate(
              () -> enqueue(session, group), 0, INTERVAL_MILLIS, MILLISECONDS);
    }
  }

  private void enqueue(Session session, int group) {
    String id = "marked" + lastNumber.incrementAndGet();
    NewTask task = NewTask.newBuilder().setId(id).setPayload(ByteString.copyFromUtf8("0")).build();
    var _ =
        session
            .enqueue("marked", List.of(task))
            .wholeReply()
            .start()
            .thenAccept(
                reply ->
                    acknowledged.add(
                        new Task(
                            session.zone().name(),
                            group,
                            id,
                            reply.getPosition(),
                            System.nanoTime())));
  }

  /** Gives up those that are unanswered, and returns the others. */
  public List<Task> stop() {
    close();
    return List.copyOf(acknowledged);
  }

  /** Returns those of the tasks that the cluster does not know, in their order. */
  public static List<Task> absent(List<Task> tasks, ViewqClient client)
      throws IOException, InterruptedException {
    List<CompletableFuture<Boolean>> asked =
        tasks.stream()
            .map(it -> client.zone(it.zone()).task(it.id()).start())
            .map(it -> it.thenApply(_ -> false).exceptionallyCompose(AcknowledgedTasks::ifAbsent))
            .toList();
    List<Task> absent = new ArrayList<>();
    for (int i = 0; i < tasks.size(); i++) {
      if (Stage.await("a task's state", asked.get(i))) {
        absent.add(tasks.get(i));
      }
    }
    return absent;
  }

  private static CompletableFuture<Boolean> ifAbsent(Throwable failure) {
    return failure.getCause() instanceof ViewqException it && it.code() == ErrorCode.TASK_NOT_FOUND
        ? CompletableFuture.completedFuture(true)
        : CompletableFuture.failedFuture(failure);
  }

  @Override
  public void close() {
    timer.shutdownNow();
    client.close();
  }
}
