package io.viewq.dispatch.tasks;

import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import org.jspecify.annotations.Nullable;

/** Ends a request before it has changed anything. It has no stack trace, so refusing is cheap. */
final class Refusal extends Exception {
  private static final long serialVersionUID = 1;

  private final Failure failure;

  private Refusal(ErrorCode code, String message, Failure.Builder details) {
    super(message, null, false, false);
    this.failure = details.setCode(code).setMessage(message).build();
  }

  static Refusal notFound() {
    return new Refusal(
        ErrorCode.TASK_NOT_FOUND,
        "The zone has no such task, or it finished too long ago. Check the id and the zone.",
        Failure.newBuilder());
  }

  static Refusal staleToken(TaskState state) {
    return new Refusal(
        ErrorCode.STALE_TOKEN,
        "The task is %s, and this is not its current token. Stop working on it."
            .formatted(Outcomes.nameOf(state)),
        Failure.newBuilder());
  }

  static Refusal unavailable(TaskState state, @Nullable String holder, String rule) {
    Failure.Builder details = Failure.newBuilder().setState(state);
    if (holder != null) {
      details.setHolder(holder);
    }
    return new Refusal(
        ErrorCode.TASK_UNAVAILABLE, "The task is " + Outcomes.nameOf(state) + ". " + rule, details);
  }

  static Refusal badCursor() {
    return new Refusal(
        ErrorCode.INVALID_REQUEST,
        "`after` is not a cursor of this listing. Pass the `next` of the previous page.",
        Failure.newBuilder());
  }

  Reply.Builder reply() {
    return Reply.newBuilder().setFailure(failure);
  }
}
