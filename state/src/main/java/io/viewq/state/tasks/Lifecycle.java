package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Event.Kind;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.state.tasks.Prerequisites.Awaited;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves tasks between states, and records an event for each change. Its callers have checked that
 * each move is allowed.
 */
final class Lifecycle {
  private final Tables tables;
  private final TaskIndexing indexing;
  private final TaskEvents events;
  private final OverdueEvents overdue;
  private final Dependants dependants;
  private final FormerPlaces formerPlaces;

  Lifecycle(Tables tables, TaskIndexing indexing) {
    this.tables = tables;
    this.indexing = indexing;
    this.events = tables.events();
    this.overdue = new OverdueEvents(tables);
    this.dependants = new Dependants(tables, this);
    this.formerPlaces = new FormerPlaces(tables);
  }

  Dependants dependants() {
    return dependants;
  }

  /**
   * How a new task arrives.
   *
   * @param lockUnusedAtTicket one at which no task had its lock, or 0
   * @param isInBulk whether it is one of a large batch. A load that is spread over many queues
   *     overflows the cache long before any one of them does.
   */
  record Arrival(ByteString payload, long delayMillis, long lockUnusedAtTicket, boolean isInBulk) {}

  void create(Task task, Arrival arrival, long nowMillis) {
    tables.recentKeys().note(task.key);
    events.record(task, Kind.ENQUEUED, nowMillis);
    noteArrival(task);
    beginWaiting(task, arrival.delayMillis(), nowMillis);
    tables.live().attach(task, arrival.payload());
    if (!indexing.tryRunForNew(task, arrival.lockUnusedAtTicket(), arrival.isInBulk())) {
      indexing.place(task, nowMillis);
      if (indexing.tryJointRun(task, arrival.isInBulk())) {
        return;
      }
      long rows = tables.live().count();
      long among =
          arrival.isInBulk() ? rows : Math.min(rows, tables.queues().of(task).count(task.state));
      tables.live().create(task, among);
    }
  }

  /** See {@link BulkChanges#catchUp}. */
  boolean catchUp(Task task, long nowMillis) {
    return !tables.bulk().hasAny() || new BulkChanges(tables, this, nowMillis).catchUp(task);
  }

  /**
   * Creates a task that waits for others, or is cancelled at once because one of them was.
   *
   * @param link is {@link Dependants#link}, or leaves that to {@link PendingLinks}
   */
  void createBlocked(
      Task task,
      Arrival arrival,
      AwaitedIds.Verdict after,
      BiFunction<Task, List<String>, List<Awaited>> link,
      long nowMillis) {
    tables.recentKeys().note(task.key);
    events.record(task, Kind.ENQUEUED, nowMillis);
    task.ticket = tables.ledger().nextTicket();
    task.state = TaskState.BLOCKED;
    noteArrival(task);
    task.prerequisites =
        new Prerequisites(link.apply(task, after.unfinished()), arrival.delayMillis());
    tables.live().attach(task, arrival.payload());
    indexing.place(task, nowMillis);
    if (after.cancelled() == null) {
      tables.live().create(task, tables.queues().of(task).count(task.state));
    } else {
      tables.live().addRow(task);
      cancelBlocked(task, Dependants.reasonFor(after.cancelled()), nowMillis);
    }
  }

  /** In the feed, a recalled task's cancellation comes before what it does to a new dependant. */
  void catchUpWithCauses(Name zone, AwaitedIds.Verdict after, long nowMillis) {
    for (int i = 0; i < after.causes().size() && tables.bulk().hasAny(); i++) {
      Task recalled = tables.find(zone, after.causes().get(i));
      if (recalled != null) {
        catchUp(recalled, nowMillis);
      }
    }
  }

  void unblock(Task task, long delayMillis, long nowMillis) {
    task.prerequisites = null;
    events.record(task, Kind.UNBLOCKED, nowMillis);
    waitAgain(task, delayMillis, /* mayJoinRun= */ true, nowMillis);
  }

  void cancelBlocked(Task task, String reason, long nowMillis) {
    task.cancelRequested = true;
    task.reason = reason;
    finishAsCancelled(task, reason, nowMillis);
  }

  void claim(Task task, Name worker, long leaseMillis, long nowMillis) {
    indexing.hold(task, worker);
    formerPlaces.trim(tables.queues().of(task));
    task.attempt++;
    events.record(task, Kind.CLAIMED, nowMillis);
    enter(task, TaskState.CLAIMED, Deadlines.after(nowMillis, leaseMillis), nowMillis);
  }

  void extend(Task task, long leaseMillis, long nowMillis) {
    overdue.recordIfOwed(task, nowMillis);
    task.hasOverdueEvent = false;
    indexing.moveLease(task, Deadlines.after(nowMillis, leaseMillis), nowMillis);
    tables.live().changed(task);
  }

  /** A ready task stays as old as it was, and a delayed one keeps its time. */
  void update(Task task, String queue, long priority, long nowMillis) {
    TaskQueue former = tables.queues().of(task);
    long eventBefore = task.lastEvent;
    long priorityBefore = task.priority;
    refile(task, former, queue, priority, nowMillis);
    if (task.isWaiting() && task.queue.equals(former.name)) {
      formerPlaces.add(
          former,
          new FormerPlaces.Place(
              task.key, task.ticket, task.lastEvent, eventBefore, priorityBefore));
    } else {
      formerPlaces.trim(former);
    }
  }

