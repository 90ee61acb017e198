package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;

/**
 * Builds each zone's index of held tasks in a store from before release 0.3.0, and deletes the
 * indexes of shortened leases that it replaces. The indexes of leases have all that it needs, so it
 * reads no task. It is all or nothing, since whatever it spills is undone after a crash.
 */
record HeldIndexUpgrade(Indexes indexes, HeapRoom room) {
  /** Returns whether it changed any row. */
  boolean run() {
    boolean hasChanged = false;
    for (IndexEntry queue = indexes.first(Keys.allQueues());
        queue != null;
        queue = indexes.ceiling(Keys.allQueues(), queue.rank().next())) {
      hasChanged |= upgrade(queue.target().fields().text(), queue.rank().ticket());
      room.make();
    }
    return hasChanged;
  }

  private boolean upgrade(String zone, long queueNumber) {
    Key leases = Keys.inState(queueNumber, TaskState.CLAIMED);
    if (indexes.isEmpty(leases)) {
      return false;
    }
    Key held = Keys.heldIn(zone);
    for (IndexEntry lease = indexes.first(leases);
        lease != null;
        lease = indexes.ceiling(leases, lease.rank().next())) {
      indexes.add(held, HeldTasks.rankInZone(lease.rank().ticket(), queueNumber), lease.target());
      room.make();
    }
    Key shortened = Keys.formerShortened(queueNumber);
    for (IndexEntry entry; (entry = indexes.first(shortened)) != null; room.make()) {
      indexes.remove(shortened, entry.rank());
    }
    return true;
  }
}
