package io.viewq.state.access;

/**
 * The revocation of one token, or a <em>blanket</em> one: of all tokens of a signing key, or of all
 * that expire by some second. A blanket revocation takes the place of those that it covers, and so
 * makes room without letting any token work again.
 *
 * <p>The revocation <em>of a name</em> covers the tokens that were issued to it up to some second.
 * It has the same two numbers, so that level 2 stores it and passes it on, as that of a token which
 * nobody has. Real keys have odd fingerprints, which leaves the even ones to hold that second.
 *
 * @param token the digest of its id or of the name, or 0 for a blanket revocation
 * @param scope the fingerprint of the signing key, and the second of expiry, in 32 bits each.
 *     Either is 0 if there is none, or it is not known
 */
public record Revocation(long token, long scope) implements Comparable<Revocation> {
  /** From this level, log entries and proposals tell their token's name and date. */
  public static final int NAMES_LEVEL = 3;

  /** Only a restore makes the revocation of all names, and only into a cluster of this level. */
  public static final int ALL_NAMES_LEVEL = 4;

  /** Stands for every name's digest. */
  static final long ALL_NAMES = 1;

  private static final long LAST_SECOND = 0xFFFF_FFFFL;

  /** In 2023, before any token had a date. A name's second counts from here, in 31 bits. */
  private static final long NAME_EPOCH_SECOND = 1_700_000_000;

  private static final int NAME_SECOND_SHIFT = Integer.SIZE + 1;

  /** In 2091. A token with a later date could not be revoked by its name. */
  public static final long LAST_ISSUE_SECOND = NAME_EPOCH_SECOND + Integer.MAX_VALUE;

  /** An expiry that does not fit counts as none. */
  public static long scopeOf(int key, long expirySecond) {
    return (long) key << Integer.SIZE
        | (expirySecond < 0 || expirySecond > LAST_SECOND ? 0 : expirySecond);
  }

  public static Revocation ofKey(int key) {
    return new Revocation(0, scopeOf(key, 0));
  }

  public static Revocation ofExpiredBy(long second) {
    return new Revocation(0, scopeOf(0, second));
  }

  /** Covers the tokens of a name that were issued in that second or before, or have no date. */
  public static Revocation ofName(long name, long lastIssueSecond) {
    long offset = Math.clamp(lastIssueSecond - NAME_EPOCH_SECOND, 1, Integer.MAX_VALUE);
    return new Revocation(name, offset << NAME_SECOND_SHIFT);
  }

  public static Revocation ofAllNames(long lastIssueSecond) {
    return ofName(ALL_NAMES, lastIssueSecond);
  }

  public boolean isOfName() {
    return token != 0 && hasScope() && Long.numberOfTrailingZeros(scope) >= NAME_SECOND_SHIFT;
  }

  /** Only for one that {@link #isOfName}. */
  public long lastIssueSecond() {
    return NAME_EPOCH_SECOND + (scope >>> NAME_SECOND_SHIFT);
  }

  public boolean isBlanket() {
    return token == 0 && hasScope();
  }

  public boolean hasScope() {
    return scope != 0;
  }

  public int key() {
    return (int) (scope >> Integer.SIZE);
  }

  public long expirySecond() {
    return scope & LAST_SECOND;
  }

  @Override
  public int compareTo(Revocation other) {
    return token == other.token
        ? Long.compare(scope, other.scope)
        : Long.compare(token, other.token);
  }
}
