package io.viewq.group;

import java.util.List;

/**
 * The members that take part in a group from one point in its order until the next view.
 *
 * @param id counts the group's views from 1
 * @param index the view's place in the log
 * @param members in ascending order
 * @param reason the cause in words, for people
 * @param founded whether the group has begun to order messages
 * @param outageMillis how long the group had been unable to serve; not 0 only in a {@link
 *     Cause#RESUMED} view, and {@link Long#MAX_VALUE} if nobody can tell
 * @param downtimeMillis the total that group time has missed while no replica ran, by the replicas'
 *     wall clocks
 */
public record View(
    long id,
    long index,
    Epoch epoch,
    NodeId sequencer,
    List<NodeId> members,
    Roster roster,
    Cause cause,
    String reason,
    boolean founded,
    long outageMillis,
    long downtimeMillis) {

  /** Why a view was installed. The order is part of the disk and wire formats. */
  public enum Cause {
    /** A flush among voters replaced a lost sequencer. */
    FAILOVER,
    /** A flush at the sequencer's own request. */
    HANDOVER,
    /** A flush among rebooted replicas, as after a power cut. */
    COLD_START,
    /** A flush in which the whole roster answered. Every group's first view is one. */
    FULL_ROSTER,
    /** A flush among disks for which an operator vouched, in an era that nobody granted. */
    RECOVERED,
    /** Every replica has become a voter, so the group begins to order messages. */
    FOUNDED,
    /** The group serves again after seconds in which it could not. */
    RESUMED,
    /** A replica became a member, a voter or both. */
    JOINED,
    /** A member was removed. */
    REMOVED,
    /** The group took up a newer {@link Wish}. */
    WISHED,
    /** A newcomer has copied the group, and became its recruit. */
    ENLISTED,
    /** The recruit got a seat, and became a member. */
    SEATED,
    /** A replica that is not wanted gave up its seat. */
    RELEASED,
    /** Stands for all that went before a backup, in a group that is restored from one. */
    RESTORED,
    /** Stands for the parent's history, in a group that was split off. See {@link Split}. */
    SPLIT,
    /**
     * The first flush of a granted {@link Era}: a recovery, or that of a restored group. Clients
     * may have been told of entries that the log lacks. Release 0.4.0 cannot read it.
     */
    NEW_ERA
  }

  public View {
    members = List.copyOf(members);
  }

  /** Whether it comes from a flush among disks for which an operator vouched. */
  public boolean isRecovery() {
    return cause == Cause.RECOVERED || (cause == Cause.NEW_ERA && founded);
  }

  public Lineup lineup() {
    return roster.lineup();
  }
}
