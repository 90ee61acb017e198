package io.viewq.storage.disk;

import java.io.IOException;

/** The disk has no room. The same call may succeed once space has been freed. */
public final class DiskFullException extends IOException {
  private static final long serialVersionUID = 1;

  public DiskFullException(String path) {
    super("no space left for " + path);
  }
}
