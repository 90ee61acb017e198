package io.viewq.group.message;

/**
 * A sequencer's word on the time.
 *
 * @param timeMillis group time
 * @param downtimeMillis see {@link io.viewq.group.View#downtimeMillis}
 * @param servedAtMillis the last group time at which the group is known to have worked
 */
public record SequencerTimes(long timeMillis, long downtimeMillis, long servedAtMillis) {}
