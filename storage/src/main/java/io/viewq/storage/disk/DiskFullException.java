package io.viewq.storage.disk;

import java.io.IOException;
import java.util.Objects;
import java.util.stream.Stream;

/** The disk has no room. The same call may succeed once space has been freed. */
public final class DiskFullException extends IOException {
  private static final long serialVersionUID = 1;

  public DiskFullException(String path) {
    super("no space left for " + path);
  }

  /** Whether that is one, or has one among its causes. */
  public static boolean isCauseOf(Throwable thrown) {
    return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
        .anyMatch(DiskFullException.class::isInstance);
  }
}
