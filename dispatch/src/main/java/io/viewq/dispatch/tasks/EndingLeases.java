package io.viewq.dispatch.tasks;

import io.viewq.dispatch.tasks.Instruction.Hold;
import java.util.List;

/**
 * The leases of a refused worker that could end before its next try.
 *
 * @param toBeRequeued those in queues that requeue
 * @param mayHaveOthers whether it has any in a queue that holds, which may begin to requeue at any
 *     time, or has too many tasks to look through
 */
public record EndingLeases(List<Hold> toBeRequeued, boolean mayHaveOthers) {
  public static final EndingLeases NONE = new EndingLeases(List.of(), false);

  public boolean isEmpty() {
    return toBeRequeued.isEmpty() && !mayHaveOthers;
  }
}
