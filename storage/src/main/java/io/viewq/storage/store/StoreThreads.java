package io.viewq.storage.store;

import java.util.concurrent.Executor;

/**
 * The store's background work. Each bare executor is one thread, which the work on it relies on.
 */
record StoreThreads(
    Executor sender, Throttle throttle, Executor receiver, Writers writers, Flusher flusher) {}
