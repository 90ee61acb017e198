package io.viewq.state;

import io.viewq.protocol.wire.TaskState;
import io.viewq.state.zones.SurrenderedTask;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Passes each blocked task on once, and after the blocked ones that it waits for. */
public final class InOrderOfSteps implements Consumer<SurrenderedTask> {
  /** It remembers so many ids. Further tasks keep the order in which they come. */
  private static final int MOST_ORDERED = 200_000;

  private final BiFunction<String, String, SurrenderedTask> byZoneAndId;
  private final Consumer<SurrenderedTask> out;
  private final Set<List<String>> met = new HashSet<>();

  public InOrderOfSteps(
      BiFunction<String, String, SurrenderedTask> byZoneAndId, Consumer<SurrenderedTask> out) {
    this.byZoneAndId = byZoneAndId;
    this.out = out;
  }

  @Override
  public void accept(SurrenderedTask listed) {
    String zone = listed.zone();
    Deque<String> chain = new ArrayDeque<>(List.of(listed.info().getId()));
    if (met.contains(List.of(zone, chain.element()))) {
      return;
    }
    var _ = meet(zone, chain.element());
    while (!chain.isEmpty()) {
      SurrenderedTask task = chain.size() == 1 ? listed : byZoneAndId.apply(zone, chain.element());
      if (task.info().getState() != TaskState.BLOCKED) {
        chain.pop();
      } else if (!addUnmetPredecessor(task, chain)) {
        chain.pop();
        out.accept(task);
      }
    }
  }

  private boolean addUnmetPredecessor(SurrenderedTask task, Deque<String> chain) {
    for (String id : task.info().getWaitingForList()) {
      if (meet(task.zone(), id)) {
        chain.push(id);
        return true;
      }
    }
    return false;
  }

  private boolean meet(String zone, String id) {
    return met.size() < MOST_ORDERED && met.add(List.of(zone, id));
  }
}
