package io.viewq.lab.stage;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.viewq.admin.local.Inspector.View;
import io.viewq.admin.local.Inspector.ViewChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** How the groups stood at some moment, and the views that each has had since. */
public record ViewHistory(Map<Integer, View> before, Map<Integer, List<ViewChange>> changes) {
  private record Step(int group, String formerSequencer, ViewChange view) {}

  /** Returns how the groups stand after these changes. */
  public Map<Integer, View> after() {
    Map<Integer, View> views = new TreeMap<>(before);
    for (Step step : steps()) {
      ViewChange view = step.view();
      views.put(step.group(), new View(view.id(), view.members(), view.sequencer(), view.cause()));
    }
    return views;
  }

  public int viewChanges() {
    return steps().size();
  }

  /** Counts the views that took up a new wish, and the handovers that directly followed them. */
  public int viewChangesByWish() {
    int count = 0;
    for (List<ViewChange> views : changes.values()) {
      boolean followsWish = false;
      for (ViewChange view : views) {
        count += isWish(view) || (followsWish && view.cause().equals("handover")) ? 1 : 0;
        followsWish = isWish(view);
      }
    }
    return count;
  }

  private static boolean isWish(ViewChange view) {
    return view.cause().equals("wished");
  }

  /** Counts, over all groups, how often a node but these lost its role without a handover. */
  public long takeoversExceptFrom(Set<String> nodes) {
    return steps().stream()
        .filter(step -> step.view().isFailover() && !nodes.contains(step.formerSequencer()))
        .count();
  }

  public long mostViewChangesInAGroup() {
    return mostInAGroup(_ -> true);
  }

  public long mostChangesOfSequencerInAGroup() {
    return mostInAGroup(step -> !step.view().sequencer().equals(step.formerSequencer()));
  }

  /** Counts the pairs of a group and a node, other than these, that one of its views left out. */
  public long membersRemovedExcept(Set<String> nodes) {
    long removed = 0;
    for (Map.Entry<Integer, List<ViewChange>> group : changes.entrySet()) {
      removed +=
          requireNonNull(before.get(group.getKey())).members().stream()
              .filter(node -> !nodes.contains(node))
              .filter(node -> group.getValue().stream().anyMatch(v -> !v.members().contains(node)))
              .count();
    }
    return removed;
  }

  private long mostInAGroup(Predicate<Step> counts) {
    return steps().stream()
        .filter(counts)
        .collect(groupingBy(Step::group, counting()))
        .values()
        .stream()
        .reduce(0L, Math::max);
  }

  private List<Step> steps() {
    List<Step> steps = new ArrayList<>();
    changes.forEach(
        (group, views) -> {
          String sequencer = requireNonNull(before.get(group)).sequencer();
          for (ViewChange view : views) {
            steps.add(new Step(group, sequencer, view));
            sequencer = view.sequencer();
          }
        });
    return steps;
  }
}
