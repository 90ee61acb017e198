package io.viewq.fleet.load;

import static java.util.Objects.requireNonNull;

import io.viewq.fleet.check.Catalog;
import io.viewq.fleet.check.Ledger;
import io.viewq.fleet.check.Violations;
import io.viewq.fleet.link.Connector;
import io.viewq.fleet.link.Link;
import io.viewq.fleet.link.Operation;
import io.viewq.protocol.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Lays a workload out on a cluster: its zones, devices and backlog.
 *
 * <p>Zones have the same names in every run, so that load falls on the same groups. Queues, locks
 * and workers are named for the run, so that runs can follow or overlap each other on one cluster.
 */
final class Site {
  private static final int REQUESTS_IN_FLIGHT = 512;
  // Each may take two handshakes, and a client that waits long for those dials more nodes.
  private static final int OPENINGS_IN_FLIGHT = 32;
  private static final int BATCHES_IN_FLIGHT = 32;
  // A busy group serves batches last, and refuses them in no particular order.
  private static final int BULK_PATIENCE = 4;
  private static final int BATCH_PAYLOAD_BYTES = 1 << 20;
  // Well within the ten minutes for which a Java client keeps unused connections.
  private static final Duration LONGEST_IDLENESS = Duration.ofMinutes(4);
  // Few enough that claims often meet a held lock, and enough that locked tasks do not pile up.
  private static final int LOCKS_PER_HOLDER = 2;

  private final String run = Integer.toString(ThreadLocalRandom.current().nextInt(1 << 30), 36);
  private final Workload workload;
  private final Duration patience;
  private final List<Zone> zones = new ArrayList<>();
  private final List<Device> devices = new ArrayList<>();
  private final Map<String, Link> linksByZone = new HashMap<>();

  Site(Workload workload, Violations violations, Duration patience) {
    this.workload = workload;
    this.patience = patience;
    List<String> queues =
        IntStream.range(0, workload.queues()).mapToObj(i -> run + "q" + i).toList();
    double locked = workload.mix().locked();
    for (Map.Entry<String, Integer> share : workload.devicesByZone().entrySet()) {
      String name = share.getKey();
      int count = share.getValue();
      int locks = 1 + (int) (LOCKS_PER_HOLDER * locked * count);
      Catalog catalog = new Catalog(run + name + "-", workload.payloadBytes(), locked, locks);
      zones.add(new Zone(name, new Ledger(name, catalog, violations), queues, count));
    }
  }

  List<Zone> zones() {
    return zones;
  }

  List<Device> devices() {
    return devices;
  }

  void connect(Connector connector) throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom(0);
    List<Zone> homes = new ArrayList<>();
    zones.forEach(zone -> homes.addAll(Collections.nCopies(zone.devices(), zone)));

    List<CompletableFuture<Link>> links = new ArrayList<>();
    Window window = new Window("open sessions", OPENINGS_IN_FLIGHT, patience);
    for (Zone zone : homes) {
      window.submit(
          () -> {
            links.add(connector.open(zone.name(), run + "-device-" + links.size()));
            return links.getLast();
          });
    }
    window.awaitAll();

    for (Zone zone : homes) {
      Link link = links.get(devices.size()).join();
      Routine routine = new Routine(zone.ledger(), zone.queues(), workload.mix(), random.split());
      linksByZone.putIfAbsent(zone.name(), link);
      devices.add(new Device(devices.size(), zone, link, routine));
    }
    // Or the pacer would send each zone's operations in a burst.
    Collections.shuffle(devices, random);
  }

  void preload() throws IOException, InterruptedException {
    int batch = Math.min(BATCH_PAYLOAD_BYTES / workload.payloadBytes(), Limits.TASKS_PER_REQUEST);
    Window window =
        new Window("enqueue the backlog", BATCHES_IN_FLIGHT, patience.multipliedBy(BULK_PATIENCE));
    // The zones fill in step, or the busiest would be left to finish alone, with most groups idle.
    long rounds =
        Math.ceilDiv(zones.stream().mapToLong(this::backlogPerQueue).max().orElse(0), batch);
    long[] loaded = new long[zones.size()];
    long touchedNanos = System.nanoTime();
    for (long round = 1; round <= rounds; round++) {
      if (System.nanoTime() - touchedNanos > LONGEST_IDLENESS.toNanos()) {
        touchedNanos = System.nanoTime();
        keepConnections();
      }
      for (int i = 0; i < zones.size(); i++) {
        Zone zone = zones.get(i);
        long backlog = backlogPerQueue(zone);
        if (loaded[i] < backlog * round / rounds) {
          int count = (int) Math.min(backlog - loaded[i], batch);
          loaded[i] += count;
          for (String queue : zone.queues()) {
            window.submit(() -> enqueue(zone, zone.ledger().issue(queue, count)));
          }
        }
      }
    }
    window.awaitAll();
  }

  void compareCounts() throws IOException, InterruptedException {
    Window window = new Window("read the queues' counts", REQUESTS_IN_FLIGHT, patience);
    for (Zone zone : zones) {
      Ledger ledger = zone.ledger();
      for (String queue : ledger.expectedCounts().keySet()) {
        window.submit(
            () -> link(zone).count(queue).thenAccept(counts -> ledger.counted(queue, counts)));
      }
    }
    window.awaitAll();
  }

  /**
   * Idle clients close their connections. Thousands in one process cannot all open them again when
   * the load begins: their handshakes time each other out, and never end.
   */
  private void keepConnections() throws IOException, InterruptedException {
    Window window = new Window("keep the devices connected", OPENINGS_IN_FLIGHT, patience);
    for (Device device : devices) {
      window.submit(device::read);
    }
    window.awaitAll();
  }

  private long backlogPerQueue(Zone zone) {
    double share = (double) zone.devices() / workload.devices() / workload.queues();
    return Math.round(workload.backlog() * share);
  }

  private CompletableFuture<?> enqueue(Zone zone, Operation.Enqueue tasks) {
    Ledger.Sent sent = zone.ledger().sending(tasks);
    return link(zone).send(tasks).thenAccept(answer -> zone.ledger().answered(sent, answer));
  }

  private Link link(Zone zone) {
    return requireNonNull(linksByZone.get(zone.name()));
  }
}
