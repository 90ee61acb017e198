package io.viewq.client;

import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import java.util.List;
import java.util.Optional;

/** The task is unknown or unavailable, or the token is stale. Nothing changed. */
public final class TaskException extends ViewqException {
  private static final long serialVersionUID = 1;

  TaskException(Reply reply) {
    super(reply);
  }

  /** Returns the state of an unavailable task. */
  public Optional<TaskState> state() {
    Failure failure = reply().getFailure();
    return failure.hasState() ? Optional.of(failure.getState()) : Optional.empty();
  }

  /** Returns those of an unavailable task's locks that have no place left. */
  public List<String> locks() {
    return reply().getFailure().getLocksList();
  }

  /** Tells apart the refusals of an {@code add_after}, among others. */
  public FailureCause failureCause() {
    return reply().getFailure().getCause();
  }

  /** Returns the worker that holds an unavailable task or its lock. */
  public Optional<String> holder() {
    Failure failure = reply().getFailure();
    return failure.hasHolder() ? Optional.of(failure.getHolder()) : Optional.empty();
  }
}
