package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.Rows;
import io.viewq.rows.Table;
import io.viewq.state.tasks.Locks.Lock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Files the waiting tasks that have several locks, so that a claim passes any number behind one
 * full lock in one step.
 *
 * <p>Such a task is in the {@linkplain LockQueue lane} of only one of its locks: the one that most
 * tasks want. Those of a lane that share a further lock form a <em>branch</em> of it, which may
 * have branches in turn. Only a branch's first task stands in the lane or branch above, and none
 * does while the branch is parked at its lock. A task's {@linkplain TaskLocks path} names its lane
 * and branches.
 *
 * <p>A lock that few tasks want, such as a pallet's, gets no branch until a claim finds it in a
 * task's way.
 *
 * <p>A branch's first task must be the first to be ready. So delayed tasks have branches of their
 * own, one for each priority.
 */
final class LockBranches {
  /** Among equals, a lock with a capacity is the likelier to be shared. */
  private static final Comparator<Lock> MOST_WANTED_FIRST =
      Comparator.<Lock>comparingLong(lock -> -lock.wantingCount())
          .thenComparing(lock -> lock.capacity() == LockRow.DEFAULT_CAPACITY);

  private final Locks locks;

  /** For each parked branch, the ticket that ranks it in its lock's index of them. */
  private final Rows<Long> parked;

  private final Ledger ledger;
  private final EntryBudget budget;
  private final Indexes indexes;
  private final LiveTasks live;
  private final Queues queues;
  private final Offers offers;
  private final Runs runs;

  LockBranches(
      Locks locks,
      HeapRoom room,
      EntryBudget budget,
      Indexes indexes,
      LiveTasks live,
      Queues queues,
      Offers offers) {
    this.locks = locks;
    this.parked = room.cache().countedRows(Table.ROWS, new NumberCodec(), Keys.BRANCH_CENSUS);
    this.ledger = room.ledger();
    this.runs = room.runs();
    this.budget = budget;
    this.indexes = indexes;
    this.live = live;
    this.queues = queues;
    this.offers = offers;
  }

  /** Gives the task its path. None of its locks may have tasks in a run. */
  void add(TaskQueue queue, Task task) {
    List<Lock> all = locks.allOf(task);
    TaskLocks filing = Invariant.present(task.locks);
    for (Lock lock : mostWantedFirst(all)) {
      if (filing.pathLength() == 0 || lock.wantingCount() >= budget.lanesPerLock()) {
        filing.extendPath(all.indexOf(lock));
      }
    }
    filing.isByPriority = task.dueMillis > ledger.delaysEndedMillis;
    for (Lock lock : all) {
      budget.spendOnTask();
      lock.addWanting(queue, task.offer());
    }
    attach(queue, task);
  }

  void remove(TaskQueue queue, Task task) {
    detach(queue, task);
    Invariant.present(task.locks).clearPath();
    for (Lock lock : locks.allOf(task)) {
      budget.spendOnTask();
      lock.removeWanting(queue, task.offer());
    }
  }

  /**
   * Hides an offered task from claims, with all those behind it that are filed under that lock of
   * its own. The lock must be full or {@linkplain KeptLocks kept}. One that came delayed may need a
   * second call.
   */
  void park(TaskQueue queue, Task task, Lock lock) {
    TaskLocks filing = task.locks;
    if (filing == null || lock.name.equals(locks.of(task).name)) {
      lock.park(queue);
      return;
    }
    budget.spendLane();
    int place = filing.names.indexOf(lock.name);
    int depth = filing.depthOf(place);
    if (filing.isByPriority) {
      if (depth < filing.pathLength()) {
        parkBranch(queue, task, depth, lock);
      }
      // It is ready by now. Moving it keeps later claims from a step for each of many priorities.
      refile(queue, task, () -> filing.isByPriority = false);
      return;
    } else if (depth == filing.pathLength()) {
      refile(queue, task, () -> filing.extendPath(place));
    }
    parkBranch(queue, task, depth, lock);
  }

  private void refile(TaskQueue queue, Task task, Runnable changeFiling) {
    detach(queue, task);
    changeFiling.run();
    live.changed(task);
    attach(queue, task);
  }

