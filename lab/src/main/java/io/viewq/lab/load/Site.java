package io.viewq.lab.load;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.viewq.admin.ClusterException;
import io.viewq.lab.check.Catalog;
import io.viewq.lab.check.Ledger;
import io.viewq.lab.check.Violations;
import io.viewq.lab.link.Connector;
import io.viewq.lab.link.Counts;
import io.viewq.lab.link.Link;
import io.viewq.lab.link.Operation;
import io.viewq.protocol.Limits;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lays a workload out on a cluster: its zones, devices and backlog.
 *
 * <p>Zones have the same names in every run, so that load falls on the same groups. Workers are
 * named for the run, and so are queues and locks unless the backlog has a name, so that runs can
 * follow or overlap each other on one cluster.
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
  // About half of the devices hold a task at any time, so that claims often meet a full aisle.
  private static final int DEVICES_PER_AISLE = 6;

  private final String run = Integer.toString(ThreadLocalRandom.current().nextInt(1 << 30), 36);
  private final Workload workload;
  private final Duration patience;
  private final List<Zone> zones = new ArrayList<>();
  private final List<Device> workers = new ArrayList<>();
  private final List<Device> parked = new ArrayList<>();
  private final List<Device> bystanders = new ArrayList<>();
  // The link of each zone's first device, which also loads and counts its queues.
  private final Map<Zone, Link> linksByZone = new HashMap<>();

  Site(Assignment assignment, Violations violations, Duration patience) {
    workload = assignment.workload();
    this.patience = patience;
    Instant start = Instant.now();
    for (ZoneShare share : assignment.shares()) {
      zones.add(
          layOut(share, new Ledger(share.zone(), start, assignment.finishedAreKept(), violations)));
    }
  }

  List<Zone> zones() {
    return zones;
  }

  List<Device> workers() {
    return workers;
  }

  List<Device> parked() {
    return parked;
  }

  /** Returns workers that are too far from the one that loads their zone to share its client. */
  List<Device> bystanders() {
    return bystanders;
  }

  /** Numbers the workers from 0, and the parked devices after them. */
  void connect(Connector connector) throws IOException, InterruptedException {
    Profile profile = workload.profile();
    List<Zone> homes = new ArrayList<>();
    zones.forEach(zone -> homes.addAll(Collections.nCopies(zone.share().devices(), zone)));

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

    SplittableRandom random = new SplittableRandom();
    int allWorkers = zones.stream().mapToInt(zone -> profile.workers(zone.share())).sum();
    for (Zone zone : zones) {
      for (int i = 0; i < zone.share().devices(); i++) {
        Link link = links.get(workers.size() + parked.size()).join();
        linksByZone.putIfAbsent(zone, link);
        boolean isParked = i >= profile.workers(zone.share());
        int number = isParked ? allWorkers + parked.size() : workers.size();
        Routine routine = new Routine(zone, workload, isParked, random.split());
        (isParked ? parked : workers).add(new Device(number, zone, link, routine));
        if (!isParked && 2 * i >= profile.workers(zone.share())) {
          bystanders.add(workers.getLast());
        }
      }
    }
    // Or the pacer would send each zone's operations in a burst.
    Collections.shuffle(workers, random);
    Collections.shuffle(bystanders, random);
    if (profile == Profile.AISLES) {
      setCapacities();
    }
  }

  /** Takes over the backlog of that name, if an earlier run has loaded it. */
  boolean inheritBacklog() throws IOException, InterruptedException {
    if (workload.backlogName() == null) {
      return false;
    }
    record Found(Zone zone, String queue, long backlog, CompletableFuture<Counts> counts) {}
    List<Found> queues = new ArrayList<>();
    Window window = new Window("read the queues' counts", REQUESTS_IN_FLIGHT, patience);
    for (Zone zone : zones) {
      for (int i = 0; i < zone.queues().size(); i++) {
        String queue = zone.queues().get(i);
        long backlog = zone.backlogOf(i);
        window.submit(
            () -> {
              queues.add(new Found(zone, queue, backlog, link(zone).count(queue)));
              return queues.getLast().counts();
            });
      }
    }
    window.awaitAll();
    if (queues.stream().allMatch(found -> found.counts().join().total() == 0)) {
      return false;
    }
    for (Found found : queues) {
      Counts counts = found.counts().join();
      if (counts.total() < found.backlog()) {
        throw new ClusterException(
            ("the queue %s in %s has had %,d tasks, and its share of the backlog is %,d. Either"
                    + " that was loaded with other options, or its loading broke off")
                .formatted(found.queue(), found.zone().name(), counts.total(), found.backlog()));
      }
      found.zone().ledger().inherit(found.queue(), counts, found.backlog());
    }
    return true;
  }

  void loadBacklog() throws IOException, InterruptedException {
    int batch = Math.min(BATCH_PAYLOAD_BYTES / workload.payloadBytes(), Limits.TASKS_PER_REQUEST);
    Window window =
        new Window("enqueue the backlog", BATCHES_IN_FLIGHT, patience.multipliedBy(BULK_PATIENCE));
    // The zones fill in step, or the busiest would be left to finish alone, with most groups idle.
    long rounds = zones.stream().mapToLong(zone -> batchesPerQueue(zone, batch)).max().orElse(0);
    long touchedNanos = System.nanoTime();
    for (long round = 0; round < rounds; round++) {
      if (System.nanoTime() - touchedNanos > LONGEST_IDLENESS.toNanos()) {
        touchedNanos = System.nanoTime();
        keepConnections();
      }
      for (Zone zone : zones) {
        long batches = batchesPerQueue(zone, batch);
        long sent = Math.ceilDiv(batches * round, rounds);
        if (sent == Math.ceilDiv(batches * (round + 1), rounds)) {
          continue;
        }
        for (int i = 0; i < zone.queues().size(); i++) {
          String queue = zone.queues().get(i);
          int count = Math.clamp(zone.backlogOf(i) - sent * batch, 0, batch);
          if (count > 0) {
            window.submit(() -> enqueue(zone, zone.ledger().issueBacklog(queue, count)));
          }
        }
      }
    }
    window.awaitAll();
  }

  /** Ends the long poll of each parked device by giving it a task. */
  void wakeParked() throws IOException, InterruptedException {
    Window window = new Window("wake the parked devices", REQUESTS_IN_FLIGHT, patience);
    Map<Zone, Long> waiting =
        parked.stream().filter(Device::isBusy).collect(groupingBy(Device::zone, counting()));
    for (Map.Entry<Zone, Long> entry : waiting.entrySet()) {
      Zone zone = entry.getKey();
      for (long left = entry.getValue(); left > 0; left--) {
        window.submit(() -> enqueue(zone, zone.ledger().issue(zone.trickle().queue(), 1)));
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

  private Zone layOut(ZoneShare share, Ledger ledger) {
    Profile profile = workload.profile();
    String slice = share.slice() == 0 ? "" : "s" + share.slice();
    double locked = workload.mix().locked();
    Catalog.Locks locks =
        switch (profile) {
          case SIMPLE ->
              new Catalog.Pool(
                  run + slice + share.zone() + "-",
                  1 + (int) (LOCKS_PER_HOLDER * locked * share.devices()));
          case WAREHOUSE, FLOOR -> new Catalog.Pallets();
          case AISLES -> aislesOf(share);
        };
    String prefix = requireNonNullElse(workload.backlogName(), run) + slice + "q";
    List<String> queues = IntStream.range(0, workload.queues()).mapToObj(i -> prefix + i).toList();
    queues.forEach(queue -> ledger.addQueue(queue, contents(locked, locks)));
    // A lock would keep a task from a parked device for a time that is not the cluster's doing.
    String trickle = run + slice + "trickle";
    ledger.addQueue(trickle, contents(0, locks));
    int parkedDevices = share.devices() - profile.workers(share);
    return new Zone(share, ledger, queues, new Trickle(trickle, ledger, parkedDevices));
  }

  private Catalog.Aisles aislesOf(ZoneShare share) {
    return new Catalog.Aisles(
        run + "s" + share.slice() + "-aisle-", Math.ceilDiv(share.devices(), DEVICES_PER_AISLE));
  }

  private void setCapacities() throws IOException, InterruptedException {
    Window window = new Window("set the aisles' capacities", REQUESTS_IN_FLIGHT, patience);
    for (Zone zone : zones) {
      Catalog.Aisles aisles = aislesOf(zone.share());
      for (int number = 0; number < aisles.count(); number++) {
        String aisle = aisles.name(number);
        window.submit(() -> link(zone).setCapacity(aisle, Catalog.Aisles.CAPACITY));
      }
    }
    window.awaitAll();
  }

  private Catalog.Contents contents(double locked, Catalog.Locks locks) {
    Profile profile = workload.profile();
    return new Catalog.Contents(
        workload.payloadBytes(),
        profile.priorities,
        profile.uuidShare,
        locked,
        locks,
        profile == Profile.FLOOR);
  }

  /**
   * Idle clients close their connections. Thousands in one process cannot all open them again when
   * the load begins: their handshakes time each other out, and never end.
   */
  private void keepConnections() throws IOException, InterruptedException {
    Window window = new Window("keep the devices connected", OPENINGS_IN_FLIGHT, patience);
    for (Device device : Stream.concat(workers.stream(), parked.stream()).toList()) {
      window.submit(device::read);
    }
    window.awaitAll();
  }

  private static long batchesPerQueue(Zone zone, int batch) {
    return Math.ceilDiv(zone.backlogOf(zone.queues().size() - 1), batch);
  }

  private CompletableFuture<?> enqueue(Zone zone, Operation.Enqueue tasks) {
    Ledger.Sent sent = zone.ledger().sending(tasks);
    return link(zone).send(tasks).thenAccept(answer -> zone.ledger().answered(sent, answer));
  }

  private Link link(Zone zone) {
    return requireNonNull(linksByZone.get(zone));
  }
}
