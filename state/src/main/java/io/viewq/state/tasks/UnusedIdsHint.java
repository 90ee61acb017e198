package io.viewq.state.tasks;

import io.viewq.protocol.wire.NewTask;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * What the sender of an enqueue saw of its ids and locks, so that the other replicas need not look.
 *
 * @param ticket at which all of the ids were free, or 0
 * @param unusedLocks the places of the tasks whose lock no task held or waited for then
 */
public record UnusedIdsHint(long ticket, BitSet unusedLocks) {
  public static final UnusedIdsHint UNKNOWN = new UnusedIdsHint(0, new BitSet());

  static UnusedIdsHint of(Tables tables, String zone, List<NewTask> tasks, long nowMillis) {
    List<Key> keys = new ArrayList<>(tasks.size());
    for (NewTask task : tasks) {
      if (task.hasId()) {
        keys.add(Keys.task(zone, task.getId()));
      }
    }
    if (!tables.live().lacksAll(keys)
        || tables.runs().hasAny(keys)
        || !tables.finished().lacksAll(keys, nowMillis)) {
      return UNKNOWN;
    }
    return new UnusedIdsHint(tables.ledger().lastTicket(), unusedLocks(tables, zone, tasks));
  }

  private static BitSet unusedLocks(Tables tables, String zone, List<NewTask> tasks) {
    BitSet unused = new BitSet();
    List<Locks.Lock> locks = new ArrayList<>();
    for (int i = 0; i < tasks.size(); i++) {
      if (tasks.get(i).hasLock()) {
        unused.set(i);
        locks.add(tables.locks().named(Name.of(zone), Name.of(tasks.get(i).getLock())));
      }
    }
    boolean haveNoRows = locks.size() > 1 && tables.locks().haveNoRows(locks);
    int place = -1;
    for (Locks.Lock lock : locks) {
      place = unused.nextSetBit(place + 1);
      unused.set(place, (haveNoRows || !lock.hasRows()) && tables.runs().rulesOut(lock.lanes));
    }
    return unused;
  }
}
