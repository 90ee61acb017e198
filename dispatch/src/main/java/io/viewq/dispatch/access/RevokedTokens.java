package io.viewq.dispatch.access;

import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import io.viewq.protocol.wire.Bearer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.LongStream;

/** An unchanging set of revoked tokens, by the digests that a {@link Bearer} has. */
public final class RevokedTokens {
  public static final RevokedTokens NONE = of(LongStream.empty());

  /** What a bearer of one is told. */
  public static final String MESSAGE =
      "The token has been revoked. Issue another with 'viewq token'.";

  /** A group knows no ids, so the cluster's map lists what it gives back by this and the digest. */
  public static final String DIGEST_PREFIX = "sha256:";

  private final long[] tokens;

  private RevokedTokens(long[] tokens) {
    this.tokens = tokens;
  }

  public static RevokedTokens of(LongStream tokens) {
    return new RevokedTokens(tokens.sorted().distinct().toArray());
  }

  public static RevokedTokens read(RowReader in) {
    long[] digests = new long[in.upTo(in.remaining() / Long.BYTES)];
    Arrays.setAll(digests, _ -> in.fixed());
    return of(Arrays.stream(digests));
  }

  public RowWriter write(RowWriter out) {
    out.unsigned(tokens.length);
    Arrays.stream(tokens).forEach(out::fixed);
    return out;
  }

  public boolean includes(Bearer bearer) {
    return hasToken(bearer.getToken());
  }

  public boolean hasToken(long token) {
    return Arrays.binarySearch(tokens, token) >= 0;
  }

  public LongStream digests() {
    return Arrays.stream(tokens);
  }

  /** Returns what stands for a token in the cluster's map, if its id has been lost. */
  public static String entryFor(long digest) {
    return DIGEST_PREFIX + HexFormat.of().toHexDigits(digest);
  }

  public boolean isEmpty() {
    return tokens.length == 0;
  }

  /** Returns what to {@linkplain #apply apply} to this set so that it covers the other. */
  public RevokedTokens changeTo(RevokedTokens other) {
    return of(Arrays.stream(other.tokens).filter(token -> !hasToken(token)));
  }

  public RevokedTokens apply(RevokedTokens change) {
    return of(LongStream.concat(Arrays.stream(tokens), Arrays.stream(change.tokens)));
  }
}
