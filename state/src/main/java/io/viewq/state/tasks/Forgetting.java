package io.viewq.state.tasks;

import io.viewq.rows.Key;

/**
 * Deletes each queue or tag that has been <em>idle</em> for the keep-finished time: it has had no
 * unfinished task, and a queue the default settings.
 *
 * <p>A busy queue may run empty after every task. So it has at most one alarm, which a new task
 * does not remove. An alarm that finds its queue busy is dropped, and one that comes early is set
 * again.
 */
record Forgetting(Tables tables) {
  /** Alarms ring up to this much late, so that many share a log entry. */
  private static final long MOST_ROUNDING_MILLIS = 500;

  /** Must hear of each change that may leave the queue idle. */
  void noteIfIdle(TaskQueue queue, long nowMillis) {
    if (tables.ledger().forgetsQueues && queue.isIdle()) {
      queue.idleness.sinceMillis = tables.ledger().keepingClockAt(nowMillis);
      setAlarm(queue.key, queue.number, queue.idleness);
      tables.queues().changed(queue);
    }
  }

  void noteIfIdle(Tag tag, long nowMillis) {
    if (tables.tags().tasksOf(tag).isEmpty()) {
      tag.idleness.sinceMillis = tables.ledger().keepingClockAt(nowMillis);
      setAlarm(tag.key, tag.number, tag.idleness);
      tables.tags().changed(tag);
    }
  }

  /** Returns the group time at which {@link #forgetSome} will have work. */
  long nextMillis() {
    IndexEntry alarm = tables.queues().idleAlarms.first();
    return alarm == null
        ? Long.MAX_VALUE
        : alarm.rank().value() - tables.ledger().countedDowntimeMillis;
  }

  /** Answers a bounded number of the alarms that are due. */
  void forgetSome(long nowMillis) {
    for (int left = Timers.ALARMS_PER_RUN; left > 0 && nextMillis() <= nowMillis; left--) {
      tables.room().make();
      IndexEntry alarm =
          Linked.row(tables.queues().idleAlarms.first(), tables.queues().idleAlarms.key);
      tables.queues().idleAlarms.remove(alarm.rank());
      if (Keys.isOfTag(alarm.target())) {
        answerForTag(alarm, nowMillis);
      } else {
        answerForQueue(alarm, nowMillis);
      }
    }
  }

  private void answerForTag(IndexEntry alarm, long nowMillis) {
    Tag tag = tables.tags().get(alarm.target());
    if (answer(alarm, tag.idleness, tables.tags().tasksOf(tag).isEmpty(), nowMillis)) {
      tables.tags().delete(tag);
    } else {
      tables.tags().changed(tag);
    }
  }

  private void answerForQueue(IndexEntry alarm, long nowMillis) {
    TaskQueue queue = tables.queues().get(alarm.target());
    if (answer(alarm, queue.idleness, queue.isIdle(), nowMillis)) {
      tables.queues().delete(queue);
      tables.formerZones().add(queue);
    } else {
      tables.queues().changed(queue);
    }
  }

  /** Returns whether the alarm's row is to be deleted. */
  private boolean answer(IndexEntry alarm, Idleness idleness, boolean isIdle, long nowMillis) {
    idleness.hasAlarm = false;
    if (isIdle && tables.ledger().keepingClockAt(nowMillis) < dueMillis(idleness)) {
      setAlarm(alarm.target(), alarm.rank().ticket(), idleness);
      return false;
    }
    return isIdle;
  }

  private void setAlarm(Key row, long number, Idleness idleness) {
    if (!idleness.hasAlarm) {
      idleness.hasAlarm = true;
      tables.queues().idleAlarms.add(Rank.of(dueMillis(idleness), number), row);
    }
  }

  private long dueMillis(Idleness idleness) {
    long keepMillis = tables.ledger().keepFinishedMillis;
    long unit = Math.clamp(keepMillis / 16, 1, MOST_ROUNDING_MILLIS);
    return Math.ceilDiv(Deadlines.after(idleness.sinceMillis, keepMillis), unit) * unit;
  }
}
