package io.viewq.service;

import org.jspecify.annotations.Nullable;

record QueueName(String zone, String queue) {
  // Written out, since a record's own are slow under the node's compiler flags.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof QueueName it && zone.equals(it.zone) && queue.equals(it.queue);
  }

  @Override
  public int hashCode() {
    return 1_021 * zone.hashCode() + queue.hashCode();
  }
}
