package io.viewq.service;

import io.viewq.group.Invariant;
import io.viewq.state.levels.LevelException;
import java.io.IOException;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A throw after which a replica's state cannot be trusted. A restart would bring the same entry or
 * retried request again, so it stops that replica and not the node.
 *
 * @param position that of the message or view which was being applied, or had last been
 */
public record ApplyFailure(long position, Throwable thrown) {
  /** Whether it is the machine, or the program as a whole, that cannot go on. */
  static boolean concernsTheNode(Throwable thrown) {
    return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
        .anyMatch(
            cause ->
                cause instanceof IOException
                    || cause instanceof LevelException
                    || cause instanceof LinkageError
                    || (cause instanceof VirtualMachineError
                        && !(cause instanceof StackOverflowError)));
  }

  /**
   * Says what was thrown and where. It leaves out the message, which may name a task that is not
   * for every reader of the metrics.
   */
  public String cause() {
    return thrown.getClass().getSimpleName()
        + Stream.of(thrown.getStackTrace())
            .filter(frame -> frame.getClassName().startsWith("io.viewq."))
            .filter(frame -> !frame.getClassName().equals(Invariant.class.getName()))
            .findFirst()
            .map(frame -> " at " + frame.getFileName() + ":" + frame.getLineNumber())
            .orElse("");
  }
}
