package io.viewq.group.local;

import io.viewq.group.AwakeClock;
import io.viewq.group.Epoch;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.message.Flow;
import io.viewq.group.message.Transport;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Notices a leader whose heartbeats pass, but whose messages keep waiting in its links.
 *
 * <p>Idle links show nothing, so only another leader can show whether the fault is this one's or
 * the whole network's. Each that is replaced in such a spell makes the next one's allowance longer,
 * so the changes end on a network that is slow for all.
 */
public final class LinkWatch {
  /** A link is slow if one round trip takes this much longer than its quickest. */
  private static final long SLOW_MILLIS = 500;

  /** A shorter spell was not why the leader was replaced. */
  private static final long BLAME_MILLIS = 1_000;

  /** A spell of slowness ends after this long without a slow round trip. */
  private static final long RESPITE_MILLIS = 2_000;

  private static final long FIRST_ALLOWANCE_MILLIS = 5_000;
  private static final int ALLOWANCE_GROWTH = 4;
  private static final long LONGEST_ALLOWANCE_MILLIS = 3_600_000;
  private static final long MEMORY_MILLIS = 300_000;

  private final NodeId self;
  private final Transport transport;
  private final AwakeClock awake;
  private final Suspicions suspicions;
  private final Starvation starvation;
  private final Map<NodeId, Long> replacedAt = new TreeMap<>();

  private @Nullable NodeId leader;
  private Epoch epoch = Epoch.NONE;
  private long allowanceMillis = FIRST_ALLOWANCE_MILLIS;
  private long clearAt;
  private boolean isInSpell;
  private long spellBeganAt;
  private long slowAt;

  LinkWatch(NodeId self, Transport transport, AwakeClock awake, Suspicions suspicions) {
    this.self = self;
    this.transport = transport;
    this.awake = awake;
    this.suspicions = suspicions;
    starvation = new Starvation(awake);
  }

  public Flow flowTo(NodeId peer) {
    return peer.equals(self) ? Flow.CLEAR : transport.flowTo(peer);
  }

  /** Says whom the replica now serves: another, itself as the sequencer, or nobody. */
  public void watch(@Nullable NodeId next, Epoch nextEpoch) {
    if (leader != null && leader.equals(next) && epoch.equals(nextEpoch)) {
      return;
    }
    if (leader != null && hasSpellOver(BLAME_MILLIS)) {
      replacedAt.put(leader, awake.now());
      allowanceMillis = Math.min(ALLOWANCE_GROWTH * allowanceMillis, LONGEST_ALLOWANCE_MILLIS);
    }
    leader = next;
    epoch = nextEpoch;
    startOver();
  }

  private void startOver() {
    clearAt = awake.now();
    isInSpell = false;
    starvation.forget();
  }

  public void tick(Lineup lineup) {
    // One that has been away since may have been mended, or may have been failing in another way.
    replacedAt
        .entrySet()
        .removeIf(
            it -> awake.since(it.getValue()) > MEMORY_MILLIS || !suspicions.trusts(it.getKey()));
    if (leader == null || !isTrusted(leader, lineup)) {
      // That is the failure detector's case, and ends when it says so.
      startOver();
    } else if (isNeeded(lineup) && isLateTowards(leader, lineup)) {
      // An heir would need this node too, and would send it every entry the same way.
      startOver();
    } else {
      clearAt = isClear(leader, lineup) ? awake.now() : clearAt;
      noteWaitSince(clearAt);
      if (leader.equals(self)) {
        noteStarvation(lineup);
      }
    }
    isInSpell &= awake.since(slowAt) <= RESPITE_MILLIS;
    if (awake.since(slowAt) > MEMORY_MILLIS) {
      allowanceMillis = FIRST_ALLOWANCE_MILLIS;
    }
  }

  private void noteWaitSince(long beganAt) {
    if (awake.since(beganAt) >= SLOW_MILLIS) {
      spellBeganAt = isInSpell ? spellBeganAt : beganAt;
      isInSpell = true;
      slowAt = awake.now();
    }
  }

  /** One follower may have waited for long, but only since now is that laid to the sequencer. */
  private void noteStarvation(Lineup lineup) {
    long beganAt = starvation.beganAt(lineup, it -> suspicions.trusts(it) && !worksTo(it));
    noteWaitSince(Math.max(beganAt, awake.now() - SLOW_MILLIS));
  }

  private boolean hasSpellOver(long millis) {
    return isInSpell && slowAt - spellBeganAt > millis;
  }

  private boolean isTrusted(NodeId node, Lineup lineup) {
    return node.equals(self)
        ? suspicions.trustedAmong(lineup.replicas()) >= lineup.majority()
        : suspicions.trusts(node);
  }

  private boolean isNeeded(Lineup lineup) {
    return suspicions.trustedAmong(lineup.replicas()) <= lineup.majority();
  }

  private boolean isLateTowards(NodeId node, Lineup lineup) {
    return node.equals(self)
        ? lineup.replicas().stream()
            .anyMatch(it -> !it.equals(self) && suspicions.trusts(it) && transport.isLateFrom(it))
        : !transport.isLateFrom(node);
  }

  private boolean isClear(NodeId node, Lineup lineup) {
    if (!node.equals(self)) {
      return worksFrom(node);
    }
    int clear = 0;
    for (NodeId replica : lineup.replicas()) {
      clear += suspicions.trusts(replica) && worksTo(replica) ? 1 : 0;
    }
    return clear >= lineup.majority();
  }

  /** Another leader would make no link shorter. */
  private boolean isOnTime(NodeId node) {
    return flowTo(node) == Flow.CLEAR || transport.isOnlyFar(node);
  }

  /** Only the leader's load is an excuse, since that would follow the role. */
  private boolean worksFrom(NodeId node) {
    return isOnTime(node)
        || transport.getsMuchFrom(node)
        || (transport.isLateFrom(node) ? transport.sendsMuch(node) : transport.receivesMuch(node));
  }

  /** This node's load excuses only the direction in which it travels. */
  private boolean worksTo(NodeId follower) {
    return isOnTime(follower)
        || (transport.isLateFrom(follower)
            ? transport.getsMuchFrom(follower) || transport.receivesMuch(self)
            : transport.getsMuchTo(follower) || transport.sendsMuch(self));
  }

  /** Says why the leader should be replaced, if it has used up its allowance. */
  public @Nullable String complaint() {
    return hasSpellOver(allowanceMillis) ? leader + " has slow links" : null;
  }

  /** Whether the node's links were slow when it lost the lead, in the last few minutes. */
  public boolean wasSlow(NodeId node) {
    return replacedAt.containsKey(node);
  }
}
