package io.viewq.group;

/** Checks that stay on in production. A node that breaks one must stop, not go on wrongly. */
public final class Invariant {
  private Invariant() {}

  /** Thrown when the program's own reasoning has failed. */
  public static final class Violation extends Error {
    private static final long serialVersionUID = 1;

    public Violation(String message) {
      super(message);
    }
  }

  public static void check(boolean holds, String message) {
    if (!holds) {
      throw new Violation(message);
    }
  }

  /** Like {@link #check(boolean, String)}, with a {@code %s} in the message for each detail. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be this module's only library.
  public static void check(boolean holds, String message, Object... details) {
    if (!holds) {
      throw new Violation(message.formatted(details));
    }
  }
}
