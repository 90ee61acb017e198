/**
 * The tasks, queues, locks and holders of a group's zones, behind {@link
 * io.viewq.state.tasks.TaskBoard}.
 *
 * <p>{@code Command} and {@code BoardReads} hold the API's rules. {@code Lifecycle} moves a task
 * between states, and keeps the counts and {@code Indexes} in step. A timer moves none: see {@code
 * Timetable}. Everything, index pages included, is a row in one write-back cache, and {@code Keys}
 * lists the kinds. When a claim enters the indexes, and which ready tasks wait in {@code Runs}, is
 * up to each replica. What the indexes and runs list together, and every other row, depends only on
 * the commands.
 */
@NullMarked
package io.viewq.state.tasks;

import org.jspecify.annotations.NullMarked;
