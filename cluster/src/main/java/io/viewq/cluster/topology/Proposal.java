package io.viewq.cluster.topology;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;
import static com.fasterxml.jackson.annotation.Nulls.AS_EMPTY;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import io.viewq.cluster.security.RevocationText;
import io.viewq.state.access.Revocation;
import io.viewq.state.access.RevokedTokens;

/**
 * A change, and how to go about it.
 *
 * @param dryRun only says what the map would become
 * @param force goes ahead even if one rack's failure could then stop a group
 * @param token the token with which it was made, as {@link RevocationText} names it, or empty. Only
 *     a node sets it
 */
public record Proposal(
    MapChange change,
    boolean dryRun,
    boolean force,
    @JsonInclude(NON_EMPTY) @JsonSetter(nulls = AS_EMPTY) String token) {
  public Proposal(MapChange change, boolean dryRun, boolean force) {
    this(change, dryRun, force, "");
  }

  public static Proposal of(MapChange change) {
    return new Proposal(change, /* dryRun= */ false, /* force= */ false);
  }

  public Proposal asDryRun() {
    return new Proposal(change, /* dryRun= */ true, force, token);
  }

  public Proposal by(String tokenId) {
    return new Proposal(change, dryRun, force, tokenId);
  }

  /** Whether its token is revoked in that map, of which the node that took it may not know. */
  public boolean isDeniedBy(Topology map) {
    if (token.isEmpty()) {
      return false;
    }
    RevokedTokens revoked = RevocationText.readAll(map.revoked());
    Revocation own = RevocationText.read(token);
    return revoked.hasToken(own.token()) || revoked.supersedes(own);
  }
}
