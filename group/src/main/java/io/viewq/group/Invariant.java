package io.viewq.group;

import org.jspecify.annotations.Nullable;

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

  /** Returns a value that cannot be absent at this point. */
  public static <T> T present(@Nullable T value) {
    if (value == null) {
      throw new Violation("a value that must be present is missing");
    }
    return value;
  }

  /** Like {@link #check(boolean, String)}, with a {@code %s} in the message for each detail. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be this module's only library.
  public static void check(boolean holds, String message, Object... details) {
    if (!holds) {
      throw new Violation(message.formatted(details));
    }
  }
}
