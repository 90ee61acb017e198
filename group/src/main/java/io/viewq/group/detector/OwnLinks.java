package io.viewq.group.detector;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Judges whether this node has {@link Pace#SLOW_LINKS}: its links are full, and its peers' can
 * carry twice as much.
 *
 * <p>Full links alone look the same on a bad cable and on a network that is slow for all, and the
 * followers' links are too idle to show which it is. So a node tells one peer at what rate its
 * links are full, and that holds a {@link SpeedTrial} with the others. Later it holds trials of its
 * own, to learn when it has been mended.
 */
final class OwnLinks {

  /** Links that carry more are busy rather than bad, and a trial would need too much padding. */
  private static final int FASTEST_SLOW_RATE = 13 << 20;

  /** A passed trial is reported for this long. */
  private static final long RESULT_MILLIS = 5_000;

  /** A peer is asked for this long, and holds no second trial within twice that. */
  private static final long REQUEST_MILLIS = 500;

  /** Enough padding to need large packets. */
  private static final int LEAST_BYTES = 4 << 10;

  /** A node that was slow must carry this much at least, so that a small burst does not pass. */
  private static final int LEAST_BYTES_IF_SLOW = 32 << 10;

  private final int replicas;
  private final Congestion sending = new Congestion(PeerHealth::outbound);
  private final Congestion receiving = new Congestion(PeerHealth::inbound);

  /** The time between requests, since padding adds to a full network's load. */
  private final BackOff rest = new BackOff(2_000, 128_000);

  /** The time between a slow node's trials. It grows if they cannot show the fault. */
  private final BackOff recovery = new BackOff(10_000, 640_000);

  private @Nullable PeerHealth asked;
  private long askedAt;
  private long nextRequestAt;
  private int requests;

  private @Nullable SpeedTrial trial;
  private long nextTrialAt;
  private int testedRate;
  private long testedAt;

  /** What the links carried when they were found slow, or 0 while they are not. */
  private int slowRate;

  private boolean hasFailedOwnTrial;

  /** Takes the number of replicas that a group has. */
  OwnLinks(int replicas) {
    this.replicas = replicas;
  }

  /**
   * Takes a tick, once the peers are sampled. A node that is stuck or held up has late links
   * anyway.
   */
  void judge(List<PeerHealth> trusted, boolean isStuck, long now, long stepMillis) {
    int majority = replicas / 2 + 1;
    // So many that each majority needs one of them. A single one may be the peer's fault.
    int leastLate = Math.max(2, Math.min(trusted.size() + 1, replicas) + 1 - majority);
    if (!trusted.isEmpty() && trusted.getFirst().isAtAnotherSite()) {
      leastLate = 2; // Sites, of which there may be fewer than replicas.
    }
    sending.sample(trusted, leastLate, now, stepMillis);
    receiving.sample(trusted, leastLate, now, stepMillis);
    if (isStuck) {
      sending.forget();
    }
    // If the others are no majority, any sequencer would have to send every entry here.
    if (isStuck || trusted.size() < majority) {
      receiving.forget();
    }
    testedRate = now - testedAt > RESULT_MILLIS ? 0 : testedRate;
    if (slowRate == 0 && fullRate() > 0 && !trusted.isEmpty()) {
      compareWith(trusted, now);
    }
    if (trial != null) {
      conclude(trial, now);
    } else if (now >= nextTrialAt) {
      beginTrialIfNeeded(trusted, now);
    }
  }

  private void compareWith(List<PeerHealth> trusted, long now) {
    if (trusted.stream().anyMatch(peer -> peer.report().testedRate() >= fullRate())) {
      slowRate = fullRate();
      hasFailedOwnTrial = false;
      trial = null;
      nextTrialAt = now + recovery.millis(now);
      nextRequestAt = now;
      rest.reset();
    } else if (now >= nextRequestAt) {
      asked = trusted.get(Math.floorMod(requests++, trusted.size()));
      askedAt = now;
      nextRequestAt = now + rest.millis(now);
      rest.prolong(now);
    }
  }

  private void beginTrialIfNeeded(List<PeerHealth> trusted, long now) {
    int peersRate = 0;
    for (PeerHealth peer : trusted) {
      peersRate = Math.max(peersRate, peer.report().fullRate());
    }
    if (!areSlow() && (peersRate <= testedRate || fullRate() > 0)) {
      return;
    }
    List<PeerHealth> partners =
        trusted.stream()
            .filter(peer -> peer.report().fullRate() == 0 && !peer.report().areSlow())
            .toList();
    if (areSlow() && partners.isEmpty()) {
      // Or nodes that have all been found slow would stay so for ever.
      partners = trusted.stream().filter(peer -> peer.report().fullRate() == 0).toList();
    }
    if (areSlow() && !partners.isEmpty()) {
      trial = new SpeedTrial(slowRate, LEAST_BYTES_IF_SLOW, partners, now);
      nextTrialAt = now + recovery.millis(now);
    } else if (2 * partners.size() >= Math.max(1, trusted.size())) {
      trial = new SpeedTrial(peersRate, LEAST_BYTES, partners, now);
      nextTrialAt = now + 2 * REQUEST_MILLIS;
    }
  }

  private void conclude(SpeedTrial held, long now) {
    if (held.hasPassed()) {
      trial = null;
      testedRate = held.rate();
      testedAt = now;
      if (areSlow() && !hasFailedOwnTrial) {
        recovery.prolong(now);
      }
      slowRate = 0;
    } else if (held.isOver(now)) {
      trial = null;
      hasFailedOwnTrial = true;
    }
  }

  /** See {@link LinkReport#fullRate}. */
  int rateToTry(PeerHealth peer, long now) {
    return peer.equals(asked) && now - askedAt < REQUEST_MILLIS ? fullRate() : 0;
  }

  private int fullRate() {
    int higher = Math.max(sending.rate(), receiving.rate());
    int lower = Math.min(sending.rate(), receiving.rate());
    int rate = lower > 0 ? lower : higher;
    return rate > FASTEST_SLOW_RATE ? 0 : rate;
  }

  int testedRate() {
    return testedRate;
  }

  boolean areSlow() {
    return slowRate > 0;
  }
}
