package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;

/**
 * Puts the board's refusals into words as they are sent. Results are stored and hashed without
 * words, so replicas whose versions word a refusal differently still agree.
 */
public final class RefusalTexts {
  private static final String UNLESS_UNEXPECTED =
      " A release is refused only if the task is not as it expects.";

  private RefusalTexts() {}

  /** Returns the board's reply with a message, if it is a refusal that lacks one. */
  public static Reply explained(Reply reply) {
    Failure failure = reply.getFailure();
    return reply.hasFailure() && failure.getMessage().isEmpty()
        ? reply.toBuilder().setFailure(failure.toBuilder().setMessage(messageOf(failure))).build()
        : reply;
  }

  private static String messageOf(Failure failure) {
    return switch (failure.getCode()) {
      case TASK_NOT_FOUND ->
          failure.hasTask()
              ? ("Nothing was changed, since the zone has no task '%s', or it finished too long ago. Check the id and the zone."
                      + " One in `after` must be enqueued first, or earlier in the same request.")
                  .formatted(failure.getTask())
              : "The zone has no such task, or it finished too long ago. Check the id and the zone.";
      case STALE_TOKEN ->
          "This is not the task's current token, so the task is no longer held with it. Stop working on it.";
      case TASK_UNAVAILABLE ->
          failure.hasState()
              ? "The task is " + Outcomes.nameOf(failure.getState()) + ". " + adviceOn(failure)
              : "Nothing was changed, since more tasks have arrived or died than `where` expects. Count them again.";
      default -> throw new Invariant.Violation(failure.getCode().name() + " has no message");
    };
  }

  /** Fits every verb, since {@code resolve} repeats the message without knowing the verb. */
  private static String adviceOn(Failure failure) {
    if (failure.getCause() == FailureCause.QUARANTINED) {
      return "It cannot be claimed until 'viewq resume', since its zone was recovered or restored.";
    } else if (failure.getCause() == FailureCause.CYCLE) {
      return "It cannot wait for '%s', which waits for it, directly or through others. That would be a cycle."
          .formatted(failure.getTask());
    } else if (failure.getCause() == FailureCause.TOO_MANY_STEPS) {
      return failure.hasTask()
          ? "With over %d links both after it and before '%s', a cycle cannot be ruled out. Cancel it and enqueue it anew."
              .formatted(Limits.LINKS_SEARCHED_FOR_CYCLE, failure.getTask())
          : "It may name at most %d tasks in all, in `after` and `add_after`. Gather some under a task of their own."
              .formatted(Limits.AWAITED_TASKS);
    } else if (failure.getCause() == FailureCause.NOT_BLOCKED) {
      return "Only a blocked task takes `add_after`. Cancel it and enqueue it anew, if it is not too late.";
    } else if (failure.getState() == TaskState.READY && failure.getLocksCount() > 0) {
      return "It cannot be claimed while its %s held or closed, and there is no claim to release."
          .formatted(
              (failure.getLocksCount() == 1 ? "lock '%s' is" : "locks '%s' are")
                  .formatted(String.join("', '", failure.getLocksList())));
    }
    return switch (failure.getState()) {
      case READY ->
          failure.hasHolder()
              ? "It cannot be claimed while its lock is held, and there is no claim to release."
              : "It cannot be claimed while its queue is paused, and there is no claim to release.";
      case BLOCKED ->
          "Until the tasks in its `after` are completed, it can only be updated or cancelled.";
      case DELAYED -> "Until its delay ends, it can only be updated or cancelled.";
      case CLAIMED ->
          "Its lease is running, so it cannot be claimed or updated, and its holder may be at work on"
              + " it. Only a release whose `expect` has the right `holder`, `attempt` or `episode`, or the"
              + " state claimed, takes it away.";
      case OVERDUE ->
          "To claim or update it, release it from its holder first." + UNLESS_UNEXPECTED;
      case DEAD -> "To claim or update it, revive it with `release` first." + UNLESS_UNEXPECTED;
      case COMPLETED, CANCELLED -> "A finished task cannot be changed.";
      case TASK_STATE_UNSPECIFIED, UNRECOGNIZED ->
          throw new Invariant.Violation("an unavailable task has no state");
    };
  }
}
