package io.viewq.simulator.check;

/** A run did what must never happen. */
public final class CheckFailure extends AssertionError {
  private static final long serialVersionUID = 1;

  private final String kind;

  /** Takes a {@code kind} that is the same for all failures of one rule, and the particulars. */
  public CheckFailure(String kind, String details) {
    super(kind + ": " + details);
    this.kind = kind;
  }

  public String kind() {
    return kind;
  }
}
