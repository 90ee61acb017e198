package io.viewq.lab.measure;

import io.viewq.lab.link.Operation.Verb;
import io.viewq.lab.load.Fleet;
import io.viewq.lab.measure.Figures.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.HdrHistogram.Histogram;

/**
 * How the backlog came to be there.
 *
 * @param enqueued tasks; none if an earlier run had loaded them
 * @param ready the tasks that were ready when the devices started
 * @param bystanders the claims of a few devices that worked meanwhile
 */
public record Loading(
    long enqueued, double seconds, double tasksPerSecond, long ready, Minute bystanders) {
  public static final Loading NONE = new Loading(0, 0, 0, 0, Minute.of(0, Waits.histogram()));

  /** Has a fleet load its backlog, or take over that of an earlier run. */
  public static Loading of(Fleet fleet) throws IOException, InterruptedException {
    Histogram claimMicros = Waits.histogram();
    long startMillis = System.currentTimeMillis();
    Optional<Duration> time =
        fleet.loadBacklog(
            exchange -> {
              if (exchange.operation().verb() == Verb.CLAIM) {
                synchronized (claimMicros) {
                  claimMicros.recordValue(exchange.waitNanos() / 1_000);
                }
              }
            });
    return of(
        time.isPresent() ? fleet.backlog() : 0,
        time.orElse(Duration.ZERO).toNanos() / 1e9,
        fleet.tasks().ready(),
        Minute.of(startMillis, claimMicros));
  }

  /** Adds a loading that went on at the same time. */
  public Loading plus(Loading other) {
    long startMillis = Math.max(bystanders.startMillis(), other.bystanders.startMillis());
    return of(
        enqueued + other.enqueued,
        Math.max(seconds, other.seconds),
        ready + other.ready,
        Minute.of(startMillis, Minute.sum(List.of(bystanders, other.bystanders))));
  }

  private static Loading of(long enqueued, double seconds, long ready, Minute bystanders) {
    return new Loading(
        enqueued, seconds, enqueued == 0 ? 0 : enqueued / seconds, ready, bystanders);
  }
}
