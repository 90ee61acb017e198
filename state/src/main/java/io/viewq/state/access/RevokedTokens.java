package io.viewq.state.access;

import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.Found;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * An unchanging set of {@link Revocation}s, which name tokens by the digests that a {@link Bearer}
 * has.
 */
public final class RevokedTokens {
  public static final RevokedTokens NONE = of(LongStream.empty());

  /** What a bearer of one is told. */
  public static final String MESSAGE =
      "The token has been revoked. Issue another with 'viewq token'.";

  private final long[] tokens;

  /** One for each token, or none if all would be 0. */
  private final long[] scopes;

  private final long expiredBySecond;
  private final long firstGoodSecondOfAll;

  private RevokedTokens(List<Revocation> sorted) {
    tokens = sorted.stream().mapToLong(Revocation::token).toArray();
    scopes =
        sorted.stream().anyMatch(Revocation::hasScope)
            ? sorted.stream().mapToLong(Revocation::scope).toArray()
            : new long[0];
    expiredBySecond =
        sorted.stream()
            .filter(Revocation::isBlanket)
            .mapToLong(Revocation::expirySecond)
            .max()
            .orElse(0);
    firstGoodSecondOfAll = lookUpFirstGoodSecond(Revocation.ALL_NAMES);
  }

  public static RevokedTokens of(LongStream tokens) {
    return of(tokens.mapToObj(token -> new Revocation(token, 0)));
  }

  /** Leaves out those that a blanket revocation among them covers. */
  public static RevokedTokens of(Stream<Revocation> revocations) {
    RevokedTokens given = new RevokedTokens(revocations.sorted().distinct().toList());
    return given.stream().anyMatch(given::supersedes)
        ? new RevokedTokens(given.stream().filter(it -> !given.supersedes(it)).toList())
        : given;
  }

  /** It must end the row or entry, since the scopes follow only if there are any. */
  public static RevokedTokens read(RowReader in) {
    long[] digests = new long[in.upTo(in.remaining() / Long.BYTES)];
    Arrays.setAll(digests, _ -> in.fixed());
    boolean hasScopes = in.remaining() > 0;
    return of(
        Arrays.stream(digests)
            .mapToObj(token -> new Revocation(token, hasScopes ? in.fixed() : 0)));
  }

  public RowWriter write(RowWriter out) {
    out.unsigned(tokens.length);
    Arrays.stream(tokens).forEach(out::fixed);
    Arrays.stream(scopes).forEach(out::fixed);
    return out;
  }

  /** Reverses {@link #listIn}. */
  public static RevokedTokens listedIn(Found found) {
    return of(
        IntStream.range(0, found.getRevokedTokensCount())
            .mapToObj(
                i ->
                    new Revocation(
                        found.getRevokedTokens(i),
                        i < found.getRevokedScopesCount() ? found.getRevokedScopes(i) : 0)));
  }

  public void listIn(Found.Builder found) {
    Arrays.stream(tokens).forEach(found::addRevokedTokens);
    Arrays.stream(scopes).forEach(found::addRevokedScopes);
  }

  /** Returns a number by which nodes tell whether two sets are the same. */
  public long sum() {
    return Arrays.stream(tokens).sum() + Arrays.stream(scopes).sum();
  }

  public boolean includes(Bearer bearer) {
    return includes(
        bearer.getToken(), bearer.getScope(), bearer.getName(), bearer.getIssuedSecond());
  }

  /** Takes the fields of a {@link Bearer}. */
  public boolean includes(long token, long scope, long name, long issuedSecond) {
    return hasToken(token)
        || (hasScopes() && supersedes(new Revocation(token, scope)))
        || includesName(name, issuedSecond);
  }

  /** Whether a revocation of that name covers a token of that date. */
  public boolean includesName(long name, long issuedSecond) {
    return issuedSecond < firstGoodSecondOf(name);
  }

  /** Returns the earliest date that a token of that name must have, or 0 if any will do. */
  public long firstGoodSecondOf(long name) {
    return hasScopes() ? Math.max(firstGoodSecondOfAll, lookUpFirstGoodSecond(name)) : 0;
  }

  private long lookUpFirstGoodSecond(long name) {
    long first = 0;
    int index = firstAtLeast(new Revocation(name, Long.MIN_VALUE));
    for (; index < tokens.length && tokens[index] == name; index++) {
      if (get(index).isOfName()) {
        first = Math.max(first, get(index).lastIssueSecond() + 1);
      }
    }
    return first;
  }

  public boolean hasToken(long token) {
    return Arrays.binarySearch(tokens, token) >= 0;
  }

  /** Whether every token that it revokes is refused already. */
  public boolean covers(Revocation revocation) {
    return has(revocation)
        || supersedes(revocation)
        || (!revocation.isBlanket() && has(new Revocation(revocation.token(), 0)));
  }

  /** Whether another revocation, a blanket one, covers it. */
  public boolean supersedes(Revocation revocation) {
    long second = revocation.expirySecond();
    return revocation.isBlanket()
        ? second != 0 && second < expiredBySecond
        : (second != 0 && second <= expiredBySecond)
            || (revocation.key() != 0 && has(Revocation.ofKey(revocation.key())));
  }

  public Stream<Revocation> stream() {
    return IntStream.range(0, tokens.length).mapToObj(this::get);
  }

  public boolean isEmpty() {
    return tokens.length == 0;
  }

  public boolean hasScopes() {
    return scopes.length > 0;
  }

  public boolean isSameAs(RevokedTokens other) {
    return Arrays.equals(tokens, other.tokens) && Arrays.equals(scopes, other.scopes);
  }

  /** Returns what to {@linkplain #apply apply} to this set so that it covers the other. */
  public RevokedTokens changeTo(RevokedTokens other) {
    return of(other.stream().filter(it -> !covers(it)));
  }

  public RevokedTokens apply(RevokedTokens change) {
    return of(Stream.concat(stream(), change.stream()));
  }

  private Revocation get(int index) {
    return new Revocation(tokens[index], hasScopes() ? scopes[index] : 0);
  }

  private boolean has(Revocation sought) {
    int index = firstAtLeast(sought);
    return index < tokens.length && get(index).equals(sought);
  }

  private int firstAtLeast(Revocation sought) {
    int from = 0;
    for (int to = tokens.length; from < to; ) {
      int middle = (from + to) >>> 1;
      if (get(middle).compareTo(sought) < 0) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }
}
