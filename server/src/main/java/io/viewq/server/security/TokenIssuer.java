package io.viewq.server.security;

import io.viewq.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;

/** Holds the key with which a cluster's tokens are made. No node has it. For any thread. */
public final class TokenIssuer {
  static final String KEY_FILE = "keys/token.key";

  private final PrivateKey key;

  TokenIssuer(PrivateKey key) {
    this.key = key;
  }

  /** Reads the key from the directory that {@code viewq init} wrote. */
  public static TokenIssuer of(Path clusterDirectory) throws IOException {
    Path file = clusterDirectory.resolve(KEY_FILE);
    if (Files.notExists(file)) {
      throw new ConfigException(
          "%s has no %s; give the directory in which 'viewq init' created a secure cluster"
              .formatted(clusterDirectory, KEY_FILE));
    }
    return new TokenIssuer(Pem.readPrivateKey(file, TokenFormat.KEY_ALGORITHM));
  }

  public String issue(Grant grant) {
    return TokenFormat.write(grant, key);
  }
}
