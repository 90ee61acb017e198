package io.viewq.storage.store;

import java.util.concurrent.Executor;

/** The store's background work. Each executor is one thread, which the work on it relies on. */
record StoreThreads(Executor sender, Throttle throttle, Executor receiver, Flusher flusher) {}
