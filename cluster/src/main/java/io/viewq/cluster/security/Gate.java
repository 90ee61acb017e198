package io.viewq.cluster.security;

import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.state.access.Revocation;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.Requester;
import io.viewq.state.validation.ValidRequest;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Who is at the other end of one client connection. */
public final class Gate {

  private final @Nullable TokenVerifier verifier;
  private TokenVerifier.@Nullable Verified presented;
  // The revocations that do not include that token. While they stand, a request looks nothing up.
  private @Nullable RevokedTokens clearedBy;
  private boolean wasGranted;

  /** Makes a gate that takes the verifier's tokens, or that lets everyone in if there is none. */
  public Gate(@Nullable TokenVerifier verifier) {
    this.verifier = verifier;
  }

  /** Checks a token's signature ahead of {@link #present}, and admits nobody. For any thread. */
  public void expect(String token) {
    if (verifier != null && token.length() <= TokenFormat.MAX_CHARS) {
      var _ = verifier.verify(token, null);
    }
  }

  /** Takes a token in place of the last. The empty one stands for none. */
  @SuppressWarnings("ReferenceEquality")
  public TokenGrant present(String token) throws InvalidRequestException {
    if (verifier != null) {
      wasGranted = false;
      TokenVerifier.Verified last = presented;
      presented = token.length() > TokenFormat.MAX_CHARS ? null : verifier.verify(token, presented);
      clearedBy = presented == last ? clearedBy : null;
      if (presented == null && !token.isEmpty()) {
        throw unauthenticated(
            "The token is damaged, or is not this cluster's. Issue one with 'viewq token'.");
      }
    }
    return grant();
  }

  /**
   * Returns what the last token allows now. A node that may lack revocations takes only the tokens
   * with which operators find out why, and see {@link #requireRevocations} for what those may do.
   */
  @SuppressWarnings("ReferenceEquality")
  public TokenGrant grant() throws InvalidRequestException {
    if (verifier == null) {
      return TokenGrant.UNLIMITED;
    }
    wasGranted = false;
    if (presented == null) {
      throw unauthenticated("This cluster needs a bearer token. Issue one with 'viewq token'.");
    }
    TokenGrant grant = presented.grant();
    RevokedTokens revoked = verifier.revoked();
    boolean isRefused = presented.isRefusedByGroup().get();
    if (revoked != clearedBy || isRefused) {
      if (isRefused || revoked.includes(presented.bearer())) {
        throw new InvalidRequestException(
            ErrorCode.UNAUTHENTICATED,
            FailureCause.TOKEN_REVOKED,
            whyRevoked(presented.bearer(), revoked));
      }
      clearedBy = revoked;
    }
    if (verifier.millisLeft(grant) <= 0) {
      throw unauthenticated(
          "The token expired at %s. Issue another with 'viewq token'."
              .formatted(grant.expiry().orElseThrow()));
    }
    if (!verifier.isCurrent() && !grant.allows(Permission.MONITOR)) {
      requireRevocations();
    }
    wasGranted = true;
    return grant.among(verifier.nestedSites());
  }

  /**
   * Notes that a group has refused a token, of whose revocation this node has not heard. A client
   * that could still authenticate with it would connect again without end.
   */
  public void noteRefusalOf(Bearer bearer) {
    if (presented != null && bearer.equals(presented.bearer())) {
      presented.isRefusedByGroup().set(true);
    }
  }

  /** Whether a token is needed, and there was no good one when that was last judged. */
  public boolean isStranger() {
    return verifier != null && !wasGranted;
  }

  /** Judges the last token again, though no request has come. */
  public void review() {
    try {
      var _ = grant();
    } catch (InvalidRequestException _) {
      // The next request is told why.
    }
  }

  /** Returns the request as the last token may submit it. Nothing waits past the token's end. */
  public ValidRequest permit(ValidRequest request) throws InvalidRequestException {
    TokenGrant grant = grant();
    if (hasFieldsOfNodes(request)) {
      throw InvalidRequestException.invalid(
          "Only nodes set `bearer`, `revoked_tokens` and `with_site_zone`. Leave them out.");
    }
    ValidRequest permitted =
        grant.permit(request, presented == null ? Requester.NONE : presented.requester());
    requireRevocations();
    return verifier == null || request.waitMillis() == 0
        ? permitted
        : permitted.waitingAtMost(verifier.millisLeft(grant));
  }

  /** Must pass before any token reaches the cluster's data or changes its map. */
  public void requireRevocations() throws InvalidRequestException {
    if (verifier != null && !verifier.isCurrent()) {
      throw new InvalidRequestException(
          ErrorCode.NO_QUORUM,
          "This node has yet to learn from the others which tokens are revoked. Retry, on another"
              + " node if possible.");
    }
  }

  /** Returns the id of the last token, or the empty string if that was none or a bad one. */
  public String tokenId() {
    return presented == null ? "" : presented.grant().id();
  }

  /** Returns the last token as groups know it, if it was a good one. */
  public Optional<Bearer> bearer() {
    return presented == null ? Optional.empty() : Optional.of(presented.bearer());
  }

  /** Refuses a blanket revocation that would void good tokens. */
  public void requireNonePremature(List<String> revocations) throws InvalidRequestException {
    if (verifier != null
        && revocations.stream()
            .filter(RevocationText::isWellFormed)
            .map(RevocationText::read)
            .anyMatch(verifier::isPremature)) {
      throw InvalidRequestException.invalid(
          "To make room, that would void this node's signing key, or tokens that have not expired by its clock. Give it the new token.pub, or set the clocks.");
    }
  }

  /** Whether a token that this connection has presented, now or earlier, is revoked. */
  public boolean isRevoked(Bearer bearer) {
    return verifier != null && verifier.revoked().includes(bearer);
  }

  /** See {@link TokenVerifier#latestIssueSecond}. It is 0 in a cluster without tokens. */
  public long latestIssueSecond() {
    return verifier == null ? 0 : verifier.latestIssueSecond();
  }

  /** Returns the fingerprint of the key that signs tokens, or 0 in a cluster without them. */
  public int tokenKey() {
    return verifier == null ? 0 : verifier.keyFingerprint();
  }

  private static boolean hasFieldsOfNodes(ValidRequest valid) {
    return valid.bearer() != null
        || (!valid.isWrite()
            && (valid.request().getSearch().getRevokedTokensCount() > 0
                || valid.request().getReadEvents().getWithSiteZone()));
  }

  /** A new token can look older than its name's revocation, which would puzzle its owner. */
  private static String whyRevoked(Bearer bearer, RevokedTokens revoked) {
    if (revoked.covers(Revocation.ofKey(new Revocation(0, bearer.getScope()).key()))) {
      return "All tokens of this signing key are revoked, as they are after a restore into a new cluster. Give the cluster a new signing key, and issue other tokens.";
    }
    long firstGoodSecond = revoked.firstGoodSecondOf(bearer.getName());
    return bearer.getIssuedSecond() >= firstGoodSecond
        ? RevokedTokens.MESSAGE
        : "%s After a restore, or the revocation of its name, it must be dated %s or later. Release 0.5.0 and later date them so, after 'viewq cluster wait --cluster DIR'."
            .formatted(RevokedTokens.MESSAGE, Instant.ofEpochSecond(firstGoodSecond));
  }

  private static InvalidRequestException unauthenticated(String message) {
    return new InvalidRequestException(ErrorCode.UNAUTHENTICATED, message);
  }
}
