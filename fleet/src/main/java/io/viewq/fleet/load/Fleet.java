package io.viewq.fleet.load;

import static java.util.stream.Collectors.toMap;

import io.viewq.fleet.check.Violation.Kind;
import io.viewq.fleet.check.Violations;
import io.viewq.fleet.link.Connector;
import io.viewq.fleet.link.Counts;
import io.viewq.fleet.load.Shift.Pace;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;

/** Simulated devices at work on a cluster, with every answer checked. One thread directs it. */
public final class Fleet {
  private static final Duration POLL = Duration.ofMillis(5);

  /** Work that goes on until it is stopped. */
  public interface Load {
    /** Returns when each operation that was due has been answered, or patience has run out. */
    void stop() throws InterruptedException;
  }

  private final Violations violations = new Violations();
  private final Duration patience;
  private final Site site;
  private long unsent;

  /**
   * Opens each device's session and enqueues the backlog.
   *
   * @param patience how long to wait for an answer before calling it missing
   */
  public Fleet(Workload workload, Connector connector, Duration patience)
      throws IOException, InterruptedException {
    this.patience = patience;
    site = new Site(workload, violations, patience);
    site.connect(connector);
    site.preload();
  }

  /** Returns how many devices each zone has, which is its share of the load. */
  public Map<String, Integer> devicesByZone() {
    return site.zones().stream().collect(toMap(Zone::name, Zone::devices));
  }

  /** Starts an open loop. The observer is called on I/O threads, several at once. */
  public Load offer(double operationsPerSecond, Consumer<Exchange> observer) {
    return offer(operationsPerSecond, Duration.ZERO, observer);
  }

  /** The same in batches, which spares most wake-ups, and adds up to that much to each wait. */
  public Load offer(double operationsPerSecond, Duration batch, Consumer<Exchange> observer) {
    long periodNanos = (long) (site.devices().size() * 1e9 / operationsPerSecond);
    Shift shift = new Shift(Pace.SCHEDULED, periodNanos, observer);
    Pacer pacer = new Pacer(site.devices(), shift, operationsPerSecond, batch);
    pacer.start();
    return () -> {
      pacer.stop();
      if (!awaitIdle()) {
        unsent += site.devices().stream().mapToLong(Device::arrears).sum();
      }
      end(shift);
    };
  }

  /** Starts a closed loop, in which each device works as fast as it is answered. */
  public Load saturate(Consumer<Exchange> observer) {
    Shift shift = wakeAll(Pace.SATURATING, observer);
    return () -> end(shift);
  }

  /** Has the devices finish every task, which shows that each is really there. */
  public void drain() throws InterruptedException {
    Counts before;
    Counts after = tasks();
    // A device gives up when a lock hides the ready tasks, so it can take several rounds.
    do {
      before = after;
      Shift shift = wakeAll(Pace.DRAINING, _ -> {});
      awaitIdle();
      end(shift);
      after = tasks();
    } while (after.completed() > before.completed() && violations.count() == 0);
    if (after.completed() < after.total()) {
      violations.add(Kind.LOST_TASK, "claims find no more tasks, but the fleet has " + after);
    }
  }

  /** Compares the cluster's counts with the fleet's, and sums up. No load may be running. */
  public Verdict audit() throws InterruptedException {
    if (isIdle()) {
      try {
        site.compareCounts();
      } catch (IOException e) {
        violations.add(Kind.UNANSWERED, String.valueOf(e.getMessage()));
      }
    }
    return new Verdict(violations.count(), violations.first(), unsent, tasks());
  }

  private Shift wakeAll(Pace pace, Consumer<Exchange> observer) {
    Shift shift = new Shift(pace, 0, observer);
    site.devices().forEach(device -> device.due(shift, System.nanoTime()));
    return shift;
  }

  private void end(Shift shift) throws InterruptedException {
    shift.pace = Pace.OVER;
    if (!awaitIdle()) {
      long waiting = site.devices().stream().filter(Device::isBusy).count();
      violations.add(
          Kind.UNANSWERED,
          "%d operations had no answer after %d s".formatted(waiting, patience.toSeconds()));
    }
  }

  private boolean awaitIdle() throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!isIdle()) {
      if (System.nanoTime() - startNanos > patience.toNanos()) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }

  private boolean isIdle() {
    return site.devices().stream().noneMatch(Device::isBusy);
  }

  private Counts tasks() {
    return site.zones().stream()
        .flatMap(zone -> zone.ledger().expectedCounts().values().stream())
        .reduce(Counts.ZERO, Counts::plus);
  }
}
