package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.group.Invariant;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.Label;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.state.tasks.SurveyPart.Note;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies one {@code enqueue} after another. */
final class Enqueuing {
  /** An enqueue of this many tasks is taken for a load, which devices will not keep up with. */
  private static final int BULK_TASKS = 500;

  /** Linking to a task that is at hand takes a fraction of the time of finding one. */
  private static final int LINKS_PER_LOOK_UP = 4;

  /** What a wide enqueue's survey knows, and the ids of its tasks that are yet to be linked. */
  private record Wide(Map<String, Note> surveyed, List<String> unlinked) {}

  private final Tables tables;
  private final Lifecycle lifecycle;
  private final ResultWriter result;

  // These are about the present enqueue.
  private Name zone = Name.EMPTY;
  private long nowMillis;

  Enqueuing(Tables tables, Lifecycle lifecycle, ResultWriter result) {
    this.tables = tables;
    this.lifecycle = lifecycle;
    this.result = result;
  }

  /** Writes the result. Returns false, having changed no task, if it must be deferred. */
  boolean apply(Name zone, LoggedEnqueue enqueue, long nowMillis) throws Refusal {
    this.zone = zone;
    this.nowMillis = nowMillis;
    if (hasLabelChanged(enqueue)) {
      result.other(
          Reply.newBuilder().setEnqueued(Enqueued.newBuilder().setLabelChanged(true)).build());
    } else if (mayReopenBlocked(enqueue)) {
      return false;
    } else if (enqueue.hasSteps() && version().isAtLeast(LogVersion.V9)) {
      return addTasksWithSteps(enqueue);
    } else {
      addTasks(enqueue, null);
    }
    return true;
  }

  private boolean hasLabelChanged(LoggedEnqueue enqueue) {
    Label label = enqueue.label();
    if (label == null) {
      return false;
    }
    TaskQueue queue = tables.queues().peek(zone.text(), enqueue.queue());
    return queue != null && tables.queues().labels.hasChanged(queue, label);
  }

  /** It would be told that a task exists which is about to be cancelled, and so lose that work. */
  private boolean mayReopenBlocked(LoggedEnqueue enqueue) {
    if (!enqueue.reopensCancelled() || !lifecycle.dependants().haveOutcomesToCome(zone.text())) {
      return false;
    }
    for (LoggedTask given = enqueue.tasks(); given.next(); ) {
      tables.room().make();
      tables.budget().spendOnTask();
      Task task = given.hasId() ? tables.live().peek(given.keyIn(zone)) : null;
      if (task != null
          && task.state == TaskState.BLOCKED
          && !tables.states().isCancelledByRecall(task)) {
        return true;
      }
    }
    return false;
  }

  /** Returns false if it is wide, and must wait for its {@linkplain StepSurveys survey}. */
  private boolean addTasksWithSteps(LoggedEnqueue enqueue) throws Refusal {
    Set<String> awaited = new LinkedHashSet<>();
    Set<String> own = new HashSet<>();
    long links = 0;
    for (LoggedTask given = enqueue.tasks(); given.next(); ) {
      List<String> after = given.after();
      after.stream().filter(id -> !own.contains(id)).forEach(awaited::add);
      if (given.hasId()) {
        own.add(given.id());
      }
      links += after.size();
    }
    if (Math.max(awaited.size(), links / LINKS_PER_LOOK_UP) <= tables.budget().workPerSearch()) {
      addTasks(enqueue, null);
      return true;
    }
    List<String> ids = List.copyOf(awaited);
    long hash = StepSurveys.hashOf(ids);
    if (!tables
            .surveys()
            .prepare(
                tables,
                zone,
                hash,
                ids,
                id -> AwaitedIds.requireIfAwaited(id, enqueue, tables, zone, nowMillis),
                nowMillis)
        || tables.bulk().hasRecallIn(zone.text())
        || !tables.pendingLinks().hasRoomIn(zone)) {
      return false;
    }
    Wide wide = new Wide(tables.surveys().read(tables, zone, hash, nowMillis), new ArrayList<>());
    addTasks(enqueue, wide);
    tables.surveys().end(tables, zone, hash);
    if (!wide.unlinked().isEmpty()) {
      tables.pendingLinks().add(zone, wide.unlinked());
    }
    return true;
  }

