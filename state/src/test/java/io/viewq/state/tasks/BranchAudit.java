package io.viewq.state.tasks;

import static io.viewq.state.tasks.BoardAudit.expect;
import static java.util.stream.Collectors.toSet;

import io.viewq.rows.Key;
import io.viewq.rows.Name;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The part of a {@link BoardAudit} that builds the {@link LockBranches} anew from the tasks. */
final class BranchAudit {
  private final Tables tables;
  private final Name zone;

  /** The tasks that are first in all their branches, none of which is parked. */
  private final Set<Key> inLanes = new HashSet<>();

  private final Map<Name, Set<Key>> parked = new HashMap<>();

  BranchAudit(Tables tables, Name zone, Collection<Task> tasks) {
    this.tables = tables;
    this.zone = zone;
    Map<Key, List<IndexEntry>> branches = new HashMap<>();
    tasks.stream()
        .filter(task -> task.hasSeveralLocks() && task.isWaiting())
        .sorted(Comparator.comparing(Task::claimRank))
        .forEach(task -> climb(task, branches));
    branches.forEach(
        (branch, entries) -> expect(all(branch).equals(entries), "a branch is wrong", branch));
  }

  /** Takes a waiting task. */
  boolean isInLaneOf(Name lock, Task task) {
    return !task.hasSeveralLocks() || (inLanes.contains(task.key) && lockAt(task, 0).equals(lock));
  }

  void checkLock(Locks.Lock lock, List<Task> users) {
    Set<Key> wanting =
        users.stream()
            .filter(task -> task.hasSeveralLocks() && task.isWaiting())
            .map(task -> task.key)
            .collect(toSet());
    List<IndexEntry> listed = lock.listWanting(Rank.LOWEST, Long.MAX_VALUE, Integer.MAX_VALUE);
    expect(
        listed.stream().map(IndexEntry::target).collect(toSet()).equals(wanting),
        "wrong tasks want",
        lock.name);
    expect(lock.wantingCount() == wanting.size(), "wanting tasks are miscounted", lock.name);
    Set<Key> branches = parked.getOrDefault(lock.name, Set.of());
    expect(targetsOf(lock.parkedBranches()).equals(branches), "wrongly parked", lock.name);
    expect(branches.isEmpty() || mayHaveParked(lock), "branches stay parked at", lock.name);
  }

  boolean mayHaveParked(Locks.Lock lock) {
    return lock.isFull()
        || lock.isKept()
        || targetsOf(Keys.reopeningIn(zone)).contains(Keys.reopening(zone, lock.name));
  }

  /** Tasks come in claim order, so the first in a branch is the one that goes further up. */
  private void climb(Task task, Map<Key, List<IndexEntry>> branches) {
    TaskQueue queue = tables.queues().peek(task.queueKey());
    for (int depth = task.locks.pathLength() - 1; depth > 0; depth--) {
      expect(
          task.locks.isByPriority || task.dueMillis <= tables.ledger().delaysEndedMillis,
          "delayed in a branch of mixed priorities",
          task.key);
      Key branch = LockBranches.branchOf(queue, task, depth);
      List<IndexEntry> entries = branches.computeIfAbsent(branch, _ -> new ArrayList<>());
      entries.add(task.offer());
      if (tables.locks().branches.isParked(branch)) {
        parked.computeIfAbsent(lockAt(task, depth), _ -> new HashSet<>()).add(branch);
        return;
      } else if (entries.size() > 1) {
        return;
      }
    }
    inLanes.add(task.key);
  }

  private static Name lockAt(Task task, int depth) {
    return task.locks.names.get(task.locks.placeAt(depth));
  }

  private List<IndexEntry> all(Key index) {
    return tables.indexes().list(index, Rank.LOWEST, Integer.MAX_VALUE);
  }

  private Set<Key> targetsOf(Key index) {
    return all(index).stream().map(IndexEntry::target).collect(toSet());
  }
}
