package io.viewq.storage.identity;

import java.io.IOException;

/** The data directory is not this process's to use, and has been left as it was. */
public final class RefusedException extends IOException {
  private static final long serialVersionUID = 1;

  public RefusedException(String message) {
    super(message);
  }
}
