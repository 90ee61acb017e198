package io.viewq.importer;

import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tasks that are <em>obstacles</em>, which is to be dead, cancelled or about to be, or
 * that wait for one, however many steps lie between. Only a dead one stops a task that continues.
 * Each task is read once, even if many of those that are followed wait for it.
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
    boolean survivesCancelled;
    @Nullable TaskInfo obstacle;

    Step(Name name) {
      this.name = name;
    }
  }

  private final TaskReader reader;
  private final Listener listener;
  private final Map<Name, Step> steps = new HashMap<>();

  public Predecessors(TaskReader reader, Listener listener) {
    this.reader = reader;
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
    if (TaskReader.isCalledOff(task) || task.getState() == TaskState.DEAD) {
      spread(step, task.toBuilder().clearPayload().build());
      return;
    }
    step.survivesCancelled = task.getOnCancelled() == OnCancelled.CONTINUE;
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
      if (step.obstacle == null
          && (!step.survivesCancelled || obstacle.getState() == TaskState.DEAD)) {
        step.obstacle = obstacle;
        listener.heldUp(step.name.zone(), step.name.id(), obstacle);
        reached.addAll(step.waiters);
      }
    }
  }
}
