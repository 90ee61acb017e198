package io.viewq.group.message;

import io.viewq.group.Epoch;
import io.viewq.group.Incarnation;
import io.viewq.group.Lineup;
import io.viewq.group.log.LogOutline;

/**
 * What a replica says about itself when a new sequencer is sought.
 *
 * @param willing whether it would be the candidate
 * @param deliveredMillis the group time of the last entry that it has delivered
 * @param recorded the lineup that its host has on record
 * @param knownFounded whether its host has on record that the group has been founded
 * @param time group time, which a restart forgets
 * @param elapsed group time plus downtime, which the wall clock carries through a restart
 */
public record ReplicaReport(
    Incarnation incarnation,
    ReplicaTrust standing,
    Epoch promised,
    boolean willing,
    LogOutline log,
    long deliveredMillis,
    Lineup recorded,
    boolean knownFounded,
    Reading time,
    Reading elapsed,
    long servedAtMillis) {

  /** A time of an epoch, as one of the replica's own clocks carries it forward. */
  public record Reading(Epoch epoch, long timeMillis) {
    public static final Reading NONE = new Reading(Epoch.NONE, 0);
  }
}
