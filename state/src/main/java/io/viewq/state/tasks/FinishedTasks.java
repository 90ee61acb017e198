package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.rows.Changes;
import io.viewq.rows.EncodedRows;
import io.viewq.rows.Key;
import io.viewq.rows.RowCache;
import io.viewq.rows.RowReader;
import io.viewq.rows.Rows;
import io.viewq.rows.Table;
import io.viewq.state.events.EventLog;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Remembers completed and cancelled tasks for the keep-finished time. Each has its own deadline, so
 * answers never depend on when its space is given back. {@link EarlierSteps} are kept for longer.
 *
 * <p>They are in the {@link Archive}. Two things have rows instead: the tasks that release 0.1.0
 * finished, and large results, which a refusal or a repeated id should not have to read. Those rows
 * are keyed first by generation, a span of time, so that one range deletion drops them.
 *
 * <p>A task's space also stays for as long as its events do, since its history begins at its
 * record, and a large result is not stored again with its event.
 *
 * <p>Callers give group time, which stands still while the group is down. All stored times are on a
 * clock that adds the downtime once the ledger {@linkplain Ledger#countsDowntime counts it}. Until
 * then the two agree, so the tasks of an upgraded store keep their deadlines.
 */
final class FinishedTasks {
  /** With n, a miss among the rows costs up to n + 1 look-ups. */
  private static final int GENERATIONS_PER_WINDOW = 2;

  /** Those of {@link EarlierSteps}. */
  final WatchedIndex alarms;

  private final Archive archive;
  private final Rows<byte[]> rows;
  private final Ledger ledger;
  private final EventLog events;
  private final long generationMillis;
  private boolean dropUnwritten;

  FinishedTasks(RowCache cache, Indexes indexes, Ledger ledger, EventLog events, long hashSalt) {
    this.alarms = new WatchedIndex(Keys.stepsAlarms(), indexes);
    this.archive = new Archive(cache, ledger, hashSalt);
    this.rows = cache.rows(Table.FINISHED, new EncodedRows());
    this.ledger = ledger;
    this.events = events;
    this.generationMillis = ledger.keepFinishedMillis / GENERATIONS_PER_WINDOW + 1;
  }

  /** Takes the group's whole downtime, which begins anew in a cluster that has been restored. */
  void noteDowntime(long millis) {
    if (ledger.countsDowntime) {
      ledger.countedDowntimeMillis += Math.max(0, millis - ledger.downtimeMillis);
    }
    ledger.downtimeMillis = millis;
  }

  /** Remembers a task that has reached its last state. */
  void add(Task task, @Nullable ByteString result, long groupMillis) {
    long deadlineMillis = deadlineFrom(groupMillis);
    FinishedTask finished = new FinishedTask(deadlineMillis, task, result, false);
    if (result != null && isLarge(result)) {
      finished = new FinishedTask(deadlineMillis, task, null, true);
      rows.pack(keyOfResult(finished), result.toByteArray());
    }
    store(finished, groupMillis);
  }

  /**
   * Remembers a remembered task for the keep-finished time from now.
   *
   * @param stepsDueMillis until when the steps before it are sure to be remembered, if that has
   *     changed
   */
  void renew(Key task, OptionalLong stepsDueMillis, long groupMillis) {
    FinishedTask finished = Linked.row(lookUp(task, 0, groupMillis), task);
    // A task that was cancelled before any of its steps had finished has no alarm yet.
    boolean hasSteps = finished.task().waits != null && !finished.task().waits.allIds().isEmpty();
    if (hasSteps && stepsDueMillis.isPresent()) {
      finished.task().stepsAlarm = Rank.of(stepsDueMillis.getAsLong(), 0);
    }
    store(finished.renewedUntil(deadlineFrom(groupMillis)), groupMillis);
  }

  /** Returns the deadline of a task that finishes at that group time. */
  long deadlineFrom(long groupMillis) {
    return Deadlines.after(ledger.keepingClockAt(groupMillis), ledger.keepFinishedMillis);
  }

  /** Returns the time up to which deadlines count as reached. It never goes back. */
  long forgettingMillisAt(long groupMillis) {
    return beforeAlarms(ledger.keepingClockAt(groupMillis));
  }

  private long beforeAlarms(long millis) {
    IndexEntry alarm = alarms.first();
    return alarm == null ? millis : Math.min(millis, alarm.rank().value() - 1);
  }

  private void store(FinishedTask finished, long groupMillis) {
    long nowMillis = ledger.keepingClockAt(groupMillis);
    long generation = nowMillis / generationMillis;
    if (isEmpty()) {
      ledger.oldestGeneration = generation;
    }
    ledger.newestGeneration = generation;
    archive.add(finished);
    archive.advanceTo(droppingMillis(nowMillis));
  }

  /** Returns where {@link #add} would put the result apart at that time, or else 0. */
  long placeOfLarge(@Nullable ByteString result, long groupMillis) {
    return result != null && isLarge(result)
        ? 1 + ledger.keepingClockAt(groupMillis) / generationMillis
        : 0;
  }

  /** Reads the result of an event that is still kept. */
  ByteString largeResult(String zone, String id, long place) {
    return readResult(Keys.resultOf(Keys.finished(place - 1, Keys.task(zone, id))));
  }

  /** Returns the last event of a task, also of one that is forgotten but for that, or else 0. */
  long lastEventOf(Key task) {
    FinishedTask finished = archive.find(task, 0);
    return finished == null ? 0 : finished.task().lastEvent;
  }

  /** Leaves out a large result. */
  @Nullable TaskInfo find(Key task, long groupMillis) {
    FinishedTask finished = lookUp(task, 0, groupMillis);
    return finished == null ? null : describe(finished, false);
  }

  /**
   * Whether it is sure that none is remembered. One that has only just been forgotten may count.
   */
  boolean lacksAll(List<Key> tasks, long groupMillis) {
    long nowMillis = forgettingMillisAt(groupMillis);
    for (long generation = ledger.newestFormerGeneration;
        generation >= oldestKept(nowMillis);
        generation--) {
      List<Key> keys = new ArrayList<>(tasks.size());
      for (Key task : tasks) {
        keys.add(Keys.finished(generation, task));
      }
      if (!rows.lacksAll(keys)) {
        return false;
      }
    }
    for (Key task : tasks) {
      if (archive.find(task, 0) != null) {
        return false;
      }
    }
    return true;
  }

  TaskInfo require(String zone, String id, long groupMillis, boolean needsResult) throws Refusal {
    FinishedTask finished = lookUp(Keys.task(zone, id), 0, groupMillis);
    if (finished == null) {
      throw Refusal.notFound();
    }
    return describe(finished, needsResult);
  }

  /** Returns the group time at which {@link #dropExpired} will have work. */
  long nextDropMillis() {
    long millis = generationDropMillis();
    if (droppingMillis(millis) < millis) {
      millis = Long.MAX_VALUE; // Its events, or an alarm, go first.
    }
    millis = Math.min(millis, events.nextDropMillis());
    return millis == Long.MAX_VALUE ? millis : millis - ledger.countedDowntimeMillis;
  }

  /** Drops events too. */
  void dropExpired(long groupMillis) {
    events.dropExpired(ledger.keepingClockAt(groupMillis));
    long millis = droppingMillis(ledger.keepingClockAt(groupMillis));
    archive.advanceTo(millis);
    if (generationDropMillis() <= millis) {
      ledger.oldestGeneration = oldestNeeded(millis);
      dropUnwritten = true;
    }
  }

  private long generationDropMillis() {
    return isEmpty()
        ? Long.MAX_VALUE
        : (ledger.oldestGeneration + 1) * generationMillis + ledger.keepFinishedMillis;
  }

  /** Stands in for the present, so that no task is dropped that finished with a kept event. */
  private long droppingMillis(long nowMillis) {
    long keptSinceMillis = events.oldestMillis();
    return beforeAlarms(
        keptSinceMillis == Long.MAX_VALUE
            ? nowMillis
            : Math.min(nowMillis, keptSinceMillis + ledger.keepFinishedMillis));
  }

  /** Must come before each write-back of the cache. */
  void flush() {
    archive.flush();
  }

  /** Must follow each write-back of the cache, which may hold rows of the dropped generations. */
  void writeBack(Changes changes) {
    archive.writeBack(changes);
    if (dropUnwritten) {
      changes.deleteRange(
          Table.FINISHED,
          Keys.generationStart(0).bytes(),
          Keys.generationStart(ledger.oldestGeneration).bytes());
      dropUnwritten = false;
    }
  }

  private boolean isEmpty() {
    return ledger.oldestGeneration > ledger.newestGeneration;
  }

  private long oldestKept(long nowMillis) {
    return Math.max(ledger.oldestGeneration, oldestNeeded(nowMillis));
  }

  private long oldestNeeded(long nowMillis) {
    return Math.floorDiv(nowMillis - ledger.keepFinishedMillis, generationMillis);
  }

  /** May miss a task that had finished by the time of that ticket. */
  @Nullable FinishedTask lookUp(Key task, long sinceTicket, long groupMillis) {
    long nowMillis = forgettingMillisAt(groupMillis);
    FinishedTask found = archive.find(task, sinceTicket);
    found = found != null ? found : newestFormer(task, nowMillis);
    return found != null && nowMillis < found.deadlineMillis() ? found.at(nowMillis) : null;
  }

  private @Nullable FinishedTask newestFormer(Key task, long nowMillis) {
    long oldest = oldestKept(nowMillis);
    for (long generation = ledger.newestFormerGeneration; generation >= oldest; generation--) {
      byte[] row = rows.peek(Keys.finished(generation, task));
      if (row != null) {
        return FinishedTask.read(task, new RowReader(row));
      }
    }
    return null;
  }

  private TaskInfo describe(FinishedTask finished, boolean needsResult) {
    TaskInfo.Builder info = finished.task().describe();
    if (finished.isResultApart() && needsResult) {
      info.setResult(readResult(keyOfResult(finished)));
    }
    return (finished.result() == null ? info : info.setResult(finished.result())).build();
  }

  private static boolean isLarge(ByteString result) {
    return result.size() > LiveTasks.INLINE_PAYLOAD_BYTES;
  }

  private ByteString readResult(Key key) {
    return ByteString.copyFrom(Linked.row(rows.peek(key), key));
  }

  private Key keyOfResult(FinishedTask finished) {
    long finishedMillis =
        finished.firstDeadlineMillis() - Deadlines.after(0, ledger.keepFinishedMillis);
    return Keys.resultOf(Keys.finished(finishedMillis / generationMillis, finished.task().key));
  }
}
