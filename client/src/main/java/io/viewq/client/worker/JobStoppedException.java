package io.viewq.client.worker;

/** The handler must stop. If it lets this pass, its worker does what the reason calls for. */
public final class JobStoppedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final StopReason reason;

  JobStoppedException(StopReason reason) {
    super(reason.name());
    this.reason = reason;
  }

  public StopReason reason() {
    return reason;
  }
}
