package io.viewq.importer;

import io.viewq.client.Call;
import io.viewq.client.TaskException;
import io.viewq.client.ViewqException;
import io.viewq.client.Zone;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Reads tasks by their ids, and other things, many at once. Answers are handed over on the caller's
 * thread, during {@link #read} or {@link #finish}, which throw a {@link ViewqException} if a read
 * fails.
 */
public final class TaskReader {
  private static final int FEWEST_AT_ONCE = 64;
  private static final int MOST_AT_ONCE = 2_048;

  /** Beyond the fewest, it reads as many tasks at once as would have about this size. */
  private static final int BYTES_AT_ONCE = 4 << 20;

  private final Function<String, Zone> zones;
  private final Duration timeout;

  /** Each starts a read, and returns its entry for {@link #underWay}. */
  private final Deque<Supplier<Runnable>> unasked = new ArrayDeque<>();

  /** Each waits for an answer and hands it over. */
  private final Deque<Runnable> underWay = new ArrayDeque<>();

  /** An answer may lead to a further read, and a long chain of those must not fill the stack. */
  private boolean isHandingOver;

  private int atOnce = FEWEST_AT_ONCE;
  private int largestBytes = 1;

  public TaskReader(Function<String, Zone> zones, Duration timeout) {
    this.zones = zones;
    this.timeout = timeout;
  }

  /** Whether it is cancelled, or will be unless its holder completes it first. */
  public static boolean isCalledOff(TaskInfo task) {
    return task.getState() == TaskState.CANCELLED
        || (task.getCancelRequested() && task.getState() != TaskState.COMPLETED);
  }

  /** Hands over the task, or nothing if the zone has none with that id. */
  public void read(String zone, String id, Consumer<Optional<TaskInfo>> then) {
    add(zone, it -> it.task(id), answer -> then.accept(noteSize(awaitTask(answer))));
  }

  /** Hands over the answer to any other read. */
  public <T> void ask(String zone, Function<Zone, Call<T>> read, Consumer<T> then) {
    add(zone, read, answer -> then.accept(await(answer)));
  }

  /** Waits for every answer. */
  public void finish() {
    while (hasMoreThan(0)) {
      advance();
    }
  }

  /** The same, but returns false if reads are still left after that long. */
  public boolean finishWithin(Duration limit) {
    long startNanos = System.nanoTime();
    while (hasMoreThan(0)
        && Duration.ofNanos(System.nanoTime() - startNanos).compareTo(limit) < 0) {
      advance();
    }
    return !hasMoreThan(0);
  }

  private <T> void add(
      String zone, Function<Zone, Call<T>> read, Consumer<CompletableFuture<T>> then) {
    unasked.add(
        () -> {
          CompletableFuture<T> answer = read.apply(zones.apply(zone)).deadline(timeout).start();
          return () -> then.accept(answer);
        });
    while (!isHandingOver && hasMoreThan(atOnce - 1)) {
      advance();
    }
  }

  /** Each answer admits one more read, so their number doubles with each round trip. */
  private Optional<TaskInfo> noteSize(Optional<TaskInfo> task) {
    largestBytes = Math.max(largestBytes, task.map(TaskInfo::getSerializedSize).orElse(0));
    atOnce =
        Math.clamp(
            Math.min(atOnce + 1, BYTES_AT_ONCE / largestBytes), FEWEST_AT_ONCE, MOST_AT_ONCE);
    return task;
  }

  private boolean hasMoreThan(int reads) {
    return !unasked.isEmpty() || underWay.size() > reads;
  }

  private void advance() {
    if (!unasked.isEmpty() && underWay.size() < atOnce) {
      underWay.add(unasked.remove().get());
      return;
    }
    isHandingOver = true;
    try {
      underWay.remove().run();
    } finally {
      isHandingOver = false;
    }
  }

  private static Optional<TaskInfo> awaitTask(CompletableFuture<TaskInfo> answer) {
    try {
      return Optional.of(await(answer));
    } catch (TaskException _) {
      return Optional.empty();
    }
  }

  private static <T> T await(CompletableFuture<T> answer) {
    try {
      return answer.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof ViewqException failure ? failure : e;
    }
  }
}
