package io.viewq.server.topology;

import static java.util.stream.Collectors.toSet;

import io.viewq.dispatch.access.RevokedTokens;
import io.viewq.server.config.ConfigException;
import io.viewq.server.security.TokenVerifier;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The rules of the map's list of revoked tokens. It only grows: an id does not say which key signed
 * its token, so nothing can show that it is no longer needed.
 */
public final class Revocations {
  /** Each version of the map carries the list, in about 1 MB when full, and each group a copy. */
  static final int MAX_IDS = 100_000;

  private static final Pattern TOKEN_ID =
      Pattern.compile("(" + RevokedTokens.DIGEST_PREFIX + ")?[0-9a-f]{16}");

  private Revocations() {}

  /**
   * Returns the entries whose tokens the list lacks. One that a recovery has lost may come back
   * both as an id and as a digest, and must take room only once.
   */
  public static List<String> missingFrom(List<String> revoked, Collection<String> entries) {
    Set<String> missing = new LinkedHashSet<>(entries);
    revoked.forEach(missing::remove);
    if (!missing.isEmpty()) {
      Set<Long> digests = revoked.stream().map(TokenVerifier::digestOfEntry).collect(toSet());
      missing.removeIf(entry -> digests.contains(TokenVerifier.digestOfEntry(entry)));
    }
    return List.copyOf(missing);
  }

  static List<String> adding(List<String> revoked, List<String> tokens) {
    if (!tokens.stream().allMatch(TOKEN_ID.asMatchPredicate())) {
      // Not quoted, since it may be the token itself.
      throw new ConfigException(
          "a token's id is the 16 hexadecimal digits that 'viewq token' printed with it");
    }
    List<String> all =
        Stream.concat(revoked.stream(), missingFrom(revoked, tokens).stream()).toList();
    if (all.size() > MAX_IDS) {
      throw new ConfigException(
          "at most %d tokens can be revoked. To void this one, replace the signing key"
              .formatted(MAX_IDS));
    }
    return all;
  }
}
