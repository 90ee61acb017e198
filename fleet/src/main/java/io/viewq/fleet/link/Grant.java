package io.viewq.fleet.link;

import org.jspecify.annotations.Nullable;

/** A task as a claim gave it out. */
public record Grant(
    String id, String queue, byte[] payload, int attempt, long token, @Nullable String lock) {}
