package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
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

  private enum Fate {
    UNKNOWN,
    UNFINISHED,
    COMPLETED,
    CANCELLED
  }

  private final Tables tables;
  private final String zone;
  private final long nowMillis;
  private final Map<String, Fate> fates = new HashMap<>();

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
        fates.put(id, verdict.cancelled() == null ? Fate.UNFINISHED : Fate.CANCELLED);
      }
      verdicts.add(verdict);
    }
    return verdicts;
  }

  private boolean isFree(String id, Instruction.Add enqueue) {
    if (!fates.containsKey(id)
        && tables.recentKeys().isNoneSince(enqueue.freeAtTicket(), Keys.task(zone, id))) {
      return true;
    }
    Fate fate = fateOf(id);
    return fate == Fate.UNKNOWN || (fate == Fate.CANCELLED && enqueue.reopensCancelled());
  }

  private Verdict judge(List<String> after) throws Refusal {
    List<String> unfinished = new ArrayList<>(after.size());
    String cancelled = null;
    for (String id : new LinkedHashSet<>(after)) {
      tables.budget().spendOnTask();
      switch (fateOf(id)) {
        case UNKNOWN -> throw Refusal.notFound().about(id);
        case UNFINISHED -> unfinished.add(id);
        case CANCELLED -> cancelled = cancelled == null ? id : cancelled;
        case COMPLETED -> {}
      }
    }
    return new Verdict(cancelled == null ? unfinished : List.of(), cancelled);
  }

  private Fate fateOf(String id) {
    return fates.computeIfAbsent(id, _ -> lookUp(Keys.task(zone, id)));
  }

  private Fate lookUp(Key key) {
    tables.room().make();
    Task live = tables.peek(key);
    if (live != null) {
      return tables.states().isCancelledByRecall(live) ? Fate.CANCELLED : Fate.UNFINISHED;
    }
    TaskState end = tables.finished().stateOf(key, 0, nowMillis);
    return end == null
        ? Fate.UNKNOWN
        : end == TaskState.COMPLETED ? Fate.COMPLETED : Fate.CANCELLED;
  }
}
