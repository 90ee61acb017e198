package io.viewq.state.levels;

import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** This program cannot work at the cluster's level, and must stop. The message is for operators. */
public final class LevelException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isProgramTooOld;

  LevelException(String message, boolean isProgramTooOld) {
    super(message);
    this.isProgramTooOld = isProgramTooOld;
  }

  /** Takes what a running node has been given, such as "a group's log has an entry". */
  public static LevelException beforeLevel2(String what) {
    return new LevelException(
        what
            + " from before level 2, which needs viewq 0.4.0. Start the node again: it then runs that release, and nothing is lost",
        /* isProgramTooOld= */ false);
  }

  /** Otherwise it is too new. */
  public boolean isProgramTooOld() {
    return isProgramTooOld;
  }

  /** Returns the one that a failure is, or has among its causes. */
  public static Optional<LevelException> behind(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .filter(LevelException.class::isInstance)
        .map(LevelException.class::cast)
        .findFirst();
  }
}
