package io.viewq.cluster.topology;

import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.security.RevocationText;
import io.viewq.state.access.Revocation;
import io.viewq.state.access.RevokedTokens;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The rules of the map's list of revoked tokens. An entry leaves it only for a blanket {@link
 * Revocation} that covers it. One without a scope never can, so those have a limit of their own.
 */
public final class Revocations {
  /** Each version of the map carries the list, in about 1 MB for so many, and each group a copy. */
  static final int MAX_IDS = 100_000;

  /** Nothing says when the last token of a name has expired, so these never leave the list. */
  static final int MAX_OF_NAMES = 50_000;

  private Revocations() {}

  /** Returns the entries that the list does not cover, in whatever form it has their tokens. */
  public static List<String> missingFrom(List<String> revoked, Collection<String> entries) {
    Set<String> missing = new LinkedHashSet<>(entries);
    revoked.forEach(missing::remove);
    if (!missing.isEmpty()) {
      RevokedTokens listed = RevocationText.readAll(revoked);
      missing.removeIf(entry -> listed.covers(RevocationText.read(entry)));
    }
    return List.copyOf(missing);
  }

  /** Whether the list can take those entries only together with blanket revocations. */
  public static boolean needRoom(List<String> revoked, List<String> entries) {
    Stream<String> all =
        Stream.concat(revoked.stream(), entries.stream().filter(RevocationText::isWellFormed));
    return hasTooMany(RevocationText.readAll(all.toList()), Revocation::hasScope);
  }

  static List<String> adding(Topology map, List<String> entries) {
    if (!entries.stream().allMatch(RevocationText::isWellFormed)) {
      // Not quoted, since it may be the token itself.
      throw new ConfigException(
          "a token's id is the 16 hexadecimal digits that 'viewq token' printed with it");
    }
    List<String> added = missingFrom(map.revoked(), entries);
    List<String> list = Stream.concat(map.revoked().stream(), added.stream()).toList();
    RevokedTokens all = RevocationText.readAll(list);
    if (hasTooMany(all, Revocation::hasScope) || hasTooMany(all, it -> !it.hasScope())) {
      throw new ConfigException(
          "at most %d such tokens can be revoked. To void this one, replace the signing key. 'viewq revoke --cluster DIR' then has room for the new key's tokens"
              .formatted(MAX_IDS));
    }
    if (all.stream().filter(Revocation::isOfName).count() > MAX_OF_NAMES) {
      throw new ConfigException(
          "names can be revoked at most %d times. Revoke the tokens by their ids, which issued.tsv lists. For any that it lacks, replace the signing key"
              .formatted(MAX_OF_NAMES));
    }
    return list.stream().filter(it -> !all.supersedes(RevocationText.read(it))).toList();
  }

  private static boolean hasTooMany(RevokedTokens all, Predicate<Revocation> kind) {
    return all.stream().filter(it -> kind.test(it) && !it.isBlanket() && !it.isOfName()).count()
            > MAX_IDS
        || all.stream().filter(Revocation::isBlanket).count() > MAX_IDS;
  }
}
