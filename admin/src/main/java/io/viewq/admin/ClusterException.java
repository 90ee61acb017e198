package io.viewq.admin;

import java.io.IOException;

/** A cluster could not be run or driven. The message tells a user all that is known. */
public final class ClusterException extends IOException {
  private static final long serialVersionUID = 1;

  public ClusterException(String message) {
    super(message);
  }

  public ClusterException(String message, Throwable cause) {
    super(message, cause);
  }
}
