package io.viewq.simulator.check;

/** A run did what must never happen. */
public final class CheckFailure extends AssertionError {
  private static final long serialVersionUID = 1;
  private static final String TIMEOUT = "waited in vain until ";

  private final String kind;

  /** Takes a {@code kind} that is the same for all failures of one rule, and the particulars. */
  public CheckFailure(String kind, String details) {
    super(kind + ": " + details);
    this.kind = kind;
  }

  /** Returns the failure of a run that did not get somewhere in time. */
  public static CheckFailure timeout(String expectation, String details) {
    return new CheckFailure(TIMEOUT + expectation, details);
  }

  public boolean isTimeout() {
    return kind.startsWith(TIMEOUT);
  }

  public String kind() {
    return kind;
  }
}
