package io.viewq.state.tasks;

import io.viewq.rows.Key;

/** The key of a row, at its place in an index. */
record IndexEntry(Rank rank, Key target) {}
