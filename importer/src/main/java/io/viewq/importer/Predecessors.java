package io.viewq.importer;

import io.viewq.protocol.wire.TaskInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tasks that are obstacles or wait for one, however many steps lie between. Each task is
 * read once, even if many of those that are followed wait for it.
 */
public final class Predecessors {
  /** Hears once of each task that was followed or read, if it is or waits for an obstacle. */
  public interface Listener {
    void heldUp(String zone, String id, TaskInfo obstacle);
  }

  private record Name(String zone, String id) {}

  private static final class Step {
    final Name name;
    final List<Step> waiters = new ArrayList<>(1);
    @Nullable TaskInfo obstacle;

    Step(Name name) {
      this.name = name;
    }
  }

  private final TaskReader reader;
  private final Predicate<TaskInfo> isObstacle;
  private final Listener listener;
  private final Map<Name, Step> steps = new HashMap<>();

  public Predecessors(TaskReader reader, Predicate<TaskInfo> isObstacle, Listener listener) {
    this.reader = reader;
    this.isObstacle = isObstacle;
    this.listener = listener;
  }

  /** Takes a task that the reader has read. The search is over once the reader has finished. */
  public void follow(String zone, TaskInfo task) {
    Step step = new Step(new Name(zone, task.getId()));
    if (steps.putIfAbsent(step.name, step) == null) {
      visit(step, task);
    }
  }

  private void visit(Step step, TaskInfo task) {
    if (isObstacle.test(task)) {
      spread(step, task.toBuilder().clearPayload().build());
      return;
    }
    for (String id : task.getWaitingForList()) {
      Step awaited = steps.computeIfAbsent(new Name(step.name.zone(), id), this::read);
      if (awaited.obstacle == null) {
        awaited.waiters.add(step);
      } else {
        spread(step, awaited.obstacle);
      }
    }
  }

  private Step read(Name name) {
    Step step = new Step(name);
    reader.read(name.zone(), name.id(), found -> found.ifPresent(task -> visit(step, task)));
    return step;
  }

  private void spread(Step first, TaskInfo obstacle) {
    Deque<Step> reached = new ArrayDeque<>(List.of(first));
    for (Step step = reached.poll(); step != null; step = reached.poll()) {
      if (step.obstacle == null) {
        step.obstacle = obstacle;
        listener.heldUp(step.name.zone(), step.name.id(), obstacle);
        reached.addAll(step.waiters);
      }
    }
  }
}
