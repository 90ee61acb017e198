package io.viewq.lab.audit.model;

import static io.viewq.protocol.wire.TaskState.DELAYED;
import static io.viewq.protocol.wire.TaskState.READY;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A zone's locks. Tasks that can lapse have only locks with the default capacity, since the model
 * could not tell which of several holders had made room.
 */
final class Locks {
  private final Map<String, Integer> capacities = new HashMap<>();
  private final Map<String, Set<Task>> holders = new HashMap<>();
  private final Map<String, Set<Task>> waiting = new HashMap<>();

  void setCapacity(String lock, int capacity) {
    capacities.put(lock, capacity);
  }

  int capacityOf(String lock) {
    return capacities.getOrDefault(lock, 1);
  }

  /** Must follow each change of a task's state. */
  void noteMove(Task task) {
    for (String lock : task.locks) {
      include(holdersOf(lock), task, Task.isHeld(task.state));
      include(waitingFor(lock), task, task.state == READY || task.state == DELAYED);
    }
  }

  /** Returns them oldest claim first. */
  Set<Task> holdersOf(String lock) {
    return holders.computeIfAbsent(lock, _ -> new LinkedHashSet<>());
  }

  Set<Task> waitingFor(String lock) {
    return waiting.computeIfAbsent(lock, _ -> new LinkedHashSet<>());
  }

  int placesOf(String lock) {
    return capacityOf(lock) - holdersOf(lock).size();
  }

  List<String> fullOf(Task task) {
    return task.locks.stream().filter(lock -> placesOf(lock) <= 0).toList();
  }

  private static void include(Set<Task> tasks, Task task, boolean belongs) {
    if (belongs) {
      tasks.add(task);
    } else {
      tasks.remove(task);
    }
  }
}
