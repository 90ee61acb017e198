package io.viewq.cli;

import io.viewq.client.TaskException;
import io.viewq.client.ViewqException;
import io.viewq.client.Zone;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Reads tasks by their ids, many at once. Answers are handed over on the caller's thread, during
 * {@link #read} or {@link #finish}, which throw a {@link ViewqException} if a read fails.
 */
public final class TaskReader {
  private static final int AT_ONCE = 64;

  /** Without a bound, each step of a long chain would have all the steps before it read. */
  private static final int MOST_PREDECESSORS = 200;

  private record Wanted(String zone, String id, Consumer<Optional<TaskInfo>> then) {}

  private record Asked(Wanted wanted, CompletableFuture<TaskInfo> answer) {}

  private final Function<String, Zone> zones;
  private final Duration timeout;
  private final Deque<Wanted> unasked = new ArrayDeque<>();
  private final Deque<Asked> underWay = new ArrayDeque<>();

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
    unasked.add(new Wanted(zone, id, then));
    workDownTo(AT_ONCE - 1);
  }

  /** Hands over the task, and in time the nearest of those that it waits for, directly or not. */
  public void withPredecessors(String zone, TaskInfo task, Consumer<TaskInfo> each) {
    visit(zone, task, new HashSet<>(), each);
  }

  /** Waits for every answer. */
  public void finish() {
    workDownTo(0);
  }

  private void visit(String zone, TaskInfo task, Set<String> seen, Consumer<TaskInfo> each) {
    each.accept(task);
    for (String id : task.getWaitingForList()) {
      if (seen.size() < MOST_PREDECESSORS && seen.add(id)) {
        unasked.push(
            new Wanted(zone, id, found -> found.ifPresent(it -> visit(zone, it, seen, each))));
      }
    }
  }

  private void workDownTo(int reads) {
    while (!unasked.isEmpty() || underWay.size() > reads) {
      if (!unasked.isEmpty() && underWay.size() < AT_ONCE) {
        Wanted next = unasked.remove();
        underWay.add(
            new Asked(next, zones.apply(next.zone()).task(next.id()).deadline(timeout).start()));
      } else {
        Asked first = underWay.remove();
        first.wanted().then().accept(await(first.answer()));
      }
    }
  }

  private static Optional<TaskInfo> await(CompletableFuture<TaskInfo> answer) {
    try {
      return Optional.of(answer.join());
    } catch (CompletionException e) {
      if (e.getCause() instanceof TaskException) {
        return Optional.empty();
      }
      throw e.getCause() instanceof ViewqException failure ? failure : e;
    }
  }
}
