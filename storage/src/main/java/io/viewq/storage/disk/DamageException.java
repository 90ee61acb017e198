package io.viewq.storage.disk;

import java.io.IOException;

/** Something that was synced is missing or changed. The node must start blank. */
public final class DamageException extends IOException {
  private static final long serialVersionUID = 1;

  public DamageException(String message) {
    super(message);
  }

  public DamageException(String message, Throwable cause) {
    super(message, cause);
  }
}
