package io.viewq.importer;

import static java.util.Comparator.comparing;

import io.viewq.protocol.wire.NewTask;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts what a file's tasks have and where they go, so that a person can see how it was read. */
public final class Summary {
  public record Queue(String zone, String queue, long tasks) {}

  /** It is also part of what {@code --json} prints. */
  public record Counts(
      long valid, long withId, long withPriority, long withLock, List<Queue> queues) {}

  private final Map<Destination, Long> tasks = new HashMap<>();
  private long rows;
  private long withId;
  private long withPriority;
  private long withLock;

  /** Returns whether it is the first task for that queue. */
  boolean add(Destination destination, NewTask task, boolean hasPriority) {
    rows++;
    withId += task.hasId() ? 1 : 0;
    withPriority += hasPriority ? 1 : 0;
    withLock += task.hasLock() || task.getLocksCount() > 0 ? 1 : 0;
    return tasks.merge(destination, 1L, Long::sum) == 1;
  }

  Counts counts() {
    List<Queue> queues =
        tasks.entrySet().stream()
            .map(each -> new Queue(each.getKey().zone(), each.getKey().queue(), each.getValue()))
            .sorted(comparing(Queue::zone).thenComparing(Queue::queue))
            .toList();
    return new Counts(rows, withId, withPriority, withLock, queues);
  }
}
