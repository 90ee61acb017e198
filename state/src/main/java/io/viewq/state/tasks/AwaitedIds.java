package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the ids in an enqueue's {@code after}. An unknown one refuses the whole request, so this
 * comes before any task is created, and must foresee which will be.
 */
final class AwaitedIds {
  /**
   * What one new task's {@code after} comes to.
   *
   * @param cancelled the first id that is cancelled already. The task then waits for none.
   * @param completedDueMillis the least {@link EarlierSteps#dueMillisOf} the completed ones, if any
   */
  record Verdict(List<String> unfinished, @Nullable String cancelled, long completedDueMillis) {
    static final Verdict FREE = new Verdict(List.of(), null, NEVER);

    boolean isFree() {
      return cancelled == null && unfinished.isEmpty();
    }
  }

  /** An id's task. A request can await 100,000, which are too many to keep whole. */
  private record Step(@Nullable TaskState state, long dueMillis) {}

  static final long NEVER = Long.MAX_VALUE;

  private final Tables tables;
  private final String zone;
  private final long nowMillis;

  /** What the ids will stand for once the tasks that have been judged are created. */
  private final Map<String, Step> steps = new HashMap<>();

  private AwaitedIds(Tables tables, String zone, long nowMillis) {
    this.tables = tables;
    this.zone = zone;
    this.nowMillis = nowMillis;
  }

  /** Returns a verdict for each task, or none if no task has an {@code after}. */
  static List<Verdict> of(LoggedEnqueue enqueue, Tables tables, String zone, long nowMillis)
      throws Refusal {
    return enqueue.hasSteps() ? new AwaitedIds(tables, zone, nowMillis).judge(enqueue) : List.of();
  }

  private List<Verdict> judge(LoggedEnqueue enqueue) throws Refusal {
    List<Verdict> verdicts = new ArrayList<>(enqueue.taskCount());
    for (LoggedTask task = enqueue.tasks(); task.next(); ) {
      String id = task.hasId() ? task.id() : null;
      boolean isCreated = id == null || isFree(id, enqueue);
      Verdict verdict = isCreated ? judge(task.after()) : Verdict.FREE;
      if (isCreated && id != null) {
        TaskState state = verdict.cancelled() == null ? TaskState.BLOCKED : TaskState.CANCELLED;
        steps.put(id, new Step(state, NEVER));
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

  private Verdict judge(List<String> after) throws Refusal {
    List<String> unfinished = new ArrayList<>(after.size());
    String cancelled = null;
    long dueMillis = NEVER;
    for (String id : new LinkedHashSet<>(after)) {
      tables.budget().spendOnTask();
      tables.room().make();
      Step step = steps.computeIfAbsent(id, this::lookUp);
      switch (step.state()) {
        case null -> throw Refusal.notFound().about(id);
        case CANCELLED -> cancelled = cancelled == null ? id : cancelled;
        case COMPLETED -> dueMillis = Math.min(dueMillis, step.dueMillis());
        default -> unfinished.add(id);
      }
    }
    return new Verdict(cancelled == null ? unfinished : List.of(), cancelled, dueMillis);
  }

  private Step lookUp(String id) {
    IdUse use = IdUse.of(Keys.task(zone, id), tables, nowMillis);
    FinishedTask finished = use.finished();
    return new Step(use.state(), finished == null ? NEVER : EarlierSteps.dueMillisOf(finished));
  }
}
