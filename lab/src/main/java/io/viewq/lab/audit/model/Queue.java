package io.viewq.lab.audit.model;

import static io.viewq.protocol.wire.TaskState.READY;

import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.QueueSettings;
import io.viewq.protocol.wire.TaskState;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** A queue's settings, and its tasks by state. */
final class Queue {
  final String name;
  QueueSettings settings =
      QueueSettings.newBuilder()
          .setLeaseMs(300_000)
          .setMaxAttempts(25)
          .setBackoffMs(0)
          .setMaxBackoffMs(3_600_000)
          .build();
  private final Map<TaskState, Set<Task>> tasks = new EnumMap<>(TaskState.class);

  Queue(String name) {
    this.name = name;
    tasks.put(
        READY,
        new TreeSet<>(
            Comparator.<Task>comparingLong(task -> task.priority)
                .thenComparingLong(task -> task.readyByTick)));
  }

  /** Returns the tasks in a state. A ready one is never surely ahead of an earlier one. */
  Set<Task> in(TaskState state) {
    return tasks.computeIfAbsent(state, _ -> new LinkedHashSet<>());
  }

  long countDue(TaskState state) {
    return in(state).stream().filter(Task::isDue).count();
  }

  long total() {
    return tasks.values().stream().mapToLong(Set::size).sum();
  }

  /** Returns the lease of a request, in which 0 stands for none named. */
  long leaseMillis(long askedMillis) {
    return askedMillis == 0 ? settings.getLeaseMs() : askedMillis;
  }

  boolean requeuesOverdue() {
    return settings.getOnOverdue() == OnOverdue.REQUEUE;
  }

  void configure(Configure change) {
    QueueSettings.Builder changed = settings.toBuilder();
    if (change.hasPaused()) {
      changed.setPaused(change.getPaused());
    }
    if (change.hasLeaseMs()) {
      changed.setLeaseMs(change.getLeaseMs());
    }
    if (change.hasMaxAttempts()) {
      changed.setMaxAttempts(change.getMaxAttempts());
    }
    if (change.hasOnOverdue()) {
      changed.setOnOverdue(change.getOnOverdue());
    }
    if (change.hasBackoffMs()) {
      changed.setBackoffMs(change.getBackoffMs());
    }
    if (change.hasMaxBackoffMs()) {
      changed.setMaxBackoffMs(change.getMaxBackoffMs());
    }
    settings = changed.build();
  }
}
