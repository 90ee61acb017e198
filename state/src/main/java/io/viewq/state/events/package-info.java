/**
 * One group's events, each a change of a task: how they are stored, kept for a time, and read back
 * as a task's history or as a feed.
 */
@NullMarked
package io.viewq.state.events;

import org.jspecify.annotations.NullMarked;
