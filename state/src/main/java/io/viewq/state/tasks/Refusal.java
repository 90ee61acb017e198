package io.viewq.state.tasks;

import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ends a request before it has changed anything. It has no stack trace, so refusing is cheap. Those
 * that can be a write's result hold only facts, for {@link RefusalTexts} to explain.
 */
final class Refusal extends Exception {
  private static final long serialVersionUID = 1;

  private final Failure failure;

  private Refusal(ErrorCode code, Failure.Builder details) {
    super(code.name(), null, false, false);
    this.failure = details.setCode(code).build();
  }

  static Refusal notFound() {
    return new Refusal(ErrorCode.TASK_NOT_FOUND, Failure.newBuilder());
  }

  static Refusal staleToken() {
    return new Refusal(ErrorCode.STALE_TOKEN, Failure.newBuilder());
  }

  static Refusal unavailable(TaskState state, @Nullable String holder, List<String> fullLocks) {
    Failure.Builder details = Failure.newBuilder().setState(state).addAllLocks(fullLocks);
    if (holder != null) {
      details.setHolder(holder);
    }
    return new Refusal(ErrorCode.TASK_UNAVAILABLE, details);
  }

  static Refusal quarantined() {
    return new Refusal(
        ErrorCode.TASK_UNAVAILABLE,
        Failure.newBuilder().setState(TaskState.READY).setCause(FailureCause.QUARANTINED));
  }

  /** Refuses an {@code add_after} of a task in that state. */
  static Refusal cannotWait(TaskState state, FailureCause cause) {
    return new Refusal(
        ErrorCode.TASK_UNAVAILABLE, Failure.newBuilder().setState(state).setCause(cause));
  }

  static Refusal uncountedTasks() {
    return new Refusal(ErrorCode.TASK_UNAVAILABLE, Failure.newBuilder());
  }

  static Refusal badCursor() {
    String message =
        "`after` is not a cursor of this listing, or is one from before an upgrade. Pass the `next` of"
            + " the previous page, or begin again without `after`.";
    return new Refusal(ErrorCode.INVALID_REQUEST, Failure.newBuilder().setMessage(message));
  }

  static Refusal cursorByLease() {
    String message =
        "`after` is a cursor of a listing by lease, and since 0.3.0 claimed tasks come oldest claim"
            + " first. Add `order=due` to go on, or begin again without `after`.";
    return new Refusal(ErrorCode.INVALID_REQUEST, Failure.newBuilder().setMessage(message));
  }

  static Refusal listingFellBehind() {
    String message =
        "The queue's tasks were updated too often for this listing to keep up. Begin again without"
            + " `after`.";
    return new Refusal(ErrorCode.INVALID_REQUEST, Failure.newBuilder().setMessage(message));
  }

  static Refusal tooManyQueues(int limit) {
    String message = "The zone has over " + limit + " queues, too many to list. Get each by name.";
    return new Refusal(ErrorCode.TOO_LARGE, Failure.newBuilder().setMessage(message));
  }

  static Refusal tagInTooManyQueues(int limit) {
    String message =
        "The tag's tasks are in over "
            + limit
            + " queues, too many to count. Read each queue instead.";
    return new Refusal(ErrorCode.TOO_LARGE, Failure.newBuilder().setMessage(message));
  }

  /** Says which of a command's tasks it is about. */
  Refusal about(String task) {
    return new Refusal(failure.getCode(), failure.toBuilder().setTask(task));
  }

  Reply.Builder reply() {
    return Reply.newBuilder().setFailure(failure);
  }
}
