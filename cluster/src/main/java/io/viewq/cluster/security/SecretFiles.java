package io.viewq.cluster.security;

import io.viewq.cluster.config.DraftFile;
import java.io.IOException;
import java.nio.file.Path;

/** Creates files that only their owner can read, from their first moment. */
public final class SecretFiles {
  private SecretFiles() {}

  /** Writes a new file, whole or not at all. It fails if there is one. */
  public static void write(Path file, String text) throws IOException {
    try (DraftFile draft = DraftFile.ofSecret(file, text)) {
      draft.create();
    }
  }
}