  private void refile(Task task, TaskQueue former, String queue, long priority, long nowMillis) {
    if (task.state == TaskState.READY && queue.equals(task.queue.text())) {
      events.record(task, Kind.UPDATED, nowMillis);
      indexing.reprioritizeReady(former, task, priority);
      return;
    }
    indexing.unfile(task);
    if (comparesRepeats() || task.digest != RepeatCheck.NO_DIGEST || task.firstQueue != null) {
      countAsMovedAway(task, -1);
      RepeatCheck.noteMove(task, queue);
      countAsMovedAway(task, 1);
    }
    task.join(tables.queues().findOrCreate(task.zone, queue));
    task.priority = priority;
    events.record(task, Kind.UPDATED, nowMillis);
    if (!task.queue.equals(former.name)) {
      noteArrival(task);
    }
    indexing.file(task, nowMillis);
    tables.forgetting().noteIfIdle(former, nowMillis);
  }

  /** Returns the queue that the task was enqueued into, or null if it is still there. */
  private @Nullable TaskQueue countAsMovedAway(Task task, int change) {
    if (task.firstQueue == null) {
      return null;
    }
    TaskQueue first = tables.queues().get(tables.queues().keyOf(task.zone, task.firstQueue));
    first.movedAway += change;
    tables.queues().changed(first);
    return first;
  }

  private boolean comparesRepeats() {
    return tables.budget().version().isAtLeast(LogVersion.V8);
  }

  void complete(Task task, @Nullable ByteString result, long nowMillis) {
    if (comparesRepeats()) {
      new RepeatCheck(tables, nowMillis).noteCompletion(task);
    }
    overdue.recordIfOwed(task, nowMillis);
    events.record(task, Kind.COMPLETED, null, result, nowMillis);
    finish(task, TaskState.COMPLETED, result, nowMillis);
  }

  /** Cancels a task that nobody holds, and marks one that somebody does. */
  void cancel(Task task, long nowMillis) {
    if (!task.isHeld()) {
      task.cancelRequested = true;
      finishAsCancelled(task, null, nowMillis);
    } else if (!task.cancelRequested) {
      overdue.recordIfOwed(task, nowMillis);
      task.cancelRequested = true;
      events.record(task, Kind.CANCEL_REQUESTED, nowMillis);
      tables.live().changed(task);
    }
  }

  /** What the attempt that is ending counts as. */
  enum Attempt {
    COUNTED,
    UNCOUNTED,
    LAST
  }

  /** What a holder asks for when it gives its task back. */
  record Comeback(long priority, long delayMillis, @Nullable String reason, Attempt attempt) {
    /** The delay of one that names none. */
    static final long BACKOFF = -1;
  }

  /** Takes a held task back, to be claimed again unless it is cancelled or out of attempts. */
  void requeue(Task task, Comeback comeback, long nowMillis) {
    String cause =
        comeback.attempt() == Attempt.LAST
            ? "Its holder gave it up."
            : "It was requeued on its last attempt.";
    takeBack(task, comeback, comeback.reason(), cause, nowMillis);
  }

  /** Does the same to a task whose lease has run out. Nobody has spoken, so its reason stays. */
  void lapse(Task task, long nowMillis) {
    Comeback comeback = new Comeback(task.priority, Comeback.BACKOFF, null, Attempt.COUNTED);
    takeBack(task, comeback, task.reason, "Its lease ran out on its last attempt.", nowMillis);
  }

  /** A dead task waits for a person, who must be told why even if its holder gave no reason. */
  private void takeBack(
      Task task, Comeback comeback, @Nullable String kept, String causeOfDeath, long nowMillis) {
    overdue.recordIfOwed(task, nowMillis);
    String earlier = task.reason;
    // A held task's place in the indexes does not depend on its priority.
    task.priority = comeback.priority();
    task.reason = kept;
    TaskQueue queue = tables.queues().of(task);
    boolean isCounted = comeback.attempt() != Attempt.UNCOUNTED;
    task.uncountedAttempts += isCounted ? 0 : 1;
    if (task.cancelRequested) {
      finishAsCancelled(task, comeback.reason(), nowMillis);
    } else if (comeback.attempt() == Attempt.LAST
        || (isCounted && task.countedAttempts() >= queue.settings.getMaxAttempts())) {
      if (isBlank(comeback.reason())) {
        task.reason = isBlank(earlier) ? causeOfDeath : causeOfDeath + " Before that: " + earlier;
      }
      bury(task, nowMillis);
    } else {
      events.record(task, Kind.REQUEUED, comeback.reason(), null, nowMillis);
      long backoffMillis = isCounted ? queue.backoffMillis(task.countedAttempts()) : 0;
      boolean hasDelay = comeback.delayMillis() != Comeback.BACKOFF;
      long delayMillis = hasDelay ? comeback.delayMillis() : backoffMillis;
      waitAgain(task, delayMillis, /* mayJoinRun= */ true, nowMillis);
    }
  }

