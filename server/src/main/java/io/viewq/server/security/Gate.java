package io.viewq.server.security;

import io.viewq.dispatch.validation.InvalidRequestException;
import io.viewq.protocol.wire.ErrorCode;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Who is at the other end of one client connection. */
public final class Gate {
  private static final int MAX_TOKEN_CHARS = 4 << 10;

  private final @Nullable TokenVerifier verifier;
  private TokenVerifier.@Nullable Verified presented;
  // The revocations that do not include that token. While they stand, a request looks nothing up.
  private @Nullable List<String> clearedBy;

  /** Makes a gate that takes the verifier's tokens, or that lets everyone in if there is none. */
  public Gate(@Nullable TokenVerifier verifier) {
    this.verifier = verifier;
  }

  /** Checks a token's signature ahead of {@link #present}, and admits nobody. For any thread. */
  public void expect(String token) {
    if (verifier != null && token.length() <= MAX_TOKEN_CHARS) {
      var _ = verifier.verify(token, null);
    }
  }

  /** Takes a token in place of the last. The empty one stands for none. */
  @SuppressWarnings("ReferenceEquality")
  public Grant present(String token) throws InvalidRequestException {
    if (verifier != null) {
      TokenVerifier.Verified last = presented;
      presented = token.length() > MAX_TOKEN_CHARS ? null : verifier.verify(token, presented);
      clearedBy = presented == last ? clearedBy : null;
      if (presented == null && !token.isEmpty()) {
        throw unauthenticated(
            "The token is damaged, or is not this cluster's. Issue one with 'viewq token'.");
      }
    }
    return grant();
  }

  /** Returns what the last token allows now. */
  @SuppressWarnings("ReferenceEquality")
  public Grant grant() throws InvalidRequestException {
    if (verifier == null) {
      return Grant.UNLIMITED;
    }
    if (presented == null) {
      throw unauthenticated("This cluster needs a bearer token. Issue one with 'viewq token'.");
    }
    Grant grant = presented.grant();
    List<String> revoked = verifier.revoked();
    if (revoked != clearedBy) {
      if (Collections.binarySearch(revoked, grant.id()) >= 0) {
        throw unauthenticated("The token has been revoked. Issue another with 'viewq token'.");
      }
      clearedBy = revoked;
    }
    if (verifier.hasLapsed(grant)) {
      throw unauthenticated(
          "The token expired at %s. Issue another with 'viewq token'."
              .formatted(grant.expiry().orElseThrow()));
    }
    return grant;
  }

  private static InvalidRequestException unauthenticated(String message) {
    return new InvalidRequestException(ErrorCode.UNAUTHENTICATED, message);
  }
}
