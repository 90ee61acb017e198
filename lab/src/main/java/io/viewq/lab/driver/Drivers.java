package io.viewq.lab.driver;

import io.viewq.admin.ClusterException;
import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.Usage;
import io.viewq.lab.link.Access;
import io.viewq.lab.load.Verdict;
import io.viewq.lab.measure.Loading;
import io.viewq.lab.measure.Sample;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One fleet at work in several processes. Each has zones of its own, and checks their answers. */
public final class Drivers implements Workforce {
  private static final Duration POLL = Duration.ofMillis(20);

  private final List<DriverProcess> processes = new ArrayList<>();

  @Override
  public void connect(Order order) throws IOException {
    for (Order share : order.split(Access.socketsPerProcess())) {
      processes.add(new DriverProcess(Launcher.current(), share));
    }
    for (DriverProcess process : processes) {
      process.awaitConnected();
    }
  }

  @Override
  public Loading load() throws IOException {
    for (DriverProcess process : processes) {
      process.load();
    }
    Loading all = Loading.NONE;
    for (DriverProcess process : processes) {
      all = all.plus(process.awaitLoaded());
    }
    return all;
  }

  @Override
  public void begin(Consumer<Sample> observer) throws IOException {
    for (DriverProcess process : processes) {
      process.begin(observer);
    }
  }

  @Override
  public Usage usage() throws IOException {
    Usage all = Usage.NONE;
    for (DriverProcess process : processes) {
      all = all.plus(process.usage());
    }
    return all;
  }

  public int count() {
    return processes.size();
  }

  /** Returns once the observer has seen each operation that was due before the given time. */
  public void awaitAnswers(long dueNanos, Duration limit) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(limit);
    for (DriverProcess process : processes) {
      while (!process.hasAnsweredAllDueBefore(dueNanos)) {
        if (Instant.now().isAfter(deadline)) {
          throw new ClusterException("some devices were not served in " + limit.toSeconds() + " s");
        }
        Thread.sleep(POLL);
      }
    }
  }

  /** Like {@link #stop}, for a fleet whose cluster is gone. That then gives the same verdict. */
  public Verdict abandon() throws IOException, InterruptedException {
    for (DriverProcess process : processes) {
      process.abandon();
    }
    return stop();
  }

  @Override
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