  private static boolean isBlank(@Nullable String reason) {
    return reason == null || reason.isEmpty();
  }

  /**
   * Takes a held task from its holder, or revives a dead one.
   *
   * @param mayJoinRun whether the caller is done with the task's row
   */
  void release(Task task, @Nullable String reason, boolean mayJoinRun, long nowMillis) {
    overdue.recordIfOwed(task, nowMillis);
    task.reason = reason;
    if (task.cancelRequested) {
      finishAsCancelled(task, reason, nowMillis);
      return;
    }
    if (task.state == TaskState.DEAD) {
      task.attempt = 0;
      task.uncountedAttempts = 0;
    }
    events.record(task, Kind.RELEASED, reason, null, nowMillis);
    waitAgain(task, 0, mayJoinRun, nowMillis);
  }

  private void bury(Task task, long nowMillis) {
    events.record(task, Kind.DEAD, task.reason, null, nowMillis);
    noteInflow(task, ArrivalTimes::noteDeath);
    report(task, TaskState.DEAD, null, nowMillis);
    leave(task);
    task.ticket = tables.ledger().nextTicket();
    enter(task, TaskState.DEAD, 0, nowMillis);
  }

  /** Must follow the task's event. */
  private void noteArrival(Task task) {
    noteInflow(task, ArrivalTimes::noteArrival);
  }

  /** Events rise with every change. A restore takes some back, but makes tickets leap further. */
  private long inflowMark() {
    return events.log().end() + tables.ledger().lastTicket();
  }

  private void noteInflow(Task task, ObjLongConsumer<ArrivalTimes> note) {
    TaskQueue queue = tables.queues().of(task);
    note.accept(queue.inflow, inflowMark());
    tables.queues().changed(queue);
    Tag tag = tables.tags().of(task);
    if (tag != null) {
      note.accept(tag.inflow, inflowMark());
      tables.tags().changed(tag);
    }
  }

  private void finishAsCancelled(Task task, @Nullable String reason, long nowMillis) {
    events.record(task, Kind.CANCELLED, reason, null, nowMillis);
    finish(task, TaskState.CANCELLED, null, nowMillis);
  }

  private void finish(Task task, TaskState state, @Nullable ByteString result, long nowMillis) {
    report(task, state, result, nowMillis);
    remove(task, state, nowMillis);
    task.end(state);
    tables.finished().add(task, result, nowMillis);
  }

  /** Deletes a task that another group has now, with no event and no reply. */
  void purge(Task task, long nowMillis) {
    if (catchUp(task, nowMillis)) {
      remove(task, TaskState.CANCELLED, nowMillis);
    }
  }

  private void remove(Task task, TaskState state, long nowMillis) {
    dependants.noteEnd(task, state, nowMillis);
    leave(task);
    TaskQueue queue = tables.queues().of(task);
    tables.queues().addToCount(queue, state, 1);
    tables.forgetting().noteIfIdle(queue, nowMillis);
    TaskQueue first = countAsMovedAway(task, -1);
    if (first != null) {
      tables.forgetting().noteIfIdle(first, nowMillis);
    }
    Tag tag = tables.tags().of(task);
    if (tag != null) {
      tables.tags().countFinished(tag, state);
      tables.forgetting().noteIfIdle(tag, nowMillis);
    }
    tables.live().delete(task);
  }

  /** Enqueues the reply, if one was asked for. The task must still have its holder, if any. */
  private void report(Task task, TaskState outcome, @Nullable ByteString result, long nowMillis) {
    if (task.replyTo != null) {
      Key key = Keys.task(task.zone, TaskIds.forReply(tables.ledger()));
      Task reply = new Task(key, tables.queues().findOrCreate(task.zone, task.replyTo));
      create(reply, new Arrival(Outcomes.payload(task, outcome, result), 0, 0, false), nowMillis);
    }
  }

  private void leave(Task task) {
    indexing.unfile(task);
    formerPlaces.trim(tables.queues().of(task));
    indexing.letGo(task);
  }

  /** The only way by which a held, dead or blocked task comes to wait. */
  private void waitAgain(Task task, long delayMillis, boolean mayJoinRun, long nowMillis) {
    boolean wasHeld = task.isHeld();
    leave(task);
    beginWaiting(task, delayMillis, nowMillis);
    indexing.fileReturned(task, wasHeld, mayJoinRun, nowMillis);
  }

  /** A ready task goes behind those whose delays have ended, and ahead of the other delayed. */
  private void beginWaiting(Task task, long delayMillis, long nowMillis) {
    task.ticket = tables.ledger().nextTicket();
    task.state = delayMillis > 0 ? TaskState.DELAYED : TaskState.READY;
    task.dueMillis =
        delayMillis > 0
            ? Deadlines.after(nowMillis, delayMillis)
            : tables.ledger().delaysEndedMillis;
  }

  private void enter(Task task, TaskState state, long dueMillis, long nowMillis) {
    task.state = state;
    task.dueMillis = dueMillis;
    indexing.file(task, nowMillis);
  }
}
