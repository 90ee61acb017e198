package io.viewq.cluster.security;

import io.viewq.cluster.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.interfaces.RSAPrivateCrtKey;
import java.security.spec.RSAPublicKeySpec;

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

  public String issue(TokenGrant grant) {
    return TokenFormat.write(grant, key);
  }

  public int keyFingerprint() {
    return TokenFormat.fingerprintOf(publicKey());
  }

  /** Returns what nodes check this key's tokens against. */
  PublicKey publicKey() {
    RSAPrivateCrtKey rsa = (RSAPrivateCrtKey) key;
    try {
      return KeyFactory.getInstance(TokenFormat.KEY_ALGORITHM)
          .generatePublic(new RSAPublicKeySpec(rsa.getModulus(), rsa.getPublicExponent()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has RSA", e);
    }
  }
}
