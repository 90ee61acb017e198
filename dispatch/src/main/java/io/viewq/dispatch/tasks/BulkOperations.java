package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Changes;
import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import io.viewq.dispatch.store.Store;
import io.viewq.dispatch.store.Table;
import io.viewq.protocol.wire.TaskState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The group's running {@linkplain BulkOperation bulk operations}. Every command asks about them, so
 * they are few, stay on the heap, and share one row. No task is pending in two of them.
 */
final class BulkOperations {
  static final int MOST_PER_ZONE = 8;
  static final int MOST_PER_GROUP = 64;
  static final int MOST_WAITING_PER_ZONE = 32;
  static final int MOST_WAITING_PER_GROUP = 128;

  private final List<BulkOperation> running = new ArrayList<>();

  /** Those that have yet to begin, in the order of their entries. */
  private final List<BulkOperation> waiting = new ArrayList<>();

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
      waiting.addAll(in.list(BulkOperation::read));
    }
  }

  boolean hasRoomIn(String zone) {
    return running.size() < MOST_PER_GROUP && in(zone).size() < MOST_PER_ZONE;
  }

  /** Returns whether there was room for it. */
  boolean addWaiting(BulkOperation operation) {
    return waiting.size() < MOST_WAITING_PER_GROUP
        && waitingIn(operation.zone).size() < MOST_WAITING_PER_ZONE
        && waiting.add(operation);
  }

  boolean isWaiting(BulkOperation operation) {
    return waiting.contains(operation);
  }

  List<BulkOperation> waitingIn(String zone) {
    return waiting.isEmpty()
        ? List.of()
        : waiting.stream().filter(it -> it.zone.equals(zone)).toList();
  }

  /** Whether a recall that has yet to begin would cover the task as it is. No claim may take it. */
  boolean isAboutToBeRecalled(Task task) {
    return !waiting.isEmpty() && waiting.stream().anyMatch(it -> it.isRecall() && it.matches(task));
  }

  void add(BulkOperation operation) {
    waiting.removeIf(it -> it.number == operation.number);
    running.add(operation);
  }

  void remove(BulkOperation operation) {
    running.remove(operation);
  }

  BulkOperation numbered(long number) {
    return Stream.concat(running.stream(), waiting.stream())
        .filter(it -> it.number == number)
        .findFirst()
        .orElseThrow();
  }

  List<BulkOperation> in(String zone) {
    return running.stream().filter(it -> it.zone.equals(zone)).toList();
  }

  List<BulkOperation> recallsIn(String zone) {
    return running.isEmpty()
        ? List.of()
        : running.stream().filter(it -> it.isRecall() && it.zone.equals(zone)).toList();
  }

  /** Returns the one in which the task is pending. */
  @Nullable BulkOperation awaiting(Task task) {
    for (int i = 0; i < running.size(); i++) {
      if (running.get(i).isPending(task)) {
        return running.get(i);
      }
    }
    return null;
  }

  /** Whether the task must be seen as cancelled, or as asked to be if it is held. */
  boolean isRecalled(Task task) {
    BulkOperation operation = awaiting(task);
    return operation != null && operation.isRecall();
  }

  /** Each task is in two parts of it: its queue's, and its tag's if it has one. */
  StateIndex sparedBy(BulkOperation recall) {
    return new StateIndex(indexes, recall.spared);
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
    boolean hasAny = !running.isEmpty() || !waiting.isEmpty();
    if (hasAny) {
      RowWriter out = new RowWriter().unsigned(running.size());
      running.forEach(operation -> operation.write(out));
      out.unsigned(waiting.size());
      waiting.forEach(operation -> operation.write(out));
      changes.put(Table.ROWS, Keys.BULK_OPERATIONS.bytes(), out.finish());
    } else if (isStored) {
      changes.delete(Table.ROWS, Keys.BULK_OPERATIONS.bytes());
    }
    isStored = hasAny;
  }

  private static boolean maySpare(BulkOperation operation, Task task) {
    return operation.isRecall() && task.state != TaskState.CLAIMED && operation.matches(task);
  }
}
