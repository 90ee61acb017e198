package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCache;
import io.viewq.rows.Rows;
import io.viewq.rows.Table;
import org.jspecify.annotations.Nullable;

/**
 * The rows of tags, and their tasks. A tag exists from its first task until it is {@linkplain
 * Forgetting forgotten}.
 */
final class Tags {
  private final Rows<Tag> rows;
  private final Indexes indexes;
  private final Ledger ledger;

  Tags(RowCache cache, Indexes indexes, Ledger ledger) {
    this.ledger = ledger;
    this.rows = cache.rows(Table.ROWS, Tag.CODEC);
    this.indexes = indexes;
  }

  /** For reading only. */
  @Nullable Tag peek(String zone, String name) {
    return rows.peek(Keys.tag(Name.of(zone), name));
  }

  @Nullable Tag find(Key key) {
    return rows.get(key);
  }

  /** Returns the task's tag, if it has one, and makes its row if need be. */
  @Nullable Tag of(Task task) {
    if (task.tag == null) {
      return null;
    }
    Key key = rows.keyOf(Keys.TAG, task.zone, task.tag.utf8(), 0, task.tag.length());
    Tag tag = rows.get(key);
    if (tag == null) {
      tag = new Tag(key, ledger.nextQueueNumber());
      rows.create(key, tag);
    }
    return tag;
  }

  Tag get(Key key) {
    return Linked.row(rows.get(key), key);
  }

  void changed(Tag tag) {
    rows.changed(tag);
  }

  void delete(Tag tag) {
    rows.discard(tag.key);
  }

  /** Returns the index of the tag's unfinished tasks, which has a part for each queue. */
  StateIndex tasksOf(Tag tag) {
    return new StateIndex(indexes, tag.index);
  }

  void add(Tag tag, TaskQueue queue, Task task) {
    tasksOf(tag).add(queue.number, task);
    countIfHeld(tag, task, 1);
  }

  void remove(Tag tag, TaskQueue queue, Task task) {
    tasksOf(tag).remove(queue.number, task);
    countIfHeld(tag, task, -1);
  }

  void countFinished(Tag tag, TaskState state) {
    if (state == TaskState.COMPLETED) {
      tag.completed++;
    } else {
      tag.cancelled++;
    }
    changed(tag);
  }

  private void countIfHeld(Tag tag, Task task, int change) {
    if (task.state == TaskState.CLAIMED) {
      tag.held += change;
      changed(tag);
    }
  }
}
