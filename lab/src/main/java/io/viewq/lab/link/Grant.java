package io.viewq.lab.link;

import org.jspecify.annotations.Nullable;

/** A task as a claim gave it out, or as a look-up showed it, without a token. */
public record Grant(
    String id,
    String queue,
    byte[] payload,
    long priority,
    int attempt,
    long token,
    @Nullable String lock) {}
