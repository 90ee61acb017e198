package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Name;
import io.viewq.state.tasks.SurveyPart.Note;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the ids in an enqueue's {@code after}, or an update's {@code add_after}. An unknown one
 * refuses the whole request, so this comes before any task is created, and must foresee which will
 * be.
 */
final class AwaitedIds {
  /**
   * What one task's list comes to.
   *
   * @param cancelled the first id that is cancelled already, unless the task survives that. It then
   *     waits for none.
   * @param causes the cancelled ids that decide what becomes of the task
   * @param finishedDueMillis the least {@link EarlierSteps#dueMillisOf} the finished ones, if any
   */
  record Verdict(
      List<String> unfinished,
      @Nullable String cancelled,
      List<String> causes,
      long finishedDueMillis) {
    static final Verdict FREE = new Verdict(List.of(), null, List.of(), NEVER);

    boolean isFree() {
      return cancelled == null && unfinished.isEmpty();
    }
  }

  /** An id's task. A request can await 100,000, which are too many to keep whole. */
  private record Step(@Nullable TaskState state, long dueMillis) {}

  static final long NEVER = Long.MAX_VALUE;

  /** One that this request cancels. The steps before it may be due at any time. */
  private static final Step CANCELLED_NOW = new Step(TaskState.CANCELLED, 0);

  private final Tables tables;
  private final String zone;
  private final Map<String, Note> surveyed;
  private final long nowMillis;

  /** What the ids will stand for once the tasks that have been judged are created. */
  private final Map<String, Step> steps = new HashMap<>();

  private AwaitedIds(Tables tables, String zone, Map<String, Note> surveyed, long nowMillis) {
    this.surveyed = surveyed;
    this.tables = tables;
    this.zone = zone;
    this.nowMillis = nowMillis;
  }

  /**
   * Returns a verdict for each task, or none if no task has an {@code after}.
   *
   * @param surveyed the ids that need no look-up
   */
  static List<Verdict> of(
      LoggedEnqueue enqueue, Map<String, Note> surveyed, Tables tables, String zone, long nowMillis)
      throws Refusal {
    if (!enqueue.hasSteps()) {
      return List.of();
    }
    return new AwaitedIds(tables, zone, surveyed, nowMillis).judge(enqueue);
  }

  /** Refuses the enqueue if {@link #of} surely would for that id, without a look at the others. */
  static void requireIfAwaited(
      String id, LoggedEnqueue enqueue, Tables tables, Name zone, long nowMillis) throws Refusal {
    if (IdUse.of(Keys.task(zone, id), tables, nowMillis).state() != null) {
      return;
    }
    Set<String> earlier = new HashSet<>();
    for (LoggedTask task = enqueue.tasks(); task.next() && !earlier.contains(id); ) {
      tables.room().make();
      boolean isFirstOfItsId = !task.hasId() || earlier.add(task.id());
      if (isFirstOfItsId
          && task.after().contains(id)
          && (!task.hasId() || IdUse.of(task.keyIn(zone), tables, nowMillis).isFreeFor(enqueue))) {
        throw Refusal.notFound().about(id);
      }
    }
  }

  /** Judges the ids that an update adds to a task. */
  static Verdict ofAdded(List<String> ids, Task task, Tables tables, long nowMillis)
      throws Refusal {
    return new AwaitedIds(tables, task.zone.text(), Map.of(), nowMillis)
        .judge(ids, task.survivesCancelled);
  }

  private List<Verdict> judge(LoggedEnqueue enqueue) throws Refusal {
    List<Verdict> verdicts = new ArrayList<>(enqueue.taskCount());
    for (LoggedTask task = enqueue.tasks(); task.next(); ) {
      String id = task.hasId() ? task.id() : null;
      boolean isCreated = id == null || isFree(id, enqueue);
      Verdict verdict = isCreated ? judge(task.after(), task.survivesCancelled()) : Verdict.FREE;
      if (isCreated && id != null) {
        steps.put(
            id, verdict.cancelled() == null ? new Step(TaskState.BLOCKED, NEVER) : CANCELLED_NOW);
      }
      verdicts.add(verdict);
    }
    return verdicts;
  }

  private boolean isFree(String id, LoggedEnqueue enqueue) {
    tables.room().make();
    Step known = steps.get(id);
    return known != null
        ? IdUse.isFreeFor(enqueue, known.state())
        : IdUse.ofGiven(Keys.task(zone, id), enqueue, tables, nowMillis).isFreeFor(enqueue);
  }

  private Verdict judge(List<String> after, boolean survivesCancelled) throws Refusal {
    List<String> unfinished = new ArrayList<>(after.size());
    List<String> cancelled = new ArrayList<>();
    long dueMillis = NEVER;
    for (String id : new LinkedHashSet<>(after)) {
      Step step = stepOf(id);
      switch (step.state()) {
        case null -> throw Refusal.notFound().about(id);
        case CANCELLED -> cancelled.add(id);
        case COMPLETED -> {}
        default -> unfinished.add(id);
      }
      dueMillis = Math.min(dueMillis, step.dueMillis());
    }
    return survivesCancelled || cancelled.isEmpty()
        ? new Verdict(unfinished, null, cancelled, dueMillis)
        : new Verdict(List.of(), cancelled.getFirst(), cancelled.subList(0, 1), dueMillis);
  }

  private Step stepOf(String id) {
    Note note = surveyed.get(id);
    if (note != null && !steps.containsKey(id)) {
      return new Step(note.state(), note.dueMillis());
    }
    tables.budget().spendOnTask();
    tables.room().make();
    return steps.computeIfAbsent(id, this::lookUp);
  }

  private Step lookUp(String id) {
    IdUse use = IdUse.of(Keys.task(zone, id), tables, nowMillis);
    if (use.live() != null && use.state() == TaskState.CANCELLED) { // A recall has yet to reach it.
      return CANCELLED_NOW;
    }
    FinishedTask finished = use.finished();
    return new Step(use.state(), finished == null ? NEVER : EarlierSteps.dueMillisOf(finished));
  }
}
