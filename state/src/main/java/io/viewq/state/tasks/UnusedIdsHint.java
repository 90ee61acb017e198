package io.viewq.state.tasks;

import io.viewq.rows.Key;
import io.viewq.rows.Name;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the sender of an enqueue saw of its ids and locks, so that the other replicas need not look.
 *
 * @param ticket at which all of the ids were free, or 0
 * @param unusedLocks the places of the tasks whose lock no task held or waited for then
 */
public record UnusedIdsHint(long ticket, BitSet unusedLocks) {
  /** Those of one task of the enqueue. */
  public record Names(@Nullable String id, @Nullable String lock) {}

  public static final UnusedIdsHint UNKNOWN = new UnusedIdsHint(0, new BitSet());

  static UnusedIdsHint of(Tables tables, String zone, List<Names> tasks, long nowMillis) {
    List<Key> keys = new ArrayList<>(tasks.size());
    for (Names task : tasks) {
      if (task.id() != null) {
        keys.add(Keys.task(zone, task.id()));
      }
    }
    if (!tables.live().lacksAll(keys)
        || tables.runs().hasAny(keys)
        || !tables.finished().lacksAll(keys, nowMillis)) {
      return UNKNOWN;
    }
    return new UnusedIdsHint(tables.ledger().lastTicket(), unusedLocks(tables, zone, tasks));
  }

  private static BitSet unusedLocks(Tables tables, String zone, List<Names> tasks) {
    BitSet unused = new BitSet();
    List<Locks.Lock> locks = new ArrayList<>();
    for (int i = 0; i < tasks.size(); i++) {
      String lock = tasks.get(i).lock();
      if (lock != null) {
        unused.set(i);
        locks.add(tables.locks().named(Name.of(zone), Name.of(lock)));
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
