package io.viewq.server.topology;

import static java.util.function.Predicate.not;

import io.viewq.server.config.ConfigException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The part of the map that says which tokens are refused.
 *
 * @param ids in ascending order
 * @param keys in the order in which they were first seen. There are none until a token is revoked
 */
public record Revocations(List<String> ids, List<SigningKey> keys) {
  /** Every node keeps the list in memory, and gets it with each version of the map. */
  static final int MAX_IDS = 20_000;

  private static final Pattern TOKEN_ID = Pattern.compile("[0-9a-f]{16}");

  public List<String> retiredKeys() {
    return keys.stream().filter(SigningKey::retired).map(SigningKey::fingerprint).toList();
  }

  /** Whether a node with that key has yet to make it known. */
  public boolean lacksKey(String key) {
    return !ids.isEmpty() && indexOf(key) < 0;
  }

  /**
   * Returns the ids of an older map that a recovery has lost, as against dropped with their key.
   */
  public List<String> lostFrom(Revocations older) {
    int firstInUse = 0;
    while (firstInUse < older.keys.size()
        && retiredKeys().contains(older.keys.get(firstInUse).fingerprint())) {
      firstInUse++;
    }
    if (firstInUse == older.keys.size() && !retiredKeys().isEmpty()) {
      return List.of();
    }
    return without(older.retiringBefore(firstInUse).ids, ids);
  }

  /**
   * Adds ids. If the list is then too long, the keys before the proposer's are retired.
   *
   * @param key that of the node that proposes this, or empty
   */
  Revocations revoking(List<String> tokens, String key) {
    if (!tokens.stream().allMatch(TOKEN_ID.asMatchPredicate())) {
      // Not quoted, since it may be the token itself.
      throw new ConfigException(
          "a token's id is the 16 hexadecimal digits that 'viewq token' printed with it");
    }
    if (tokens.isEmpty() && ids.isEmpty()) {
      return this;
    }
    Revocations next = seeing(key).adding(tokens);
    if (next.ids.size() > MAX_IDS) {
      next = next.retiringBefore(next.indexOf(key));
    }
    if (next.ids.size() > MAX_IDS) {
      throw new ConfigException(
          "at most %d tokens can be revoked under one signing key. Replace the key, which voids this token too and makes room for more"
              .formatted(MAX_IDS));
    }
    return next;
  }

  private Revocations seeing(String key) {
    if (key.isEmpty() || indexOf(key) >= 0) {
      return this;
    }
    List<String> since = keys.isEmpty() ? List.of() : without(ids, revokedBefore(keys.size() - 1));
    SigningKey seen = new SigningKey(key, /* retired= */ false, since);
    return new Revocations(ids, Stream.concat(keys.stream(), Stream.of(seen)).toList());
  }

  /** One that is revoked again may be a token of the newest key, so it counts as revoked now. */
  private Revocations adding(List<String> tokens) {
    return new Revocations(
        Stream.concat(ids.stream(), tokens.stream()).distinct().sorted().toList(),
        keys.stream()
            .map(
                key ->
                    new SigningKey(
                        key.fingerprint(), key.retired(), without(key.revokedBefore(), tokens)))
            .toList());
  }

  private Revocations retiringBefore(int index) {
    if (index <= 0) {
      return this;
    }
    List<SigningKey> next = new ArrayList<>(keys);
    for (int i = 0; i <= index; i++) {
      SigningKey key = keys.get(i);
      next.set(i, new SigningKey(key.fingerprint(), key.retired() || i < index, List.of()));
    }
    return new Revocations(without(ids, revokedBefore(index)), next);
  }

  private List<String> revokedBefore(int index) {
    return keys.stream().limit(index + 1).flatMap(key -> key.revokedBefore().stream()).toList();
  }

  private int indexOf(String key) {
    return IntStream.range(0, keys.size())
        .filter(i -> keys.get(i).fingerprint().equals(key))
        .findFirst()
        .orElse(-1);
  }

  private static List<String> without(List<String> ids, List<String> others) {
    Set<String> left = new HashSet<>(others);
    return ids.stream().filter(not(left::contains)).toList();
  }
}
