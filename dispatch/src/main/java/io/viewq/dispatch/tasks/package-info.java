/**
 * The tasks, queues, locks and holders of a group's zones, behind {@link
 * io.viewq.dispatch.tasks.TaskBoard}.
 *
 * <p>{@code Command} and {@code Reads} hold the API's rules. {@code Lifecycle} moves a task between
 * states, and keeps the counts and {@code Indexes} in step. Everything, index pages included, is a
 * row in one write-back cache, and {@code Keys} lists the kinds. No row depends on what was cached,
 * so replicas that applied the same commands store the same bytes.
 */
@NullMarked
package io.viewq.dispatch.tasks;

import org.jspecify.annotations.NullMarked;
