package io.viewq.state.tasks;

import io.viewq.rows.Key;
import java.util.List;

/**
 * What a {@code claim} on queues asks for.
 *
 * @param queues their keys, whether or not they exist
 */
record QueueClaim(List<Key> queues, int max, long leaseMillis, boolean isByPriority) {
  QueueClaim ofAtMost(int tasks) {
    return new QueueClaim(queues, tasks, leaseMillis, isByPriority);
  }

  QueueClaim from(List<Key> others) {
    return new QueueClaim(others, max, leaseMillis, isByPriority);
  }
}
