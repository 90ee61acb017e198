package io.viewq.cluster.security;

import io.viewq.state.access.Revocation;
import io.viewq.state.access.RevokedTokens;
import java.util.Collection;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * How the cluster's map lists a {@link Revocation}: by a token's id, or its digest if only a group
 * knew it, or else {@code all}. A slash and the scope follow, if it has one.
 */
public final class RevocationText {
  private static final String DIGEST_PREFIX = "sha256:";
  private static final String BLANKET = "all";
  private static final Pattern ENTRY =
      Pattern.compile(
          "(" + DIGEST_PREFIX + ")?[0-9a-f]{16}(/[0-9a-f]{16})?|" + BLANKET + "/[0-9a-f]{16}");

  private RevocationText() {}

  public static boolean isWellFormed(String entry) {
    return ENTRY.matcher(entry).matches();
  }

  public static String of(String id, long scope) {
    return scope == 0 ? id : id + "/" + HexFormat.of().toHexDigits(scope);
  }

  public static String of(Revocation revocation) {
    String digest = DIGEST_PREFIX + HexFormat.of().toHexDigits(revocation.token());
    return of(revocation.isBlanket() ? BLANKET : digest, revocation.scope());
  }

  /** Takes an entry that {@link #isWellFormed}. */
  public static Revocation read(String entry) {
    String[] parts = entry.split("/", 2);
    return new Revocation(
        tokenOf(parts[0]), parts.length == 1 ? 0 : HexFormat.fromHexDigitsToLong(parts[1]));
  }

  public static RevokedTokens readAll(Collection<String> entries) {
    return RevokedTokens.of(entries.stream().map(RevocationText::read));
  }

  private static long tokenOf(String name) {
    if (name.startsWith(DIGEST_PREFIX)) {
      return HexFormat.fromHexDigitsToLong(name, DIGEST_PREFIX.length(), name.length());
    }
    return name.equals(BLANKET) ? 0 : TokenVerifier.digestOf(name);
  }
}
