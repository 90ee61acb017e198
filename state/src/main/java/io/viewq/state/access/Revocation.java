package io.viewq.state.access;

/**
 * The revocation of one token, or a <em>blanket</em> one: of all tokens of a signing key, or of all
 * that expire by some second. A blanket revocation takes the place of those that it covers, and so
 * makes room without letting any token work again.
 *
 * @param token the digest of its id, or 0 for a blanket revocation
 * @param scope the fingerprint of the signing key, and the second of expiry, in 32 bits each.
 *     Either is 0 if there is none, or it is not known
 */
public record Revocation(long token, long scope) implements Comparable<Revocation> {
  private static final long LAST_SECOND = 0xFFFF_FFFFL;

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
