package io.viewq.fleet.driver;

import io.viewq.fleet.FleetException;
import io.viewq.fleet.cluster.Launcher;
import io.viewq.fleet.link.Access;
import io.viewq.fleet.load.Verdict;
import io.viewq.fleet.measure.Sample;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One fleet at work in several processes. Each has queues of its own, and checks their answers. */
public final class Drivers implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(20);

  private final List<DriverProcess> processes = new ArrayList<>();

  /** Starts the processes, and returns at once. The observer is called on a thread for each. */
  public void start(Launcher launcher, Order order, Consumer<Sample> observer) throws IOException {
    for (Order share : order.split(Access.socketsPerProcess())) {
      processes.add(new DriverProcess(launcher, share, observer));
    }
  }

  public int count() {
    return processes.size();
  }

  /** Waits for the backlog, however large. A driver ends by itself if its cluster stalls. */
  public void awaitPrepared() throws InterruptedException {
    while (processes.stream().anyMatch(DriverProcess::isPreparing)) {
      Thread.sleep(POLL);
    }
  }

  /** Returns once the observer has seen each operation that was due before the given time. */
  public void awaitAnswers(long dueNanos, Duration limit) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(limit);
    for (DriverProcess process : processes) {
      while (!process.hasAnsweredAllDueBefore(dueNanos)) {
        if (Instant.now().isAfter(deadline)) {
          throw new FleetException("some devices were not served in " + limit.toSeconds() + " s");
        }
        Thread.sleep(POLL);
      }
    }
  }

  /** Ends the load, and returns what all the drivers' checks found. */
  public Verdict stop() throws IOException, InterruptedException {
    for (DriverProcess process : processes) {
      process.dismiss();
    }
    Verdict all = Verdict.NONE;
    for (DriverProcess process : processes) {
      all = all.plus(process.awaitVerdict());
    }
    return all;
  }

  @Override
  public void close() {
    processes.forEach(DriverProcess::kill);
  }
}
