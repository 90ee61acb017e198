package io.viewq.admin.tokens;

import io.viewq.admin.connect.Reached;
import io.viewq.admin.nodes.Nodes;
import io.viewq.cluster.security.RevocationText;
import io.viewq.cluster.security.TokenVerifier;
import io.viewq.cluster.topology.Topology;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.state.access.Revocation;
import io.viewq.state.access.RevokedTokens;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Revokes all tokens that some names have been given so far, from whatever copy of the signing key.
 *
 * <p>Tokens are dated by their issuers' clocks. To miss one is worse than to refuse a new one, so
 * "so far" is the latest time that this machine or any node knows of.
 *
 * @param lastSecond tokens of this date or an earlier one are covered
 * @param earlierNodes those that run a release which goes only by tokens' ids
 */
public record NameRevocation(List<String> names, long lastSecond, List<String> earlierNodes) {
  /** Beyond this the clocks disagree, and waiting would not be worth the delay. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  /** Asks the nodes what time they know of, unless there are no names. */
  public static NameRevocation of(List<String> names, Reached cluster, Topology map) {
    if (names.isEmpty()) {
      return new NameRevocation(names, 0, List.of());
    }
    Map<NodeAddress, Optional<Instant>> answers;
    try (Nodes nodes = Nodes.of(cluster)) {
      answers = nodes.latestIssues();
    }
    RevokedTokens revoked = RevocationText.readAll(map.revoked());
    Stream<Long> times =
        Stream.concat(Stream.of(Instant.now()), answers.values().stream().flatMap(Optional::stream))
            .map(Instant::getEpochSecond);
    // A replacement is dated after the name's last revocation, though no clock may be there yet.
    Stream<Long> replacements =
        names.stream().map(name -> revoked.firstGoodSecondOf(TokenVerifier.digestOfName(name)));
    return new NameRevocation(
        names,
        Stream.concat(times, replacements).max(Long::compare).orElseThrow(),
        cluster.map().getNodesList().stream()
            .filter(node -> answers.containsKey(node) && answers.get(node).isEmpty())
            .map(node -> "n" + node.getNumber())
            .toList());
  }

  /** Returns what to add to the map's list. */
  public List<String> entries() {
    return names.stream()
        .map(
            name ->
                RevocationText.of(Revocation.ofName(TokenVerifier.digestOfName(name), lastSecond)))
        .toList();
  }

  /**
   * Waits until the last second is over, so that a token which is issued afterwards is not covered.
   * Returns false at once if that is far ahead of this machine's clock.
   */
  public boolean awaitLastSecond() throws InterruptedException {
    Duration left = Duration.between(Instant.now(), Instant.ofEpochSecond(lastSecond + 1));
    if (left.compareTo(LONGEST_WAIT) > 0) {
      return false;
    }
    Thread.sleep(left);
    return true;
  }
}
