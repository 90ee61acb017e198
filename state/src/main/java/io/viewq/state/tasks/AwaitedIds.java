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
   */
  record Verdict(List<String> unfinished, @Nullable String cancelled) {
    static final Verdict FREE = new Verdict(List.of(), null);

    boolean isFree() {
      return cancelled == null && unfinished.isEmpty();
    }
  }

  private final Tables tables;
  private final String zone;
  private final long nowMillis;

  /** What the ids will stand for once the tasks that have been judged are created. */
  private final Map<String, IdUse> uses = new HashMap<>();

  private AwaitedIds(Tables tables, String zone, long nowMillis) {
    this.tables = tables;
    this.zone = zone;
    this.nowMillis = nowMillis;
  }

  /** Returns a verdict for each task, or none if no task has an {@code after}. */
  static List<Verdict> of(Instruction.Add enqueue, Tables tables, String zone, long nowMillis)
      throws Refusal {
    for (Instruction.Add.Entry task : enqueue.tasks()) {
      if (!task.after().isEmpty()) {
        return new AwaitedIds(tables, zone, nowMillis).judge(enqueue);
      }
    }
    return List.of();
  }

  private List<Verdict> judge(Instruction.Add enqueue) throws Refusal {
    List<Verdict> verdicts = new ArrayList<>(enqueue.tasks().size());
    for (Instruction.Add.Entry task : enqueue.tasks()) {
      String id = task.id();
      boolean isCreated = id == null || isFree(id, enqueue);
      Verdict verdict = isCreated ? judge(task.after()) : Verdict.FREE;
      if (isCreated && id != null) {
        TaskState state = verdict.cancelled() == null ? TaskState.BLOCKED : TaskState.CANCELLED;
        uses.put(id, new IdUse(state, null));
      }
      verdicts.add(verdict);
    }
    return verdicts;
  }

  private boolean isFree(String id, Instruction.Add enqueue) {
    tables.room().make();
    IdUse known = uses.get(id);
    return (known != null ? known : IdUse.ofGiven(Keys.task(zone, id), enqueue, tables, nowMillis))
        .isFreeFor(enqueue);
  }

  private Verdict judge(List<String> after) throws Refusal {
    List<String> unfinished = new ArrayList<>(after.size());
    String cancelled = null;
    for (String id : new LinkedHashSet<>(after)) {
      tables.budget().spendOnTask();
      switch (stateOf(id)) {
        case null -> throw Refusal.notFound().about(id);
        case CANCELLED -> cancelled = cancelled == null ? id : cancelled;
        case COMPLETED -> {}
        default -> unfinished.add(id);
      }
    }
    return new Verdict(cancelled == null ? unfinished : List.of(), cancelled);
  }

  private @Nullable TaskState stateOf(String id) {
    tables.room().make();
    // A request can await 100,000 tasks, which are too many to keep.
    return uses.computeIfAbsent(
            id, _ -> new IdUse(IdUse.of(Keys.task(zone, id), tables, nowMillis).state(), null))
        .state();
  }
}
