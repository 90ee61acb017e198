package io.viewq.lab.measure;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Observes a fleet for a fixed period. What comes before the period is warm-up. */
public final class Measurement implements Consumer<Sample> {
  private final long startNanos;
  private final Duration length;
  private final Map<Thread, Tally> tallies = new ConcurrentHashMap<>();

  /** The start is a reading of {@link System#nanoTime}. */
  public Measurement(long startNanos, Duration length) {
    this.startNanos = startNanos;
    this.length = length;
  }

  @Override
  public void accept(Sample sample) {
    Tally tally = tallies.get(Thread.currentThread());
    if (tally == null) {
      tally = new Tally(startNanos, length);
      tallies.put(Thread.currentThread(), tally);
    }
    tally.record(sample);
  }

  public void awaitStart() throws InterruptedException {
    Thread.sleep(Duration.ofNanos(startNanos - System.nanoTime()));
  }

  public void awaitEnd() throws InterruptedException {
    Thread.sleep(length.plusNanos(startNanos - System.nanoTime()));
  }

  /** Call this once the load has stopped, so that the slowest operations are in it. */
  public Figures figures() {
    Tally total = new Tally(startNanos, length);
    tallies.values().forEach(tally -> tally.addTo(total));
    return total.figures();
  }
}
