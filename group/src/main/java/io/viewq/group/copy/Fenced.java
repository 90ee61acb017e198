package io.viewq.group.copy;

/**
 * Marks a {@link Copy} that was a replica until its group went on elsewhere. It has applied all of
 * that replica's log, and takes nothing more.
 *
 * @param version the host's name for the decision that stopped the replica
 * @param authority the host's name for who made that decision
 * @param surePosition what follows it was not known to be stable. Clients may have been told of
 *     that or not
 */
public record Fenced(long version, long authority, long surePosition) {}
