package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.protocol.wire.NewTask;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * What the sender of an enqueue saw of its ids and locks, so that the other replicas need not look.
 *
 * @param ticket at which all of the ids were free, or 0
 * @param unusedLocks the places of the tasks whose lock no task held or waited for then
 */
public record Novelty(long ticket, BitSet unusedLocks) {
  public static final Novelty UNKNOWN = new Novelty(0, new BitSet());

  static Novelty of(Tables tables, String zone, List<NewTask> tasks, long nowMillis) {
    List<Key> keys = new ArrayList<>(tasks.size());
    for (NewTask task : tasks) {
      if (task.hasId()) {
        keys.add(Keys.task(zone, task.getId()));
      }
    }
    if (!tables.live().lacksAll(keys)
        || keys.stream().anyMatch(key -> tables.runs().peek(key, 0) != null)
        || !tables.finished().lacksAll(keys, nowMillis)) {
      return UNKNOWN;
    }
    BitSet unusedLocks = new BitSet();
    for (int i = 0; i < tasks.size(); i++) {
      String lock = tasks.get(i).getLock();
      if (tasks.get(i).hasLock()
          && !tables.locks().named(zone, lock).hasRows()
          && tables.runs().lacks(Keys.lanes(zone, lock))) {
        unusedLocks.set(i);
      }
    }
    return new Novelty(tables.ledger().lastTicket(), unusedLocks);
  }
}
