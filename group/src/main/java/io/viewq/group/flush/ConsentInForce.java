package io.viewq.group.flush;

import io.viewq.group.AwakeClock;
import io.viewq.group.NodeId;
import io.viewq.group.log.LogOutline;
import io.viewq.group.log.Mark;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Consent} that a replica acts on. It lasts for as long as the recovery is under way,
 * however much there is to copy, and never covers less than a log that was seen lately: a replica
 * that answers late is not one that is lost.
 */
final class ConsentInForce {
  /** A log is waited for this long after it was seen, and a recovery that is stuck is given up. */
  private static final long PATIENCE_MILLIS = 10_000;

  private record Sighting(Mark end, boolean isOwnHistory, long at) {}

  private final AwakeClock awake;
  private final Map<NodeId, Sighting> sightings = new TreeMap<>();

  private @Nullable Consent consent;
  private long underWayAt;

  ConsentInForce(AwakeClock awake) {
    this.awake = awake;
  }

  void sawLog(NodeId holder, LogOutline log) {
    sightings.put(holder, new Sighting(log.end(), log.isOwnHistory(), awake.now()));
  }

  /** Whether a log was seen lately that no backup may replace, however late it ends. */
  boolean sawOwnHistory() {
    return recentSightings().stream().anyMatch(Sighting::isOwnHistory);
  }

  private Collection<Sighting> recentSightings() {
    sightings.values().removeIf(sighting -> awake.since(sighting.at) > PATIENCE_MILLIS);
    return sightings.values();
  }

  /** Narrows a consent so that it passes over no log that was seen lately. */
  Consent narrowed(Consent given) {
    Consent narrowed = given;
    for (Sighting sighting : recentSightings()) {
      narrowed = narrowed.raisedTo(sighting.end);
    }
    return narrowed;
  }

  void give(Consent given) {
    consent = given;
    underWayAt = awake.now();
  }

  /** Returns the consent that is in force, if any. */
  @Nullable Consent consent() {
    if (consent != null) {
      consent = awake.since(underWayAt) > PATIENCE_MILLIS ? null : narrowed(consent);
    }
    return consent;
  }

  /** Has the consent that is in force cover no less than that, and returns whether there is one. */
  boolean insistOn(Mark leastEnd) {
    Consent present = consent();
    consent = present == null ? null : present.raisedTo(leastEnd);
    return consent != null;
  }

  /** Notes that the recovery, if there is one, is still under way. */
  void prolong() {
    if (consent() != null) {
      underWayAt = awake.now();
    }
  }

  void end() {
    consent = null;
  }
}
