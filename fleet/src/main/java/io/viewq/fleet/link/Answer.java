package io.viewq.fleet.link;

import java.util.List;

/**
 * The result of an operation that was applied.
 *
 * @param tookEffect whether the cluster says that the tasks were created, completed or made ready
 *     as asked, and that none of {@code tasks} has been revoked
 */
public record Answer(long position, boolean replayed, boolean tookEffect, List<Grant> tasks) {}
