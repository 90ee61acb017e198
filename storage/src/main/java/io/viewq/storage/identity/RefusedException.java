package io.viewq.storage.identity;

import java.io.IOException;

/** The data directory is not this process's to use, and has been left as it was. */
public final class RefusedException extends IOException {
  private static final long serialVersionUID = 1;

  public RefusedException(String message) {
    super(message);
  }

  public static RefusedException unknownFormat(String what, long found, int known) {
    return new RefusedException(
        "%s is in format %d, but this version of viewq knows only format %d"
            .formatted(what, found, known));
  }
}