  private void addTasks(LoggedEnqueue enqueue, @Nullable Wide wide) throws Refusal {
    Map<String, Note> surveyed = wide == null ? Map.of() : wide.surveyed();
    List<AwaitedIds.Verdict> plan =
        AwaitedIds.of(enqueue, surveyed, tables, zone.text(), nowMillis);
    Set<String> reserved = reservedIds(enqueue);
    Label label = enqueue.label();
    Set<Integer> ownIds = label == null ? Set.of() : Set.copyOf(label.getOwnIdsList());
    int labelled = 0;
    TaskQueue queue = null;
    result.beginEnqueued(enqueue.taskCount());
    for (LoggedTask given = enqueue.tasks(); given.next(); ) {
      tables.room().make(); // The queue is kept only for its names.
      Key key =
          given.hasId()
              ? given.keyIn(zone)
              : Keys.task(zone, TaskIds.madeUp(tables, zone.text(), reserved, nowMillis));
      tables.budget().spendOnTask();
      IdUse use = given.hasId() ? IdUse.ofGiven(key, enqueue, tables, nowMillis) : null;
      boolean isCreated = use == null || !answerIfTaken(enqueue, key, use, given, surveyed);
      // A reopened task was counted when its id was new.
      if (label != null && use != null && use.state() == null && !ownIds.contains(given.index())) {
        labelled++;
      }
      if (isCreated) {
        result.created(key);
        if (use != null && use.state() != null) {
          tables.surveys().noteReopened(zone);
        }
        queue =
            queue != null
                ? queue
                : tables.queues().findOrCreate(enqueue.queueIn(zone, tables.queues()));
        create(
            enqueue,
            new Task(key, queue),
            given,
            plan.isEmpty() ? AwaitedIds.Verdict.FREE : plan.get(given.index()),
            wide);
      }
    }
    if (label != null) {
      count(enqueue, label, labelled);
    }
  }

  private void count(LoggedEnqueue enqueue, Label label, int tasks) {
    TaskQueue queue = tables.queues().peek(zone.text(), enqueue.queue());
    if (queue != null) {
      tables.queues().labels.add(queue, label, tasks);
    }
  }

  /** Returns the request's own ids that look made up. No other task of it may get one of them. */
  private Set<String> reservedIds(LoggedEnqueue enqueue) {
    if (!enqueue.hasImitatedIds()) {
      return Set.of();
    }
    Set<String> ids = new HashSet<>();
    for (LoggedTask given = enqueue.tasks(); given.next(); ) {
      if (given.looksMadeUp()) {
        ids.add(given.id());
      }
    }
    return ids;
  }

  /** Returns whether the id is taken, and has then written the answer for its task. */
  private boolean answerIfTaken(
      LoggedEnqueue enqueue, Key key, IdUse use, LoggedTask given, Map<String, Note> surveyed) {
    if (!version().isAtLeast(LogVersion.V8)) {
      return answerAtLevel2(enqueue, key, use, given);
    } else if (use.live() != null && use.state() == TaskState.CANCELLED) {
      lifecycle.catchUp(Linked.row(tables.find(key), key), nowMillis);
      use = IdUse.of(key, tables, nowMillis);
    }
    if (use.isFreeFor(enqueue)) {
      return false;
    }
    boolean differs =
        new RepeatCheck(tables, nowMillis).differs(use.task(), enqueue.queue(), given, surveyed);
    return answerAsTaken(key, use, differs);
  }

  /** It compares only the lock and the payload, and only of an unfinished task. */
  private boolean answerAtLevel2(LoggedEnqueue enqueue, Key key, IdUse use, LoggedTask given) {
    Task live = use.live();
    if (live != null && use.state() == TaskState.CANCELLED) {
      lifecycle.catchUp(Linked.row(tables.find(key), key), nowMillis);
    } else if (live != null) {
      ByteString payload = given.payload();
      tables.budget().spendOnBytes(PayloadComparison.usualBytes(payload));
      boolean isAlike =
          given.hasLocks(live.allLocks()) && new PayloadComparison(tables).isLike(live, payload);
      return answerAsTaken(key, use, !isAlike);
    }
    return !use.isFreeFor(enqueue) && answerAsTaken(key, use, /* isConflict= */ false);
  }

  private boolean answerAsTaken(Key key, IdUse use, boolean isConflict) {
    result.existing(key, Invariant.present(use.state()), isConflict);
    return true;
  }

  private void create(
      LoggedEnqueue enqueue,
      Task task,
      LoggedTask given,
      AwaitedIds.Verdict after,
      @Nullable Wide wide) {
    ByteString payload = given.payload();
    tables.ledger().idImitated |= given.looksMadeUp();
    task.priority = given.priority();
    task.lock = given.lock();
    task.locks = given.locks();
    task.replyTo = given.replyTo();
    task.tag = given.tag();
    task.survivesCancelled = given.survivesCancelled();
    if (version().isAtLeast(LogVersion.V8)) {
      RepeatCheck.record(given, task);
      if (after.finishedDueMillis() != AwaitedIds.NEVER) {
        tables.earlierSteps().watchNew(task, after.finishedDueMillis(), nowMillis);
      }
    } else {
      task.payloadHash = PayloadComparison.hashToStore(payload);
    }
    Lifecycle.Arrival arrival =
        new Lifecycle.Arrival(
            payload,
            given.delayMillis(),
            given.isLockUnused() ? enqueue.freeAtTicket() : 0,
            enqueue.taskCount() >= BULK_TASKS);
    lifecycle.catchUpWithCauses(zone, after, nowMillis);
    if (after.isFree()) {
      lifecycle.create(task, arrival, nowMillis);
    } else if (wide == null) {
      lifecycle.createBlocked(task, arrival, after, lifecycle.dependants()::link, nowMillis);
    } else {
      lifecycle.createBlocked(
          task,
          arrival,
          after,
          (_, ids) -> lifecycle.dependants().name(zone, ids, wide.surveyed()),
          nowMillis);
      wide.unlinked().add(task.id());
    }
  }

  private LogVersion version() {
    return tables.budget().version();
  }
}
