package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;

/** The key of a row, at its place in an index. */
record IndexEntry(Rank rank, Key target) {}
