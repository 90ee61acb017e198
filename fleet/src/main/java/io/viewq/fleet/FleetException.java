package io.viewq.fleet;

import java.io.IOException;

/** A cluster could not be run or driven. The message tells a user all that is known. */
public final class FleetException extends IOException {
  private static final long serialVersionUID = 1;

  public FleetException(String message) {
    super(message);
  }

  public FleetException(String message, Throwable cause) {
    super(message, cause);
  }
}