  /** Takes an offered task, which is first in all its branches. */
  private void parkBranch(TaskQueue queue, Task task, int depth, Lock lock) {
    Key branch = branchOf(queue, task, depth);
    if (!isParked(branch)) {
      long ticket = locks.tickets.next();
      parked.create(Keys.parkedMark(branch), ticket);
      indexes.add(lock.parkedBranches(), Rank.ofTicket(ticket), branch);
      lock.noteParked();
      replace(queue, task, depth - 1, indexes.first(branch), null);
    }
  }

  /** Takes a branch that is parked at that lock. */
  void reopen(Lock lock, Key branch) {
    budget.spendLane();
    unpark(lock, branch);
    IndexEntry first = Linked.row(indexes.first(branch), branch);
    TaskQueue queue = queues.numbered(lock.zone, branch.fields().number());
    runs.takeOutIfJoint(queue, first);
    Task task = live.get(first);
    TaskLocks filing = Invariant.present(task.locks);
    int depth = filing.depthOf(filing.names.indexOf(lock.name));
    replace(queue, task, depth - 1, null, first);
  }

  boolean isParked(Key branch) {
    return parked.count() > 0 && parked.get(Keys.parkedMark(branch)) != null;
  }

  static Key branchOf(TaskQueue queue, Task task, int depth) {
    TaskLocks filing = Invariant.present(task.locks);
    List<Name> path = new ArrayList<>(depth + 1);
    if (filing.isByPriority) {
      path.add(Name.EMPTY); // No lock has that name.
      path.add(Name.of(Long.toString(task.priority)));
    }
    for (int i = 0; i <= depth; i++) {
      path.add(filing.names.get(filing.placeAt(i)));
    }
    return Keys.branch(queue.number, path);
  }

  private static List<Lock> mostWantedFirst(List<Lock> all) {
    List<Lock> sorted = new ArrayList<>(all);
    sorted.sort(MOST_WANTED_FIRST);
    return sorted;
  }

  private void attach(TaskQueue queue, Task task) {
    int depth = Invariant.present(task.locks).pathLength() - 1;
    if (depth == 0) {
      locks.of(task).addJoint(queue, task.offer());
    } else {
      offers.block(queue, task.offer());
      replace(queue, task, depth, null, task.offer());
    }
  }

  private void detach(TaskQueue queue, Task task) {
    int depth = Invariant.present(task.locks).pathLength() - 1;
    if (depth == 0) {
      locks.of(task).removeJoint(queue, task.offer());
    } else {
      replace(queue, task, depth, task.offer(), null);
      offers.unblock(queue, task.offer());
    }
  }

  /**
   * Changes the lane or branch at that depth of the task's path, and those above it. Every task
   * that is in no lane is among its queue's blocked ones.
   */
  private void replace(
      TaskQueue queue, Task task, int depth, @Nullable IndexEntry out, @Nullable IndexEntry in) {
    if (depth == 0) {
      replaceInLane(queue, locks.of(task), out, in);
      return;
    }
    TaskLocks filing = Invariant.present(task.locks);
    Key branch = branchOf(queue, task, depth);
    IndexEntry before = indexes.first(branch);
    if (in != null) {
      indexes.add(branch, in.rank(), in.target());
    }
    if (out != null) {
      indexes.remove(branch, out.rank());
    }
    IndexEntry after = indexes.first(branch);
    if (before != null && after != null && before.isAt(after)) {
      return;
    } else if (before == null || !isParked(branch)) {
      replace(queue, task, depth - 1, before, after);
      return;
    }
    // A lock that is only kept may let a task pass that is more urgent than those it has stopped.
    Lock lock = locks.allOf(task).get(filing.placeAt(depth));
    if (after == null) {
      unpark(lock, branch);
    } else if (after.rank().isBefore(before.rank()) && !lock.isFull()) {
      unpark(lock, branch);
      replace(queue, task, depth - 1, null, after);
    }
  }

  private void replaceInLane(
      TaskQueue queue, Lock lock, @Nullable IndexEntry out, @Nullable IndexEntry in) {
    if (in != null) {
      offers.unblock(queue, in);
      lock.addJoint(queue, in);
    }
    if (out != null) {
      lock.removeJoint(queue, out);
      offers.block(queue, out);
    }
  }

  private void unpark(Lock lock, Key branch) {
    Key mark = Keys.parkedMark(branch);
    indexes.remove(lock.parkedBranches(), Rank.ofTicket(Linked.row(parked.get(mark), mark)));
    parked.delete(mark);
  }
}
