package io.viewq.lab.load;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import io.viewq.lab.check.Violation.Kind;
import io.viewq.lab.check.Violations;
import io.viewq.lab.link.Connector;
import io.viewq.lab.link.Counts;
import io.viewq.lab.load.Shift.Pace;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Simulated devices at work on a cluster, with every answer checked. One thread directs it. */
public final class Fleet {
  private static final Duration POLL = Duration.ofMillis(5);
  private static final int DEVICES_PER_BYSTANDER = 50;
  // Each one's operations a second.
  private static final double BYSTANDER_RATE = 2;

  /** Work that goes on until it is stopped. */
  public interface Load {
    /** Returns when each operation that was due has been answered, or patience has run out. */
    void stop() throws InterruptedException;
  }

  private final Violations violations = new Violations();
  private final Assignment assignment;
  private final Duration patience;
  private final Site site;
  private long unsent;

  /**
   * Opens each device's session.
   *
   * @param patience how long to wait for an answer before calling it missing
   */
  public Fleet(Assignment assignment, Connector connector, Duration patience)
      throws IOException, InterruptedException {
    this.assignment = assignment;
    this.patience = patience;
    site = new Site(assignment, violations, patience);
    site.connect(connector);
  }

  /** Opens the sessions of a whole workload, and enqueues its backlog. */
  public Fleet(Workload workload, Connector connector, Duration patience)
      throws IOException, InterruptedException {
    this(
        new Assignment(workload, workload.shares(), /* finishedAreKept= */ true),
        connector,
        patience);
    loadBacklog(_ -> {});
  }

  /**
   * Enqueues the backlog, unless an earlier run has, and returns how long that took.
   *
   * @param observer hears of the few devices that work meanwhile
   */
  public Optional<Duration> loadBacklog(Consumer<Exchange> observer)
      throws IOException, InterruptedException {
    Optional<Duration> time =
        site.inheritBacklog() ? Optional.empty() : Optional.of(loadAmongBystanders(observer));
    site.zones().forEach(zone -> zone.ledger().backlogIsWhole());
    return time;
  }

  public long backlog() {
    return assignment.backlog();
  }

  /** Returns how many devices each zone has, which is its share of the load. */
  public Map<String, Integer> devicesByZone() {
    return assignment.shares().stream()
        .collect(toMap(ZoneShare::zone, ZoneShare::devices, Integer::sum));
  }

  /** Starts an open loop. The observer is called on I/O threads, several at once. */
  public Load offer(double operationsPerSecond, Consumer<Exchange> observer) {
    return offer(operationsPerSecond, Duration.ZERO, observer);
  }

  /** The same in batches, which spares most wake-ups, and adds up to that much to each wait. */
  public Load offer(double operationsPerSecond, Duration batch, Consumer<Exchange> observer) {
    return withParked(observer, schedule(site.workers(), operationsPerSecond, batch, observer));
  }

  /** Starts a closed loop, in which each device works as fast as it is answered. */
  public Load saturate(Consumer<Exchange> observer) {
    Shift shift = wake(site.workers(), Pace.SATURATING, observer);
    return withParked(observer, () -> end(shift, site.workers()));
  }

  /** Completes the tasks that devices hold, if later runs are to use the backlog again. */
  public void leaveBacklog() throws InterruptedException {
    if (assignment.workload().backlogName() != null && isIdle(all())) {
      workUntilIdle(Pace.FINISHING);
    }
  }

  /** Has the devices finish every task, which shows that each is really there. */
  public void drain() throws InterruptedException {
    Counts before;
    Counts after = tasks();
    // A device gives up when a lock hides the ready tasks, so it can take several rounds.
    do {
      before = after;
      workUntilIdle(Pace.DRAINING);
      after = tasks();
    } while (after.completed() > before.completed() && violations.count() == 0);
    if (after.completed() + after.cancelled() < after.total()) {
      violations.add(Kind.LOST_TASK, "claims find no more tasks, but the fleet has " + after);
    }
  }

