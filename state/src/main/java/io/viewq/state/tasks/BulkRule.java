package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rule by which {@linkplain BulkOperation bulk operations} take a task, one after another.
 * {@link BulkChanges} follows it, and reads and checks foretell by it what that will do.
 *
 * @param state that of the task's row
 * @param isCancelRequested whether it is cancelled, or will be as its holder lets it go
 * @param wasOverdueFor whether a release takes the task, if it is held
 */
record BulkRule(
    @Nullable String tag,
    String queue,
    TaskState state,
    boolean isCancelRequested,
    Predicate<BulkOperation> wasOverdueFor) {
  static BulkRule ofUnheld(@Nullable String tag, String queue, TaskState state) {
    return new BulkRule(tag, queue, state, /* isCancelRequested= */ false, _ -> false);
  }

  boolean isTakenBy(BulkOperation operation) {
    return state != TaskState.CANCELLED
        && operation.takesTag(tag)
        && operation.takesQueue(queue)
        && operation.concerns(state)
        && (!operation.command.hasRelease()
            || state == TaskState.DEAD
            || wasOverdueFor.test(operation));
  }

  /** Takes the operations that the task has yet to meet, oldest first. */
  BulkRule after(List<BulkOperation> operations) {
    BulkRule fate = this;
    for (BulkOperation next : operations) {
      fate = fate.isTakenBy(next) ? fate.changedBy(next) : fate;
    }
    return fate;
  }

  private BulkRule changedBy(BulkOperation operation) {
    TaskState next = state;
    if (operation.isRecall() && state != TaskState.CLAIMED) {
      next = TaskState.CANCELLED;
    } else if (operation.command.hasRelease()) {
      next = isCancelRequested ? TaskState.CANCELLED : TaskState.READY;
    }
    return new BulkRule(
        tag,
        operation.queueAfter(queue),
        next,
        isCancelRequested || operation.isRecall(),
        wasOverdueFor);
  }
}
