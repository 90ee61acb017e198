package io.viewq.client;

/** An operation got no answer, and may or may not have happened. {@link Zone#resolve} tells. */
public final class OutcomeUnknownException extends NoAnswerException {
  private static final long serialVersionUID = 1;

  private final OperationId id;

  OutcomeUnknownException(OperationId id, String cause) {
    super("the outcome of operation " + id + " is unknown: " + cause);
    this.id = id;
  }

  public OperationId id() {
    return id;
  }
}
