package io.viewq.cluster.topology;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;
import static com.fasterxml.jackson.annotation.Nulls.AS_EMPTY;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import io.viewq.cluster.security.RevocationText;
import io.viewq.protocol.wire.Bearer;
import io.viewq.state.access.Revocation;
import io.viewq.state.access.RevokedTokens;
import java.util.List;
import java.util.stream.Stream;

/**
 * A change, and how to go about it.
 *
 * @param dryRun only says what the map would become
 * @param force goes ahead even if one rack's failure could then stop a group
 * @param token the token with which it was made, as {@link RevocationText} names it, or empty. From
 *     level 3, a space and the least revocation of its name that would cover it follow. Only a node
 *     sets it
 */
public record Proposal(
    MapChange change,
    boolean dryRun,
    boolean force,
    @JsonInclude(NON_EMPTY) @JsonSetter(nulls = AS_EMPTY) String token) {
  /** It changes nothing, and so is answered with the directory's present map. */
  public static final Proposal FOR_PRESENT_MAP = of(new MapChange.Undrain(List.of())).asDryRun();

  public Proposal(MapChange change, boolean dryRun, boolean force) {
    this(change, dryRun, force, "");
  }

  public static Proposal of(MapChange change) {
    return new Proposal(change, /* dryRun= */ false, /* force= */ false);
  }

  public Proposal asDryRun() {
    return new Proposal(change, /* dryRun= */ true, force, token);
  }

  /** Returns it as made with that token, in the words that a directory of that level knows. */
  public Proposal by(String tokenId, Bearer bearer, int level) {
    return new Proposal(change, dryRun, force, textOf(tokenId, bearer, level));
  }

  /** Returns the {@link #token} that {@link #by} gives. */
  public static String textOf(String tokenId, Bearer bearer, int level) {
    String text = RevocationText.of(tokenId, bearer.getScope());
    if (level >= Revocation.NAMES_LEVEL) {
      text +=
          " " + RevocationText.of(Revocation.ofName(bearer.getName(), bearer.getIssuedSecond()));
    }
    return text;
  }

  /** Whether its token is revoked in that map, of which the node that took it may not know. */
  public boolean isDeniedBy(Topology map) {
    if (token.isEmpty()) {
      return false;
    }
    RevokedTokens revoked = RevocationText.readAll(map.revoked());
    return Stream.of(token.split(" ", -1))
        .map(RevocationText::read)
        .anyMatch(
            own ->
                own.isOfName()
                    ? revoked.includesName(own.token(), own.lastIssueSecond())
                    : revoked.hasToken(own.token()) || revoked.supersedes(own));
  }
}
