package io.viewq.state.tasks;

import java.util.List;

/**
 * The leases of a refused worker, or of all that a batch names, that could end before the next try.
 *
 * @param toBeRequeued those in queues that requeue
 * @param mayHaveOthers whether it has too many tasks to look through, one whose queue limits the
 *     grace, or one that is about to turn overdue in a queue that may yet begin to requeue
 * @param isHolder whether it has any task at all, whose lease it could still shorten
 */
public record EndingLeases(List<Hold> toBeRequeued, boolean mayHaveOthers, boolean isHolder) {
  public static final EndingLeases NONE = new EndingLeases(List.of(), false, false);

  public boolean isEmpty() {
    return toBeRequeued.isEmpty() && !mayHaveOthers;
  }
}
