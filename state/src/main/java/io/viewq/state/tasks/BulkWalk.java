package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves a bulk operation's cursor over the tasks that may be pending in it.
 *
 * <p>With a tag, the cursor is a rank in the tag's {@link StateIndex}. Otherwise it is a rank in
 * one of the queue's own indexes, so that a task without a tag needs no further one, and its {@link
 * Rank#queue} is the number of that index's state. A pending task never moves from ahead of the
 * cursor to behind it.
 */
record BulkWalk(Tables tables, BulkOperation operation) {
  /** The states that rows have, in the order of their numbers. */
  private static final List<TaskState> FILED =
      List.of(
          TaskState.READY, TaskState.DELAYED, TaskState.CLAIMED, TaskState.DEAD, TaskState.BLOCKED);

  /**
   * Moves past the next task, and returns it. At the end it returns null.
   *
   * <p>Where tasks are in the order of their arrival, it passes all new ones at once. So a producer
   * cannot keep the operation from ending.
   */
  @Nullable IndexEntry next() {
    TaskQueue queue = operation.queueKey == null ? null : tables.queues().find(operation.queueKey);
    Tag tag = operation.tagKey == null ? null : tables.tags().find(operation.tagKey);
    IndexEntry entry = null;
    if (operation.tag == null) {
      entry = queue == null ? null : nextIn(queue);
    } else if (tag != null && (queue != null || operation.queue == null)) {
      entry = nextWith(tag, queue);
    }
    if (entry == null) {
      return null;
    }
    Rank rank = entry.rank();
    TaskState state =
        Invariant.present(
            TaskState.forNumber((int) (operation.tag == null ? rank.queue() : rank.value())));
    if (!operation.concerns(state)) {
      operation.cursor = startOfState(rank, 1);
    } else if (!StateIndex.hasTimer(state)) {
      // In claim order, that also passes older tasks whose delays ended later. They have delayed
      // rows.
      boolean isAmongNew = rank.ticket() > operation.start.ticket();
      operation.cursor = isAmongNew ? Rank.after(rank.value()).inQueue(rank.queue()) : rank.next();
    } else if (operation.command.hasRelease()) {
      long dueMillis = operation.tag == null ? rank.value() : rank.readyMillis();
      operation.cursor = dueMillis > operation.start.millis() ? startOfState(rank, 1) : rank.next();
    } else {
      return nextFromEnd(
          operation.tag == null
              ? Invariant.present(queue).indexOf(state)
              : Invariant.present(tag).index,
          entry);
    }
    return entry;
  }

  /**
   * Walks leases and delays from the latest to the earliest. New and renewed ones end later than
   * the others of their length, so they come in behind it. Takes the earliest, which it returns
   * once more at the end.
   */
  private IndexEntry nextFromEnd(Key index, IndexEntry earliest) {
    Rank first = earliest.rank();
    Rank upTo =
        operation.timersUpTo.queue() == first.queue()
                && !operation.timersUpTo.isBefore(startOfState(first, 0))
            ? operation.timersUpTo
            : operation.tag == null
                ? Rank.of(Long.MAX_VALUE, Long.MAX_VALUE)
                : startOfState(first, 1);
    IndexEntry last = tables.indexes().floor(index, operation.tag == null ? upTo.inQueue(0) : upTo);
    Rank rank =
        last == null
            ? Rank.LOWEST
            : operation.tag == null ? last.rank().inQueue(first.queue()) : last.rank();
    if (last == null || rank.isBefore(first)) {
      operation.cursor = startOfState(first, 1);
      return earliest;
    }
    operation.cursor = startOfState(first, 0);
    operation.timersUpTo =
        new Rank(rank.queue(), rank.value(), rank.readyMillis(), rank.ticket() - 1);
    return new IndexEntry(rank, last.target());
  }

  /** Returns the cursor before all tasks of the rank's queue and state, or of a later state. */
  private Rank startOfState(Rank rank, int statesLater) {
    return operation.tag == null
        ? Rank.startOfQueue(rank.queue() + statesLater)
        : StateIndex.startOf(rank.queue(), rank.value() + statesLater);
  }

  private @Nullable IndexEntry nextIn(TaskQueue queue) {
    Rank cursor = operation.cursor;
    for (TaskState state : FILED) {
      if (state.getNumber() >= cursor.queue() && operation.concerns(state)) {
        IndexEntry entry =
            firstFrom(
                state.getNumber() == cursor.queue() ? cursor.inQueue(0) : Rank.LOWEST,
                queue,
                state);
        if (entry != null) {
          return new IndexEntry(entry.rank().inQueue(state.getNumber()), entry.target());
        }
      }
    }
    return null;
  }

  private @Nullable IndexEntry firstFrom(Rank from, TaskQueue queue, TaskState state) {
    if (state == TaskState.READY) {
      return tables.offers().firstListed(queue, from);
    }
    Key index = queue.indexOf(state);
    if (state == TaskState.CLAIMED) {
      tables.room().settleClaims();
    }
    return tables.indexes().ceiling(index, from);
  }

  private @Nullable IndexEntry nextWith(Tag tag, @Nullable TaskQueue queue) {
    Rank from =
        queue != null && operation.cursor.queue() < queue.number
            ? Rank.startOfQueue(queue.number)
            : operation.cursor;
    IndexEntry entry = tables.indexes().ceiling(tag.index, from);
    return entry == null || (queue != null && entry.rank().queue() != queue.number) ? null : entry;
  }
}
