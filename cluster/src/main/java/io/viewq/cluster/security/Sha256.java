package io.viewq.cluster.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Hashes text. */
final class Sha256 {
  /** Each HTTP request's token is hashed, and finding a digest costs more than using it. */
  private static final ThreadLocal<MessageDigest> DIGESTS = ThreadLocal.withInitial(Sha256::create);

  private Sha256() {}

  static byte[] of(String text) {
    return DIGESTS.get().digest(text.getBytes(UTF_8));
  }

  private static MessageDigest create() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
