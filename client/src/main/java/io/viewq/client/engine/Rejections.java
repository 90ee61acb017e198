package io.viewq.client.engine;

import io.viewq.client.io.EventLoop;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges whether a group's nodes and this client refuse each other. One node's bad certificate is
 * only that node's failure, and a rejection from before a call began says nothing of its token.
 */
final class Rejections {
  // One address may be a balancer's, which leads to another node at each connection.
  private static final int LEAST_REJECTIONS = 6;
  // Until then, a node that has not answered a new connection may only be slow.
  private static final long SILENCE_MILLIS = 10_000;

  private final List<Link> all;
  private final List<Link> voters;
  private final List<Link> rejected;
  private final StandbySite standbySite;

  /** Learned addresses that lead nowhere or astray have no say, or they would outvote a tunnel. */
  Rejections(List<Link> replicas, List<Link> seeds, List<Link> all, StandbySite standbySite) {
    this.standbySite = standbySite;
    this.all = all;
    Stream<Link> nodes =
        replicas.stream().anyMatch(link -> link.wasReached() && !link.isForeign())
            ? replicas.stream()
            : seeds.stream().filter(link -> link.isGiven() || link.wasReached());
    this.voters = nodes.filter(link -> !link.isForeign()).collect(Collectors.toList());
    this.rejected = voters.stream().filter(Link::isRejected).collect(Collectors.toList());
  }

  /**
   * Returns why trying on is futile, if it is: the standby says so, or half of the nodes do and the
   * rest are down.
   */
  @Nullable String ending(Exchange call) {
    if (standbySite.isTokenSurelyRefusedDuring(call)) {
      return standbySite.tokenRefusalDuring(call);
    }
    long startedAt = call.startedAt();
    long rejectedSince = rejected.stream().mapToLong(Link::rejectedSince).min().orElse(startedAt);
    boolean countsSilence = EventLoop.now() - Math.max(startedAt, rejectedSince) >= SILENCE_MILLIS;
    Predicate<Link> isDown =
        link -> link.isFailing() && !link.isEstablished() && (countsSilence || !link.isOpen());
    boolean isFutile =
        2 * rejected.size() >= voters.size()
            && rejected.stream().mapToInt(Link::rejections).sum() >= LEAST_REJECTIONS
            && all.stream().allMatch(isDown);
    return isFutile ? causeDuring(call) : null;
  }

  /**
   * Returns why a call has missed its deadline, if most nodes say so and none has let it in. One
   * node's word on a revocation is enough, since no other could know better. So is the standby's.
   */
  @Nullable String explaining(Exchange call) {
    String atStandby = standbySite.tokenRefusalDuring(call);
    if (atStandby != null || all.stream().anyMatch(Link::isEstablished)) {
      return atStandby;
    }
    boolean areMostRefusing =
        2 * voters.stream().filter(link -> link.rejections() > 0).count() > voters.size();
    return voters.stream()
        .filter(link -> link.wasRejectedDuring(call) && (areMostRefusing || link.isTokenRevoked()))
        .findFirst()
        .map(Link::lastFailure)
        .orElse(null);
  }

  private @Nullable String causeDuring(Exchange call) {
    return voters.stream()
        .filter(link -> link.wasRejectedDuring(call))
        .findFirst()
        .map(Link::lastFailure)
        .orElse(null);
  }
}
