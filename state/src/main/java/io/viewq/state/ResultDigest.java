package io.viewq.state;

/**
 * A running hash of the results that a replica has computed up to a position. Replicas that differ
 * in it at one position have gone apart, even if they were delivered the same messages.
 */
public record ResultDigest(long position, long hash) {}
