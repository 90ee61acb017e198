package io.viewq.state.tasks;

import io.viewq.rows.Changes;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The group's running {@linkplain BulkOperation bulk operations}. Every command asks about them, so
 * they are few, stay on the heap, and share one row. They are in the order of their first entries.
 */
final class BulkOperations {
  static final int MOST_PER_ZONE = 40;
  static final int MOST_PER_GROUP = 192;

  private final List<BulkOperation> running = new ArrayList<>();

  private final Indexes indexes;
  private boolean isStored;

  /** Not stored: the one that the present timer message has finished. */
  TaskBoard.@Nullable Ended ended;

  BulkOperations(Store store, Indexes indexes) {
    this.indexes = indexes;
    byte[] row = store.get(Table.ROWS, Keys.BULK_OPERATIONS.bytes());
    isStored = row != null;
    if (row != null) {
      RowReader in = new RowReader(row);
      running.addAll(in.list(BulkOperation::read));
    }
  }

  boolean hasRoomIn(String zone) {
    return running.size() < MOST_PER_GROUP && in(zone).size() < MOST_PER_ZONE;
  }

  void add(BulkOperation operation) {
    running.add(operation);
  }

  void remove(BulkOperation operation) {
    running.remove(operation);
  }

  List<BulkOperation> all() {
    return List.copyOf(running);
  }

  BulkOperation numbered(long number) {
    return running.stream().filter(it -> it.number == number).findFirst().orElseThrow();
  }

  List<BulkOperation> in(String zone) {
    return running.isEmpty()
        ? List.of()
        : running.stream().filter(it -> it.zone.equals(zone)).toList();
  }

  boolean hasAny() {
    return !running.isEmpty();
  }

  boolean hasRecallIn(String zone) {
    return hasAny() && has(it -> it.isRecall() && it.zone.equals(zone));
  }

  boolean has(Predicate<BulkOperation> condition) {
    for (int i = 0; i < running.size(); i++) {
      if (condition.test(running.get(i))) {
        return true;
      }
    }
    return false;
  }

  /** Returns those that the task has yet to meet, oldest first. Not all need match it. */
  List<BulkOperation> newerThan(Task task) {
    List<BulkOperation> newer = new ArrayList<>(1);
    for (int i = 0; i < running.size(); i++) {
      if (running.get(i).isNewerThan(task)) {
        newer.add(running.get(i));
      }
    }
    return newer;
  }

  /** Each task is in two parts of it: its queue's, and its tag's if it has one. */
  StateIndex sparedBy(BulkOperation operation) {
    return new StateIndex(indexes, operation.spared);
  }

  /** Must hear of each task that is filed. No pending task is, unless it is held. */
  void noteFiled(TaskQueue queue, @Nullable Tag tag, Task task) {
    for (int i = 0; i < running.size(); i++) {
      if (maySpare(running.get(i), task)) {
        StateIndex spared = sparedBy(running.get(i));
        spared.add(queue.number, task);
        if (tag != null) {
          spared.add(tag.number, task);
        }
      }
    }
  }

  void noteUnfiled(TaskQueue queue, @Nullable Tag tag, Task task) {
    for (int i = 0; i < running.size(); i++) {
      StateIndex spared = maySpare(running.get(i), task) ? sparedBy(running.get(i)) : null;
      if (spared != null && spared.contains(queue.number, task)) {
        spared.remove(queue.number, task);
        if (tag != null) {
          spared.remove(tag.number, task);
        }
      }
    }
  }

  void writeBack(Changes changes) {
    boolean hasAny = !running.isEmpty();
    if (hasAny) {
      RowWriter out = new RowWriter().unsigned(running.size());
      running.forEach(operation -> operation.write(out));
      changes.put(Table.ROWS, Keys.BULK_OPERATIONS.bytes(), out.finish());
    } else if (isStored) {
      changes.delete(Table.ROWS, Keys.BULK_OPERATIONS.bytes());
    }
    isStored = hasAny;
  }

  private static boolean maySpare(BulkOperation operation, Task task) {
    return operation.matches(task) && operation.diverts(task.queue.text(), task.state);
  }
}
