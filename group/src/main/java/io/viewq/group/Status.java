package io.viewq.group;

import org.jspecify.annotations.Nullable;

/**
 * A replica's present part in its group. It is advice, and may be out of date at once.
 *
 * @param sequencer the node that this replica follows or is; null while there is none
 * @param serving whether it is a member of a working view and near enough to the head of the order
 *     for a multicast or barrier to finish promptly
 * @param ready whether it is serving, and a voter as well
 * @param clockOffsetMillis group time minus {@link Clock#monotonicMillis}, to within some tens of
 *     milliseconds; meaningful while it is serving
 * @param waitingFor what keeps it from being ready, in words; empty if it is ready
 */
public record Status(
    Role role,
    @Nullable NodeId sequencer,
    boolean serving,
    boolean ready,
    long clockOffsetMillis,
    String waitingFor) {

  public static final Status STARTING = new Status(Role.JOINING, null, false, false, 0, "start-up");

  /** A follower is a voting member; any other replica but the sequencer is joining. */
  public enum Role {
    SEQUENCER,
    FOLLOWER,
    JOINING
  }
}
