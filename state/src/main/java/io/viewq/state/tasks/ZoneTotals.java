package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import io.viewq.state.zones.SplitHistory;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The group's totals that depend on which zones it owns: its {@link Stranded} tasks, and the tasks
 * that a split has left here to be purged. Each replica counts them anew when that changes. No
 * result depends on them, so they may be out of date until it has done.
 */
final class ZoneTotals {
  /** The ledger keeps its former totals until both are whole. */
  private record StrandedSums(QueueSum overdue, QueueSum dead) {}

  /** Until the sum is whole, the disk keeps room for finishing too many tasks, never too few. */
  private record SplitOffSum(QueueSum sum, LongConsumer listener) {}

  private final Ledger ledger;
  private @Nullable StrandedSums stranded;
  private @Nullable SplitOffSum splitOff;

  ZoneTotals(Ledger ledger) {
    this.ledger = ledger;
  }

  void recountStranded() {
    stranded = new StrandedSums(sumOfOwn(TaskState.OVERDUE), sumOfOwn(TaskState.DEAD));
  }

  /** The listener hears the count so far, whenever that changes. */
  void recountSplitOff(LongConsumer listener) {
    QueueSum sum = new QueueSum(Keys.allQueues(), ledger.splits::isSplitOff, TaskQueue::unfinished);
    splitOff = new SplitOffSum(sum, listener);
  }

  boolean isCounting() {
    return stranded != null || (splitOff != null && !splitOff.sum().isWhole());
  }

  /** Does a bounded part of the counting. */
  void countSome(Tables tables) {
    if (stranded instanceof StrandedSums(QueueSum overdue, QueueSum dead)) {
      overdue.addSlice(tables);
      dead.addSlice(tables);
      if (overdue.isWhole() && dead.isWhole()) {
        ledger.stranded = new Stranded(overdue.total(), dead.total());
        stranded = null;
      }
    }
    if (splitOff != null) {
      splitOff.sum().addSlice(tables);
      reportSplitOff(splitOff);
    }
  }

  /** Must hear of each change to one of a queue's counts. */
  void noteChange(TaskQueue queue, TaskState state, long change) {
    if (state == TaskState.OVERDUE || state == TaskState.DEAD) {
      if (!ledger.splits.isElsewhere(queue.zone.text())) {
        ledger.stranded = ledger.stranded.plus(state, change);
      }
      if (stranded != null) {
        (state == TaskState.DEAD ? stranded.dead() : stranded.overdue()).noteChange(queue, change);
      }
    }
    if (splitOff != null && TaskQueue.addsToUnfinished(state)) {
      splitOff.sum().noteChange(queue, change);
      reportSplitOff(splitOff);
    }
  }

  private QueueSum sumOfOwn(TaskState state) {
    SplitHistory splits = ledger.splits;
    return new QueueSum(
        Keys.queuesWith(state), zone -> !splits.isElsewhere(zone), queue -> queue.count(state));
  }

  private void reportSplitOff(SplitOffSum tasks) {
    tasks.listener().accept(tasks.sum().total());
    if (tasks.sum().isWhole() && tasks.sum().total() == 0) {
      splitOff = null;
    }
  }
}
