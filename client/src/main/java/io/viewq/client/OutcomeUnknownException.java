package io.viewq.client;

import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Request;
import org.jspecify.annotations.Nullable;

/**
 * An operation, or the opening of a worker's session, may or may not have happened. No other
 * failure leaves that open.
 *
 * <p>With the code {@code OUTCOME_UNKNOWN}, {@link Zone#resolve} tells. With {@code
 * OPERATION_EXPIRED} or {@code SESSION_EXPIRED} it is too late for that: look the task or the
 * worker up, and never repeat the operation unchecked.
 */
public final class OutcomeUnknownException extends NoAnswerException {
  private static final long serialVersionUID = 1;

  private final @Nullable OperationId id;
  private final String reason;

  private OutcomeUnknownException(
      @Nullable OperationId id, ErrorCode code, String doubt, String reason) {
    super(code, doubt + ": " + reason);
    this.id = id;
    this.reason = reason;
  }

  static OutcomeUnknownException of(Request request, ErrorCode code, String cause) {
    if (request.hasOpenSession()) {
      return new OutcomeUnknownException(
          null, code, "a session may have been opened, superseding the worker's last", cause);
    } else if (request.hasWrite() && !Requests.isOperation(request)) {
      return new OutcomeUnknownException(
          null, code, "the tasks may have been added, and it is safe to send them again", cause);
    }
    OperationId id = OperationId.in(request);
    return new OutcomeUnknownException(
        id, code, "the outcome of operation " + id + " is unknown", cause);
  }

  /** Returns why the call ended, which holds also once its outcome is known. */
  public String reason() {
    return reason;
  }

  /** False for the opening of a session, and for {@link Zone#enqueue}. Call those again. */
  public boolean hasId() {
    return id != null;
  }

  /**
   * Returns the operation's ID.
   *
   * @throws IllegalStateException unless it {@link #hasId}
   */
  public OperationId id() {
    if (id == null) {
      throw new IllegalStateException("the call has no operation ID", this);
    }
    return id;
  }
}
