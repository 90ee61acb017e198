package io.viewq.simulator.bugs;

import io.viewq.simulator.check.CheckFailure;

/** A failure, and the seed or scenario in which it happened. */
record Catch(By by, String where, String what) {
  /** The most telling comes first. */
  enum By {
    /** A checker saw a promise broken. */
    CHECKER,
    /** A scenario's own assertion failed. */
    ASSERTION,
    /** The code stopped itself, on an invariant or an exception. */
    INVARIANT,
    /** The group did not get to where it should have in time. */
    TIMEOUT
  }

  static Catch of(String where, Throwable failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    return switch (cause) {
      case LinkageError _, VirtualMachineError _ ->
          throw new IllegalStateException(where + " could not be run", failure);
      case CheckFailure check ->
          new Catch(check.isTimeout() ? By.TIMEOUT : By.CHECKER, where, check.kind());
      case AssertionError _ -> new Catch(By.ASSERTION, where, "");
      default -> new Catch(By.INVARIANT, where, cause.toString().lines().findFirst().orElse(""));
    };
  }

  @Override
  public String toString() {
    return "%-9s %s%s".formatted(by, where, what.isEmpty() ? "" : ": " + what);
  }
}
