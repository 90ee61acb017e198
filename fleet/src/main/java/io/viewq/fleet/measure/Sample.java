package io.viewq.fleet.measure;

import io.viewq.fleet.link.Operation.Verb;

/**
 * An answered operation, as much of it as measuring needs. Times are from {@link System#nanoTime},
 * which on Linux is one clock for all of a machine's processes.
 */
public record Sample(int group, Verb verb, long dueNanos, long answeredNanos) {}
