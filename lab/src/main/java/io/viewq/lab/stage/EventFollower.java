package io.viewq.lab.stage;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** A thread that waits for all zones' new events, as a warehouse's management system would. */
public final class EventFollower {
  private static final Duration WAIT = Duration.ofSeconds(1);

  private final Map<String, CompletableFuture<Long>> awaited = new ConcurrentHashMap<>();
  private final FutureTask<@Nullable Void> reading;
  private volatile boolean isStopped;

  public EventFollower(TargetCluster venue) throws IOException, InterruptedException {
    EventReader reader = new EventReader(venue.nodes(), venue.credentials());
    reader.skipToPresent("");
    reading = new FutureTask<>(() -> follow(reader));
    Thread.ofPlatform().daemon().name("events").start(reading);
  }

  /** Returns the {@link System#nanoTime} at which that task's next event is read. */
  public CompletableFuture<Long> nextEventOf(String task) {
    return awaited.computeIfAbsent(task, _ -> new CompletableFuture<>());
  }

  /** Fails if the reading has. */
  public void stop() throws IOException, InterruptedException {
    isStopped = true;
    Stage.await("the reader of events", reading);
  }

  private @Nullable Void follow(EventReader reader) throws IOException, InterruptedException {
    try (reader) {
      while (!isStopped) {
        for (EventReader.Event event : reader.next(WAIT).events()) {
          CompletableFuture<Long> waiter = awaited.remove(event.task());
          if (waiter != null) {
            waiter.complete(System.nanoTime());
          }
        }
      }
    }
    return null;
  }
}
