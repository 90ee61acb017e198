package io.viewq.bench.wide;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.viewq.admin.local.Inspector;
import io.viewq.admin.local.LocalCluster;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Watches what a trial does to the rest of the cluster, by writing to other zones in turn. */
final class Bystander implements AutoCloseable {
  private static final String WRITE = "write";
  private static final int ZONES = 16;
  private static final Duration PAUSE = Duration.ofMillis(5);

  /**
   * The median and longest wait of the writes, in milliseconds, and how many views changed for each
   * reason.
   */
  record Sight(String waits, Map<String, Long> viewChanges) {
    @Override
    public String toString() {
      return "others waited %s ms; view changes: %s"
          .formatted(waits, viewChanges.isEmpty() ? "none" : viewChanges);
    }
  }

  private final LocalCluster cluster;
  private final ViewqClient client;
  private final Map<Integer, Inspector.View> views;
  private final Timings timings = new Timings();
  private final CompletableFuture<Void> writing;
  private volatile boolean isOver;

  /** Keeps out of the group of the given zone. */
  Bystander(LocalCluster cluster, String busyZone) throws InterruptedException {
    this.cluster = cluster;
    this.client = cluster.client();
    this.views = cluster.inspector().views();
    List<Session> sessions =
        IntStream.range(0, ZONES)
            .mapToObj(i -> "bystander-" + i)
            .filter(zone -> cluster.groupOf(zone) != cluster.groupOf(busyZone))
            .map(zone -> client.zone(zone).openSession().deadline(Site.PATIENCE).run())
            .toList();
    this.writing = CompletableFuture.runAsync(() -> write(sessions), Thread::startVirtualThread);
  }

  Sight finish() throws InterruptedException {
    isOver = true;
    writing.join();
    return new Sight(
        timings.describe(WRITE),
        cluster.inspector().changesSince(views).values().stream()
            .flatMap(List::stream)
            .collect(groupingBy(Inspector.ViewChange::reason, TreeMap::new, counting())));
  }

  @Override
  public void close() {
    isOver = true;
    client.close();
  }

  private void write(List<Session> sessions) {
    while (!isOver) {
      for (Session session : sessions) {
        long startNanos = System.nanoTime();
        var _ = session.claim(Plot.QUEUE).deadline(Site.PATIENCE).run();
        timings.add(WRITE, startNanos);
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }
}
