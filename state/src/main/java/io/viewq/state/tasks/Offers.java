package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each queue's waiting tasks in claim order, in two indexes: those <em>offered</em> to claims, and
 * those <em>blocked</em> by a lock, which claims never see. {@link Locks} decides which is which.
 *
 * <p>Offered tasks may also be in {@link Runs}. A delayed task has its place from the start, and is
 * passed over until its delay has ended.
 */
final class Offers {
  /** Among delayed tasks, so many offers are counted one by one. */
  private static final int MOST_COUNTED = 64;

  private final Indexes indexes;
  private final Runs runs;
  private final Queues queues;
  private final Timetable delays;
  private final Ledger ledger;
  private final TaskBoard.Listener listener;

  Offers(
      Indexes indexes,
      Runs runs,
      Queues queues,
      Timetable delays,
      Ledger ledger,
      TaskBoard.Listener listener) {
    this.indexes = indexes;
    this.runs = runs;
    this.queues = queues;
    this.delays = delays;
    this.ledger = ledger;
    this.listener = listener;
  }

  void offer(TaskQueue queue, Rank rank, Key task) {
    indexes.add(queue.offeredIndex, rank, task);
    count(queue, rank.readyMillis());
  }

  /** Offers a task that {@link Runs#add} takes. */
  void offerInRun(TaskQueue queue, Task task) {
    runs.add(queue, task, task.lock);
    count(queue, task.dueMillis);
  }

  private void count(TaskQueue queue, long readyMillis) {
    queue.offered++;
    queues.changed(queue);
    if (readyMillis <= ledger.delaysEndedMillis) {
      announce(queue);
    }
  }

  void withdraw(TaskQueue queue, Rank task) {
    indexes.remove(queue.offeredIndex, task);
    uncount(queue);
  }

  /** Withdraws an offer that is {@linkplain Task#isUnlisted in no index}. */
  void uncount(TaskQueue queue) {
    queue.offered--;
    queues.changed(queue);
  }

  void block(TaskQueue queue, IndexEntry task) {
    indexes.add(queue.blockedIndex, task.rank(), task.target());
  }

  void unblock(TaskQueue queue, IndexEntry task) {
    indexes.remove(queue.blockedIndex, task.rank());
  }

  void giveNotice(TaskQueue queue, IndexEntry notice) {
    indexes.add(Keys.notices(queue.number), notice.rank(), notice.target());
  }

  void withdrawNotice(TaskQueue queue, IndexEntry notice) {
    indexes.remove(Keys.notices(queue.number), notice.rank());
  }

  /**
   * Returns the first offer at or above the rank that a claim could take. It must have seen all
   * those below the rank.
   */
  @Nullable IndexEntry first(TaskQueue queue, Rank from) {
    if (!isOpen(queue)) {
      return null;
    }
    long millis = ledger.delaysEndedMillis;
    IndexEntry offer =
        from.equals(Rank.LOWEST)
            ? indexes.first(queue.offeredIndex, millis)
            : indexes.ceiling(queue.offeredIndex, from, millis);
    IndexEntry earlier = runs.takeOutFirstBefore(queue, offer);
    return earlier != null ? earlier : offer;
  }

  /**
   * Returns the queue's first task if a claim can take it straight from its run. See {@link
   * Runs#loneFirstBefore}.
   */
  Runs.@Nullable Slots loneFirstInRun(TaskQueue queue, Set<Name> locks) {
    // A delayed task may have a notice that a claim must tidy first.
    return runs.taskCount() > 0 && isOpen(queue) && queue.count(TaskState.DELAYED) == 0
        ? runs.loneFirstBefore(
            queue, indexes.first(queue.offeredIndex, ledger.delaysEndedMillis), locks)
        : null;
  }

  /**
   * Guesses which tasks with rows claims will take from that offer on. Those with several locks
   * mostly wait in a few long lanes, and are offered only just before their turn.
   */
  List<IndexEntry> head(TaskQueue queue, Rank from, int limit) {
    long millis = ledger.delaysEndedMillis;
    List<IndexEntry> offers = indexes.list(queue.offeredIndex, from, millis, limit);
    if (queue.withSeveralLocks == 0) {
      return offers;
    }
    return Stream.concat(
            offers.stream(), indexes.list(queue.blockedIndex, from, millis, limit).stream())
        .sorted(Comparator.comparing(IndexEntry::rank))
        .limit(limit)
        .toList();
  }

  /** Returns the notice of a lane that may by now have a task to rank before the offer. */
  @Nullable IndexEntry noticeBefore(TaskQueue queue, IndexEntry offer) {
    if (queue.count(TaskState.DELAYED) == 0) {
      return null;
    }
    IndexEntry notice = indexes.first(Keys.notices(queue.number), ledger.delaysEndedMillis);
    return notice != null && notice.rank().isBefore(offer.rank()) ? notice : null;
  }

  /**
   * Counts the offers that are ready. Beyond {@link #MOST_COUNTED}, it may count too few, and a
   * lock in a run may count for each of its tasks. A queue that {@linkplain TaskQueue#awaitsClaim
   * awaits a claim} counts at least one.
   */
  long claimable(TaskQueue queue) {
    return Math.max(countReady(queue), queue.awaitsClaim() ? 1 : 0);
  }

  private long countReady(TaskQueue queue) {
    if (!isOpen(queue)) {
      return 0;
    }
    long millis = ledger.delaysEndedMillis;
    long delayed = queue.count(TaskState.DELAYED) - delays.countDueBy(queue, millis);
    long surely = queue.offered - delayed;
    return delayed == 0 || surely >= MOST_COUNTED
        ? surely
        : indexes.list(queue.offeredIndex, Rank.LOWEST, millis, MOST_COUNTED).size()
            + runs.list(queue, Rank.LOWEST, MOST_COUNTED).size();
  }

  /** Tells the listener if the queue may have anything for a claim. */
  void announce(TaskQueue queue) {
    if (isOpen(queue) || queue.awaitsClaim()) {
      listener.mayHaveWork(queue.zone.text(), queue.name.text());
    }
  }

  /** Returns up to {@code limit} ready tasks at or above the rank, blocked ones included. */
  List<IndexEntry> list(TaskQueue queue, Rank from, int limit) {
    long millis = ledger.delaysEndedMillis;
    return Stream.of(
            indexes.list(queue.offeredIndex, from, millis, limit),
            indexes.list(queue.blockedIndex, from, millis, limit),
            runs.list(queue, from, limit))
        .flatMap(List::stream)
        .sorted(Comparator.comparing(IndexEntry::rank))
        .limit(limit)
        .toList();
  }

  /** Returns the first of what {@link #list} would. */
  @Nullable IndexEntry firstListed(TaskQueue queue, Rank from) {
    long millis = ledger.delaysEndedMillis;
    IndexEntry withRow =
        IndexEntry.earlier(
            indexes.ceiling(queue.offeredIndex, from, millis),
            indexes.ceiling(queue.blockedIndex, from, millis));
    List<IndexEntry> inRun = runs.list(queue, from, 1);
    return inRun.isEmpty() ? withRow : IndexEntry.earlier(withRow, inRun.getFirst());
  }

  private static boolean isOpen(TaskQueue queue) {
    return queue.offered > 0 && !queue.settings.getPaused();
  }
}
