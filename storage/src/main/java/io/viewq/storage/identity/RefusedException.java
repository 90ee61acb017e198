package io.viewq.storage.identity;

import java.io.IOException;

/** The data directory is not this process's to use, and has been left as it was. */
public final class RefusedException extends IOException {
  private static final long serialVersionUID = 1;

  public RefusedException(String message) {
    super(message);
  }

  public static RefusedException unknownFormat(String what, long found, int known) {
    return newerFormat(
        "%s is in format %d, but this version of viewq knows only format %d"
            .formatted(what, found, known));
  }

  public static RefusedException newerFormat(String finding) {
    return new RefusedException(
        finding
            + ". Run the newer viewq that wrote it. If none has, the data is damaged: move the data"
            + " directory away, and the node rebuilds it from the others");
  }
}