  /** Compares the cluster's counts with the fleet's, and sums up. No load may be running. */
  public Verdict audit() throws InterruptedException {
    if (isIdle(all())) {
      try {
        site.compareCounts();
      } catch (IOException e) {
        violations.add(Kind.UNANSWERED, String.valueOf(e.getMessage()));
      }
    }
    return verdictSoFar();
  }

  /** Sums up the answers that have come, and asks the cluster nothing. */
  public Verdict verdictSoFar() {
    return new Verdict(violations.count(), violations.first(), unsent, tasks());
  }

  /** Returns what has become of the tasks, by the fleet's own records. */
  public Counts tasks() {
    return site.zones().stream()
        .flatMap(zone -> zone.ledger().expectedCounts().values().stream())
        .reduce(Counts.ZERO, Counts::plus);
  }

  private Duration loadAmongBystanders(Consumer<Exchange> observer)
      throws IOException, InterruptedException {
    int count = Math.ceilDiv(assignment.devices(), DEVICES_PER_BYSTANDER);
    List<Device> bystanders = site.bystanders().stream().limit(count).toList();
    Load meanwhile =
        bystanders.isEmpty()
            ? () -> {}
            : schedule(bystanders, bystanders.size() * BYSTANDER_RATE, Duration.ZERO, observer);
    long startNanos = System.nanoTime();
    try {
      site.loadBacklog();
      return Duration.ofNanos(System.nanoTime() - startNanos);
    } finally {
      meanwhile.stop();
    }
  }

  private Load schedule(
      List<Device> devices, double rate, Duration batch, Consumer<Exchange> observer) {
    Shift shift = new Shift(Pace.SCHEDULED, (long) (devices.size() * 1e9 / rate), observer);
    Pacer pacer = new Pacer(devices, shift, rate, batch);
    pacer.start();
    return () -> {
      pacer.stop();
      if (!awaitIdle(devices)) {
        unsent += devices.stream().mapToLong(Device::arrears).sum();
      }
      end(shift, devices);
    };
  }

  /** Has the parked devices wait for tasks for as long as the others work. */
  private Load withParked(Consumer<Exchange> observer, Load work) {
    List<Shift> shifts = new ArrayList<>();
    site.parked().stream()
        .collect(groupingBy(Device::zone))
        .forEach(
            (zone, devices) ->
                shifts.add(
                    wake(
                        devices,
                        Pace.SATURATING,
                        exchange -> zone.trickle().timed(exchange).ifPresent(observer))));
    return () -> {
      work.stop();
      shifts.forEach(shift -> shift.pace = Pace.OVER);
      try {
        site.wakeParked();
      } catch (IOException e) {
        violations.add(Kind.UNANSWERED, String.valueOf(e.getMessage()));
      }
      awaitAnswers(site.parked());
    };
  }

  private void workUntilIdle(Pace pace) throws InterruptedException {
    Shift shift = wake(all(), pace, _ -> {});
    awaitIdle(all());
    end(shift, all());
  }

  private static Shift wake(List<Device> devices, Pace pace, Consumer<Exchange> observer) {
    Shift shift = new Shift(pace, 0, observer);
    devices.forEach(device -> device.due(shift, System.nanoTime()));
    return shift;
  }

  private void end(Shift shift, List<Device> devices) throws InterruptedException {
    shift.pace = Pace.OVER;
    awaitAnswers(devices);
  }

  private void awaitAnswers(List<Device> devices) throws InterruptedException {
    if (!awaitIdle(devices)) {
      long waiting = devices.stream().filter(Device::isBusy).count();
      violations.add(
          Kind.UNANSWERED,
          "%d operations had no answer after %d s".formatted(waiting, patience.toSeconds()));
    }
  }

  private boolean awaitIdle(List<Device> devices) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!isIdle(devices)) {
      if (System.nanoTime() - startNanos > patience.toNanos()) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }

  private static boolean isIdle(List<Device> devices) {
    return devices.stream().noneMatch(Device::isBusy);
  }

  private List<Device> all() {
    return Stream.concat(site.workers().stream(), site.parked().stream()).toList();
  }
}
