package io.viewq.group;

import java.util.List;

/**
 * What a replica knows of where its group lives, and of any move.
 *
 * @param lineup the newest that is known to be stable. The host puts it on record in the group's
 *     {@link Assignment}
 * @param peers the nodes that the replica talks to, which the host must connect to and watch
 * @param moveWaitsFor the next step towards the wish, in words; empty once that has come true. Only
 *     the sequencer knows the details
 * @param departed whether the replica has left the group and stopped for good. Now, and no sooner,
 *     the host may drop it and delete its log and state. If it is assigned here again, the host
 *     finishes that and starts a new one
 */
public record RosterStatus(
    Lineup lineup, List<NodeId> peers, String moveWaitsFor, boolean departed) {}
