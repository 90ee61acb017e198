package io.viewq.dispatch.access;

import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import io.viewq.protocol.wire.Bearer;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * An unchanging set of revoked tokens, and of retired signing keys, all of whose tokens are
 * revoked. Both go by the digests that a {@link Bearer} has.
 */
public final class RevokedTokens {
  public static final RevokedTokens NONE = of(LongStream.empty(), LongStream.empty());

  /** What a bearer of one is told. */
  public static final String MESSAGE =
      "The token has been revoked. Issue another with 'viewq token'.";

  private final long[] tokens;
  private final long[] keys;

  private RevokedTokens(long[] tokens, long[] keys) {
    this.tokens = tokens;
    this.keys = keys;
  }

  public static RevokedTokens of(LongStream tokens, LongStream keys) {
    return new RevokedTokens(ascending(tokens), ascending(keys));
  }

  public static RevokedTokens read(RowReader in) {
    return of(readDigests(in), readDigests(in));
  }

  public RowWriter write(RowWriter out) {
    return write(keys, write(tokens, out));
  }

  public boolean includes(Bearer bearer) {
    return hasToken(bearer.getToken()) || has(keys, Integer.toUnsignedLong(bearer.getKey()));
  }

  public boolean hasToken(long token) {
    return has(tokens, token);
  }

  public boolean isEmpty() {
    return tokens.length == 0 && keys.length == 0;
  }

  /** Returns what to {@linkplain #apply apply} to this set so that it covers the other. */
  public RevokedTokens changeTo(RevokedTokens other) {
    return other.retiresMoreThan(this)
        ? other
        : of(Arrays.stream(other.tokens).filter(token -> !hasToken(token)), LongStream.empty());
  }

  /** A change that retires a key lists all tokens that still matter, so the set stays bounded. */
  public RevokedTokens apply(RevokedTokens change) {
    LongStream kept = change.retiresMoreThan(this) ? LongStream.empty() : Arrays.stream(tokens);
    return of(
        LongStream.concat(kept, Arrays.stream(change.tokens)),
        LongStream.concat(Arrays.stream(keys), Arrays.stream(change.keys)));
  }

  private boolean retiresMoreThan(RevokedTokens other) {
    return Arrays.stream(keys).anyMatch(key -> !has(other.keys, key));
  }

  private static boolean has(long[] digests, long digest) {
    return Arrays.binarySearch(digests, digest) >= 0;
  }

  private static long[] ascending(LongStream digests) {
    return digests.sorted().distinct().toArray();
  }

  private static LongStream readDigests(RowReader in) {
    long[] digests = new long[in.upTo(in.remaining() / Long.BYTES)];
    Arrays.setAll(digests, _ -> in.fixed());
    return Arrays.stream(digests);
  }

  private static RowWriter write(long[] digests, RowWriter out) {
    out.unsigned(digests.length);
    Arrays.stream(digests).forEach(out::fixed);
    return out;
  }
}
