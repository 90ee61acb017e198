package io.viewq.dispatch.tasks;

import io.viewq.protocol.wire.TaskState;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Foretells what {@link BulkChanges} will make of a task with that tag, queue and state of its row.
 *
 * @param wasOverdueFor whether a release takes the task, if it is held
 */
record Fate(
    @Nullable String tag, String queue, TaskState state, Predicate<BulkOperation> wasOverdueFor) {
  /** Takes the operations that the task has yet to meet, oldest first. */
  boolean isRecalledBy(List<BulkOperation> operations) {
    String inQueue = queue;
    TaskState inState = state;
    for (BulkOperation next : operations) {
      if (next.takesTag(tag) && next.takesQueue(inQueue) && next.concerns(inState)) {
        if (next.isRecall()) {
          return true;
        } else if (next.command.hasUpdate()) {
          inQueue = next.queueAfter(inQueue);
        } else if (inState == TaskState.DEAD || wasOverdueFor.test(next)) {
          inState = TaskState.READY;
        }
      }
    }
    return false;
  }
}
