package io.viewq.state.sessions;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of opening a session.
 *
 * @param replayed whether an earlier request with the same key opened it
 * @param superseded the worker's session that this one has just replaced, if any
 */
public record Opened(
    String session, String worker, boolean replayed, @Nullable String superseded) {}
